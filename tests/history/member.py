"""One member of the load. It takes part in every round, with the behaviour that the workload assigns."""

import hashlib
import math
import random
import time
from concurrent.futures import ThreadPoolExecutor
from functools import cache, partial

from fedmerge import Client, read_model
from fedmerge.formats.credentials import Credentials
from fedmerge.formats.layout import plan_chunks
from tests.history.http_client import HttpClient
from tests.history.record import OPERATOR
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

_POLL_INTERVAL_SECONDS = 0.2
_MAX_STALL_SECONDS = 6


def run_concurrently(*functions):
    with ThreadPoolExecutor(max(len(functions), 1)) as pool:
        return [future.result() for future in [pool.submit(function) for function in functions]]


class Member:
    def __init__(self, load, name, config_path):
        self.name = name
        self._load = load
        self._settings = load.settings
        self._random = random.Random(f"{load.settings.seed} {name}")
        self._record_call = partial(load.history.record_call, name)
        self._accepted_updates = []
        self._load_model = cache(lambda number: read_model(self._client.download_model(number)))
        self._connect(config_path)

    def run_rounds(self):
        attempted_round, missed_update = 0, None
        while not self._load.is_stopped:
            status = self._record_call("get_status", self._client.get_status)
            if status is None or status.state == "scheduled":
                break
            is_first_attempt = status.round != attempted_round
            behaviour = self._settings.choose_behaviour(self.name, status.round)
            is_late = self.name in self._settings.list_late_members(status.round)
            if (
                status.state == "sealed"
                or self.name in status.accepted_members
                or behaviour == "absent"
                or (
                    is_first_attempt
                    and is_late
                    and not (status.state == "delayed" and status.accepted_members)
                )
            ):
                time.sleep(_POLL_INTERVAL_SECONDS)
                continue
            attempted_round = status.round
            if self._load.should_hold_upload(self.name, status.round):
                behaviour = "hold"
            # A member that missed the seal sends the same update again, one version behind.
            update = (is_first_attempt and missed_update) or self._create_update(status)
            receipt = getattr(self, f"_upload_{behaviour if is_first_attempt else 'ordinary'}")(
                update, status
            )
            missed_update = None if receipt else update
            if receipt:
                self._follow_receipt(receipt)
        for update in self._accepted_updates[-1:]:
            self._upload_ordinary(update)
        self._upload_ordinary(self._create_update(status))  # The weekly limit must refuse it.
        self._client.close()

    def _connect(self, config_path):
        self._client = Client(config_path, retry_timeout_seconds=DEFAULT_TIMEOUT_SECONDS)
        self.http = HttpClient(self._load.history, self.name, Credentials.load(config_path))

    def _create_update(self, status):
        seed, base_version = self._random.getrandbits(48), status.latest_version if status else None
        update = self._settings.create_update(seed, base_version, self._load_model)
        self._load.updates[update.digest] = (seed, base_version)
        self._load.history.record_fact(
            self.name,
            "create_update",
            digest=update.digest,
            sample_count=update.sample_count,
            seed=seed,
            base_version=base_version,
            is_reduced=bool(update.omitted_names),
            is_quantized=bool(update.quantized_names),
        )
        return update

    def _follow_receipt(self, receipt):
        """Repeat the upload while the round advances; then wait for its version and download it."""
        update = self._settings.create_update(*self._load.updates[receipt.digest], self._load_model)
        if self._load.wait_for_release(receipt.round) or self._random.random() < 0.2:
            self._upload_ordinary(update)
            self.http.send_request("commit_upload", upload_id=receipt.upload_id)
        wait = partial(self._client.wait_for_version, receipt, DEFAULT_TIMEOUT_SECONDS)
        version = self._record_call("wait_for_version", wait, digest=receipt.digest)
        if version is not None:
            self._accepted_updates.append(update)
            self._record_call("sdk_download", partial(self._download_model, version), version=version.number)
            self._record_call("sdk_latest_version", self._client.get_latest_version)
            if self._random.random() < 0.5:  # The next round is open, and must not count it.
                self._upload_ordinary(self._random.choice(self._accepted_updates))

    def _download_model(self, version):
        path = self._client.download_model(version)
        digest = hashlib.sha256(path.read_bytes()).hexdigest()
        path.unlink()
        return digest

    def _upload_ordinary(self, update, status=None, on_progress=None):
        """A paused upload uses chunks, so that it is pending during the fault. Half of the others do."""
        is_chunked = bool(on_progress or int(update.digest, 16) % 2)
        self._client._max_single_request_bytes = 0 if is_chunked else math.inf
        upload = partial(self._client.upload, update, on_progress=on_progress)
        return self._record_call("sdk_upload", upload, digest=update.digest, is_chunked=is_chunked)

    def _upload_slow_link(self, update, status):
        return self._upload_ordinary(update, on_progress=lambda *_: time.sleep(self._random.uniform(0, 0.4)))

    def _upload_hold(self, update, status):
        def hold_halfway(byte_count, total_byte_count):
            if 2 * byte_count >= total_byte_count:
                self._load.hold_upload()

        return self._upload_ordinary(update, on_progress=hold_halfway)

    def _upload_whole_file(self, update, status):
        self._send_file(update)
        return self._upload_ordinary(update)

    def _upload_lost_acknowledgement(self, update, status):
        if upload_id := self._send_chunks(update):
            self.http.send_request("commit_upload", upload_id=upload_id, loses_response=True)
        return self._upload_ordinary(update)

    def _upload_concurrent_duplicates(self, update, status):
        requests = [partial(self._send_file, update, endpoint) for endpoint in self._choose_two_nodes()]
        return run_concurrently(partial(self._upload_ordinary, update), *requests)[0]

    def _upload_two_updates(self, update, status):
        updates = [update, self._create_update(status)]
        upload_ids = [self._send_chunks(update) for update in updates]
        run_concurrently(
            *(
                partial(self.http.send_request, "commit_upload", upload_id=upload_id, endpoint=endpoint)
                for upload_id, endpoint in zip(upload_ids, self._choose_two_nodes(), strict=True)
                if upload_id
            )
        )
        return self._upload_ordinary(updates[0]) or self._upload_ordinary(updates[1])

    def _upload_stall(self, update, status):
        """Stop in the middle of a chunk until the round has ended, so that the rest races the clean-up."""
        deadline = time.monotonic() + (_MAX_STALL_SECONDS if self._settings.has_short_deadline else 1)

        def stall():
            while time.monotonic() < deadline and self._load.round_number <= status.round:
                time.sleep(_POLL_INTERVAL_SECONDS)

        if upload_id := self._send_chunks(update, stall):
            self.http.send_request("commit_upload", upload_id=upload_id)
        return self._upload_ordinary(update)

    def _upload_deadline_race(self, update, status):
        if upload_id := self._send_chunks(update):
            # The bound matters while the cluster's clock differs from this machine's.
            remaining_seconds = min(
                status.deadline.timestamp() - time.time(), self._settings.deadline_seconds
            )
            time.sleep(max(remaining_seconds + self._random.uniform(-0.05, 0.15), 0))
            self.http.send_request("commit_upload", upload_id=upload_id)
        return self._upload_ordinary(update)

    def _upload_cleanup_race(self, update, status):
        """A fourth pending upload deletes the first one, whose commit is in progress on another node."""
        if upload_id := self._send_chunks(update):
            later_updates = [self._create_update(status) for _ in range(3)]
            for later_update in later_updates[:2]:
                self._start_upload(later_update)
            run_concurrently(
                partial(self.http.send_request, "commit_upload", upload_id=upload_id),
                partial(self._start_upload, later_updates[2]),
            )
        return self._upload_ordinary(update)

    def _upload_revoked_token(self, update, status):
        upload_id, old_http = self._send_chunks(update), self.http
        rotate = partial(self._load.operator.rotate_token, self.name, self._load.directory)
        if config_path := self._load.history.record_call(OPERATOR, "rotate_token", rotate):
            self._client.close()
            self._connect(config_path)
            send_probe = partial(old_http.send_request, probe="revoked_token")
            requests = [partial(send_probe, "get_status", endpoint=url) for url in old_http.endpoints]
            run_concurrently(*requests, partial(send_probe, "commit_upload", upload_id=upload_id or "none"))
        return self._upload_ordinary(update)

    def _choose_two_nodes(self):
        return self._random.sample(self.http.endpoints, 2)

    def _send_file(self, update, endpoint=None):
        path = self._load.directory / f"{self.name}-{random.getrandbits(64)}.update"
        update.save(path)
        self.http.send_request("upload_file", path.read_bytes(), endpoint=endpoint, digest=update.digest)
        path.unlink()

    def _start_upload(self, update):
        body = update.describe().model_dump_json().encode()
        return self.http.send_request("start_upload", body, digest=update.digest)

    def _send_chunks(self, update, stall=None):
        """Send each chunk once to a random node, without a commit. Return the upload id, if there is one."""
        started = self._start_upload(update)
        if started.error:
            return None
        upload_id = started.result["upload_id"]
        for index, chunk in enumerate(plan_chunks(self._settings.spec, update.describe().entries)):
            body = b"".join(block.get_bytes(update.arrays) for block in chunk.blocks)
            self.http.send_request("put_chunk", body, stall=stall, upload_id=upload_id, index=index)
        return upload_id
