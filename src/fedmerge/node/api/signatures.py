"""Handlers that sign manifests and receipts.

A node signs on request and stores nothing. So every version has a signature under the current CA, also one
that release 0.1.0 published.
"""

import asyncio
import math

from fedmerge.errors import ConflictError
from fedmerge.formats.statements import ManifestStatement, ReceiptStatement, RejectedReceipts, SignedStatement
from fedmerge.node.api.call import Call
from fedmerge.node.api.versions import get_version_number
from fedmerge.protocol.messages import ChainEntry, ChainPage, ChainQuery, UploadStatus
from fedmerge.rounds import uploads
from fedmerge.rounds.records import Upload, Version
from fedmerge.rounds.versions import read_version

_MAX_PAGE_VERSION_COUNT = 100
_MAX_PAGE_INPUT_COUNT = 5000  # A manifest has about 100 bytes per member.


async def get_signed_manifest(call: Call) -> SignedStatement:
    version = await call.node.get_version(call.federation.name, get_version_number(call))
    return _sign_manifest(call, version)


async def get_signed_chain(call: Call) -> ChainPage:
    federation, newest = call.federation, get_version_number(call)
    lowest = min(call.parse_query(ChainQuery).lowest_version, newest)
    numbers = [number for number in reversed(federation.list_version_numbers()) if lowest <= number <= newest]
    page_size = min(_MAX_PAGE_VERSION_COUNT, math.ceil(_MAX_PAGE_INPUT_COUNT / len(federation.members)))
    # These reads bypass the node's cache, from which they would evict the recent versions.
    versions = await asyncio.gather(
        *(read_version(call.node.repository, federation.name, number) for number in numbers[:page_size])
    )
    return ChainPage(
        entries=tuple(
            ChainEntry(
                signed_manifest=_sign_manifest(call, version),
                status=federation.get_version_status(version.manifest.version),
            )
            for version in versions
        )
    )


def _sign_manifest(call: Call, version: Version) -> SignedStatement:
    return call.node.signer.sign_statement(
        ManifestStatement(
            federation_id=call.federation.id,
            epoch=call.federation.get_epoch(version.manifest.version),
            manifest=version.manifest,
            rejected_receipts=tuple(
                RejectedReceipts(member=member, code=code, digests=digests)
                for member, digests_by_code in sorted(version.rejected_digests.items())
                for code, digests in sorted(digests_by_code.items())
            ),
        )
    )


async def get_signed_receipt(call: Call) -> SignedStatement:
    federation, upload_id = call.federation, call.request.match_info["upload_id"]
    upload = await uploads.read_visible_upload(call.node.repository, federation, upload_id, call.member)
    if not (upload.was_accepted or upload.statistics or upload.state == "accepted"):
        raise ConflictError("upload_not_accepted", f"Upload {upload_id} is {upload.state}.")
    return sign_receipt(call, upload)


def sign_receipt(call: Call, upload: Upload | UploadStatus) -> SignedStatement:
    federation = call.federation
    return call.node.signer.sign_statement(
        ReceiptStatement(
            federation_id=federation.id,
            epoch=federation.get_epoch(),
            federation=federation.public_name,
            **upload.model_dump(include={"member", "upload_id", "round", "digest"}),
        )
    )
