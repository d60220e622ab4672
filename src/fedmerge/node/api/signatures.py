"""Handlers that sign manifests and receipts.

A node signs on request and stores nothing. So every version has a signature under the current CA, also one
that release 0.1.0 published.
"""

from fedmerge.errors import ConflictError
from fedmerge.formats.statements import ManifestStatement, ReceiptStatement, SignedStatement
from fedmerge.node.api.call import Call
from fedmerge.node.api.versions import get_version_number
from fedmerge.rounds import uploads


async def get_signed_manifest(call: Call) -> SignedStatement:
    federation, number = call.federation, get_version_number(call)
    manifest = (await call.node.get_version(federation.name, number)).manifest
    return call.node.signer.sign_statement(
        ManifestStatement(federation_id=federation.id, epoch=federation.get_epoch(number), manifest=manifest)
    )


async def get_signed_receipt(call: Call) -> SignedStatement:
    federation, upload_id = call.federation, call.request.match_info["upload_id"]
    upload = await uploads.read_visible_upload(call.node.repository, federation, upload_id, call.member)
    # A commit writes the statistics and a later rejection keeps them, so it cannot withhold the receipt.
    if upload.state != "accepted" and upload.statistics is None:
        raise ConflictError("upload_not_accepted", f"Upload {upload_id} is {upload.state}.")
    return call.node.signer.sign_statement(
        ReceiptStatement(
            federation_id=federation.id,
            epoch=federation.get_epoch(),
            federation=federation.public_name,
            **upload.model_dump(include={"member", "upload_id", "round", "digest"}),
        )
    )
