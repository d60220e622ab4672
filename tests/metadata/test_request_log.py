import time

import pytest

from fedmerge.metadata.keys import Key
from fedmerge.metadata.request_log import OPERATOR_LOG_KEY, Command, LoggedRequest
from fedmerge.metadata.sqlite import SqliteStore, create_database
from fedmerge.protocol.messages import ErrorDetail
from fedmerge.rounds.repository import Repository

pytestmark = pytest.mark.anyio


async def test_request_succeeds_if_an_equal_one_commits_between_its_reads(tmp_path):
    key = Key("record", ErrorDetail)

    async def run_command(digest):
        request = LoggedRequest(digest=digest, route="write_record", subjects=("record",))
        command = Command(OPERATOR_LOG_KEY, 8, "0", request)

        async def write_record(transaction):
            if await transaction.read_record(key) is not None:
                return "unchanged"
            transaction.put_record(key, ErrorDetail(code="", message=""))
            if digest == "slow":
                assert await run_command("fast") == "written"
            return "written"

        outcome = await Repository(store, time.time).run_transaction(
            lambda transaction: command.prepare_once(transaction, lambda: write_record(transaction))
        )
        return outcome.result

    create_database(tmp_path / "metadata.sqlite")
    async with SqliteStore(tmp_path / "metadata.sqlite") as store:
        assert await run_command("slow") == "unchanged"
