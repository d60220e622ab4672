"""The replicated backend. See journal/etcd-failover.md.

The gateway sends a transaction to several voters when one is slow, so each must take effect at most once.
It therefore runs inside an outer transaction on a *slot*, a key that only this client writes: the first
attempt to arrive increments the slot's version and records the outcome there, and any other reads it.
"""

import base64
import uuid
from collections.abc import Sequence
from typing import Any

from fedmerge.metadata.etcd_gateway import EtcdGateway, EtcdRefusedError, EtcdUnavailableError
from fedmerge.metadata.store import (
    Delete,
    Entry,
    Guard,
    KeyUnchanged,
    Listing,
    MetadataStore,
    OutcomeUnknownError,
    Put,
    ValueEquals,
    Write,
    compute_prefix_end,
)

INTERNAL_PREFIX = "etcd-internal/"  # Keys that hold no record.

_PAGE_KEY_COUNT = 1000
_COMPACTED_GRPC_CODE = 11
_APPLIED, _REFUSED = b"applied", b"refused"


class EtcdStore(MetadataStore):
    def __init__(self, gateway: EtcdGateway) -> None:
        self._gateway = gateway
        self._idle_slots: list[tuple[str, int]] = []
        self._known_revision = 0  # The highest revision in any response.

    async def get_many(self, keys: Sequence[str]) -> list[Entry | None]:
        return await self._read_keys(keys, is_confirmed=False)

    async def get_many_confirmed(self, keys: Sequence[str]) -> list[Entry | None]:
        return await self._read_keys(keys, is_confirmed=True)

    async def _read_keys(self, keys: Sequence[str], is_confirmed: bool) -> list[Entry | None]:
        if not keys:
            return []
        ranges, _ = await self._read_ranges([{"key": _encode_base64(key)} for key in keys], is_confirmed)
        return [next(iter(_decode_entries(response)), None) for response in ranges]

    async def _read_ranges(
        self, requests: Sequence[dict[str, Any]], is_confirmed: bool
    ) -> tuple[list[dict[str, Any]], int]:
        """Return the responses and their revision, which is at least any that was known before the call.

        After a process pause, etcd's ReadIndex can return stale data (etcd issue 20418). A transaction with
        a write goes through the log instead, and deleting an absent key creates no revision.
        """
        min_revision = self._known_revision
        operations = [{"request_range": request} for request in requests]
        if is_confirmed:
            operations.append(_encode_write(Delete(f"{INTERNAL_PREFIX}absent")))
        response = await self._gateway.call("/v3/kv/txn", {"success": operations})
        revision = self._record_revision(response)
        if revision < min_revision and not is_confirmed:
            return await self._read_ranges(requests, is_confirmed=True)
        return [item["response_range"] for item in response["responses"][: len(requests)]], revision

    def _record_revision(self, response: dict[str, Any]) -> int:
        revision = int(response["header"]["revision"])
        self._known_revision = max(self._known_revision, revision)
        return revision

    async def list_prefix(self, prefix: str, *, after_revision: int = 0) -> Listing:
        while True:
            try:
                return await self._read_pages(prefix, after_revision)
            except EtcdRefusedError as error:
                if error.grpc_code != _COMPACTED_GRPC_CODE:
                    raise

    async def _read_pages(self, prefix: str, after_revision: int) -> Listing:
        entries: list[Entry] = []
        revision = 0  # To etcd, 0 means the current revision.
        while True:
            request = {
                "key": _encode_base64(entries[-1].key + "\0" if entries else prefix or "\0"),
                "range_end": _encode_base64(compute_prefix_end(prefix)),
                "limit": _PAGE_KEY_COUNT,
                "revision": revision,
                "min_mod_revision": after_revision + 1 if after_revision else 0,
            }
            (page,), current_revision = await self._read_ranges([request], is_confirmed=False)
            revision = revision or current_revision
            entries += _decode_entries(page)
            if not page.get("more"):
                return Listing(tuple(entries), revision)

    async def read_size_bytes(self) -> int:
        return int((await self._gateway.call("/v3/maintenance/status", {}))["dbSize"])

    async def _commit(self, guards: Sequence[Guard], writes: Sequence[Write]) -> int | None:
        # The slot is taken with the permit, so that queued commits create no slots.
        async with self._gateway.reserve_call() as call:
            slot, version = self._idle_slots.pop() if self._idle_slots else (_create_slot_key(), 0)
            try:
                response = await call("/v3/kv/txn", _encode_transaction(guards, writes, slot, version))
            except EtcdUnavailableError as error:
                if error.was_sent:
                    raise OutcomeUnknownError(error.message) from error
                raise
            # Only a slot with a known outcome is used again: a pending attempt could still write any other.
            self._idle_slots.append((slot, version + 1))
        revision = self._record_revision(response)
        if response.get("succeeded"):
            was_applied = response["responses"][0]["response_txn"].get("succeeded")
            return revision if was_applied else None
        (outcome,) = _decode_entries(response["responses"][0]["response_range"])
        return outcome.revision if outcome.value == _APPLIED else None

    async def close(self) -> None:
        await self._gateway.close()


def _encode_base64(value: str | bytes) -> str:
    return base64.b64encode(value.encode() if isinstance(value, str) else value).decode()


def _decode_entries(response: dict[str, Any]) -> list[Entry]:
    # The gateway omits empty fields, and writes 64-bit integers as strings.
    return [
        Entry(
            base64.b64decode(item["key"]).decode(),
            base64.b64decode(item.get("value", "")),
            int(item["mod_revision"]),
        )
        for item in response.get("kvs", ())
    ]


def _create_slot_key() -> str:
    return f"{INTERNAL_PREFIX}slots/{uuid.uuid4().hex}"


def _encode_transaction(
    guards: Sequence[Guard], writes: Sequence[Write], slot: str, version: int
) -> dict[str, Any]:
    transaction = {
        "compare": [_encode_guard(guard) for guard in guards],
        "success": [_encode_write(write) for write in (*writes, Put(slot, _APPLIED))],
        "failure": [_encode_write(Put(slot, _REFUSED))],
    }
    return {
        "compare": [
            {"key": _encode_base64(slot), "target": "VERSION", "result": "EQUAL", "version": version}
        ],
        "success": [{"request_txn": transaction}],
        "failure": [{"request_range": {"key": _encode_base64(slot)}}],
    }


def _encode_guard(guard: Guard) -> dict[str, Any]:
    if isinstance(guard, KeyUnchanged):
        return {
            "key": _encode_base64(guard.key),
            "target": "MOD",
            "result": "EQUAL",
            "mod_revision": guard.revision,
        }
    if isinstance(guard, ValueEquals):
        return {
            "key": _encode_base64(guard.key),
            "target": "VALUE",
            "result": "EQUAL",
            "value": _encode_base64(guard.value),
        }
    return {
        "key": _encode_base64(guard.prefix),
        "range_end": _encode_base64(compute_prefix_end(guard.prefix)),
        "target": "MOD",
        "result": "LESS",
        "mod_revision": guard.revision + 1,
    }


def _encode_write(write: Write) -> dict[str, Any]:
    if isinstance(write, Put):
        return {"request_put": {"key": _encode_base64(write.key), "value": _encode_base64(write.value)}}
    return {"request_delete_range": {"key": _encode_base64(write.key)}}
