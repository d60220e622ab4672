"""The signed manifests and receipts that a client keeps, and their verification without a cluster.

Most calls verify nothing new, so ``cryptography`` is imported on first use.
"""

import os
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, TypeVar

from fedmerge.client.files import translate_state_errors
from fedmerge.client.transport import Transport, logger
from fedmerge.client.versions import Version
from fedmerge.errors import IntegrityError, InvalidInputError, NotFoundError
from fedmerge.formats.evidence import EvidenceReport, compare_statements
from fedmerge.formats.files import create_directory, read_text_file, write_file_durably
from fedmerge.formats.manifest import Manifest, compute_document_digest
from fedmerge.formats.statements import (
    Evidence,
    ManifestStatement,
    ReceiptStatement,
    SignedStatement,
    Statement,
)
from fedmerge.protocol.messages import ChainPage, Receipt

if TYPE_CHECKING:
    from fedmerge.formats.signatures import Verifier

Subject = TypeVar("Subject", ManifestStatement, ReceiptStatement)

_WRITER_THREAD_COUNT = 32  # The file system commits concurrent fsyncs together.
_MAX_STATEMENT_FILE_BYTES = 16 * 2**20
_MAX_EXPORT_BYTES = 512 * 2**20  # Ten years of manifests with 2,000 members.


class EvidenceStore:
    """A directory with one evidence file per statement, and the CA certificate that verifies them.

    A file is named by a digest and is replaced only if it is damaged, so both sides of a fork stay. With
    ``federation_id``, a statement of a later federation with the same name is refused.
    """

    def __init__(
        self,
        path: Path,
        ca_certificate: str,
        transport: Transport,
        federation: str,
        federation_id: str | None,
    ) -> None:
        self.path = path
        self._federation_id = federation_id
        self._ca_certificate = ca_certificate
        self._fetch = partial(transport.fetch_document, federation=federation)

    def fetch_chain(self, newest_version: int, lowest_version: int) -> list[Version]:
        """Keep and return a version and its ancestors down to ``lowest_version``, the newest first.

        The signatures and the numbers are verified, but not ``parent_digest``: a forked chain is kept too.
        """
        chain: list[Version] = []
        number: int | None = newest_version
        while number is not None:
            query, statements = {"lowest_version": lowest_version}, {}
            for entry in self._fetch("get_signed_chain", ChainPage, query=query, version=number).entries:
                manifest = self._verify_manifest(entry.signed_manifest, number)
                statements[self._get_manifest_path(manifest)] = entry.signed_manifest
                chain.append(Version(manifest.version, manifest.model_digest, manifest, entry.status))
                if not (manifest.parent_digest and lowest_version <= manifest.parent_version < number):
                    number = None
                    break
                number = manifest.parent_version
            self._save_statements(statements)
        return chain

    @translate_state_errors()
    def keep_manifest(self, manifest: Manifest) -> None:
        if not self._get_manifest_path(manifest).exists():
            signed = self._fetch("get_signed_manifest", SignedStatement, version=manifest.version)
            signed_manifest = self._verify_manifest(signed, manifest.version)
            self._save_statements({self._get_manifest_path(signed_manifest): signed})
            _check_signed(f"version {manifest.version}", signed_manifest.digest, manifest.digest)

    def fetch_signed_manifest(self, version: int) -> SignedStatement:
        signed = self._fetch("get_signed_manifest", SignedStatement, version=version)
        self._verify_manifest(signed, version)
        return signed

    def fetch_manifest_statement(self, version: int) -> ManifestStatement:
        signed = self._fetch("get_signed_manifest", SignedStatement, version=version)
        return self._verify_statement(signed, ManifestStatement)

    @translate_state_errors()
    def keep_receipt(
        self, receipt: Receipt, member: str | None, signed: SignedStatement | None = None
    ) -> None:
        """Verify and save ``signed``, by default the statement that the cluster returns on request."""
        path = self.path / f"receipt-{compute_document_digest(receipt)}.json"
        if not path.exists():
            signed = signed or self._fetch("get_signed_receipt", SignedStatement, upload_id=receipt.upload_id)
            statement = self._verify_statement(signed, ReceiptStatement)
            _check_signed(
                f"upload {receipt.upload_id}",
                (statement.member, statement.upload_id, statement.round, statement.digest),
                (member, receipt.upload_id, receipt.round, receipt.digest),
            )
            self._save_statements({path: signed})

    @translate_state_errors()
    def find_last_receipt(self) -> ReceiptStatement | None:
        """Return the kept receipt of the latest round, and of several the one that was kept last.

        A file that is damaged or private to another user is skipped with a warning.
        """
        subjects = []
        for path in sorted(self.path.glob("receipt-*.json"), key=os.path.getmtime, reverse=True):
            try:
                subjects += [
                    Statement.parse_document(
                        item.statement, "invalid_evidence", str(path), is_stored=True
                    ).subject
                    for item in _read_statements(path, _MAX_STATEMENT_FILE_BYTES)
                ]
            except (InvalidInputError, PermissionError) as error:
                logger.warning("Skipping an unreadable receipt: %s", error)
        receipts = (subject for subject in subjects if isinstance(subject, ReceiptStatement))
        return max(receipts, key=lambda receipt: (receipt.epoch, receipt.round), default=None)

    @translate_state_errors()
    def list_statements(self) -> list[SignedStatement]:
        """Skip a damaged file with a warning, because it would make the other statements unverifiable."""
        statements: list[SignedStatement] = []
        for path in list_evidence_files(self.path):
            try:
                statements += self._read_verified_statements(path)
            except (IntegrityError, InvalidInputError) as error:
                logger.warning("The export omits a file that does not verify: %s", error)
        return statements

    def _read_verified_statements(self, path: Path) -> tuple[SignedStatement, ...]:
        from fedmerge.formats.signatures import Verifier

        statements, verifier = (
            _read_statements(path, _MAX_STATEMENT_FILE_BYTES),
            Verifier([self._ca_certificate]),
        )
        for signed in statements:
            verifier.verify_statement(signed, str(path))
        return statements

    def _is_intact(self, path: Path) -> bool:
        try:
            return path.exists() and bool(self._read_verified_statements(path))
        except (IntegrityError, InvalidInputError):
            return False
        except PermissionError:  # Another user of the directory has kept it.
            return True

    def _get_manifest_path(self, manifest: Manifest) -> Path:
        return self.path / f"manifest-{manifest.version}-{manifest.digest}.json"

    def _verify_manifest(self, signed: SignedStatement, version: int) -> Manifest:
        manifest = self._verify_statement(signed, ManifestStatement).manifest
        _check_signed("the version number", manifest.version, version)
        return manifest

    def _verify_statement(self, signed: SignedStatement, subject_type: type[Subject]) -> Subject:
        from fedmerge.formats.signatures import Verifier

        subject = Verifier([self._ca_certificate]).verify_statement(signed, "The response")
        if not isinstance(subject, subject_type):
            raise IntegrityError("unexpected_response", f"The cluster signed a {subject.kind!r} instead.")
        if self._federation_id not in (None, subject.federation_id):
            message = f"The federation with the id {self._federation_id} was deleted during the call."
            raise NotFoundError("federation_not_found", message)
        return subject

    @translate_state_errors()
    def _save_statements(self, statements: Mapping[Path, SignedStatement]) -> None:
        if not (self.path / "ca.crt").exists():
            create_directory(self.path)
            write_file_durably(self.path / "ca.crt", self._ca_certificate.encode())
        paths = [path for path in statements if not self._is_intact(path)]
        with ThreadPoolExecutor(_WRITER_THREAD_COUNT) as pool:
            map_paths = pool.map if len(paths) > 1 else map
            list(map_paths(lambda path: write_evidence(path, [statements[path]]), paths))


def write_evidence(path: Path, statements: Sequence[SignedStatement]) -> None:
    write_file_durably(path, Evidence(statements=tuple(statements)).model_dump_json(indent=1).encode())


def verify_evidence(
    paths: Sequence[str | os.PathLike[str]], ca_certificates: Sequence[str]
) -> EvidenceReport:
    """Verify all signatures in ``paths``, and compare the statements with each other. It needs no cluster.

    A path is an evidence file, an exported version or a client's evidence directory. ``ca_certificates`` are
    the PEM texts of the trusted CAs. An invalid signature proves nothing about the operator and raises
    ``IntegrityError``; contradictions among valid statements are the report's ``violations``.
    """
    from fedmerge.formats.signatures import Verifier

    verifier = Verifier(ca_certificates)
    return compare_statements([subject for path in paths for subject in _verify_path(Path(path), verifier)])


def read_signed_manifests(path: Path, ca_certificate: str) -> list[Manifest]:
    from fedmerge.formats.signatures import Verifier

    subjects = _verify_path(path, Verifier([ca_certificate]))
    return [subject.manifest for subject in subjects if isinstance(subject, ManifestStatement)]


def _verify_path(path: Path, verifier: "Verifier") -> Iterator[ManifestStatement | ReceiptStatement]:
    from fedmerge.formats.export import ExportDirectory

    export = ExportDirectory(path)
    is_export = export.manifest_path.exists()
    files = [export.evidence_path] if is_export else list_evidence_files(path) if path.is_dir() else [path]
    subjects = [
        verifier.verify_statement(signed, str(file))
        for file in files
        for signed in _read_statements(file, _MAX_EXPORT_BYTES)
    ]
    if is_export:
        manifest = export.load_manifest()
        if all(
            item.manifest.digest != manifest.digest
            for item in subjects
            if isinstance(item, ManifestStatement)
        ):
            raise IntegrityError(
                "invalid_signature", f"No statement in {files[0]} signs {export.manifest_path}."
            )
        export.check_model(manifest)
    yield from subjects


def list_evidence_files(directory: Path) -> list[Path]:
    """Omit hidden files: macOS adds a binary ``._NAME`` beside each file that it archives."""
    return sorted(directory.glob("[!.]*.json"))


def _read_statements(path: Path, max_bytes: int) -> tuple[SignedStatement, ...]:
    source = f"The evidence file {path}"
    if (size := path.stat().st_size) > max_bytes:
        raise InvalidInputError("invalid_evidence", f"{source} has {size} bytes; the limit is {max_bytes}.")
    text = read_text_file(path, "invalid_evidence", source)
    return Evidence.parse_document(text, "invalid_evidence", source, is_stored=True).statements


def _check_signed(subject: str, signed: object, expected: object) -> None:
    if signed != expected:
        raise IntegrityError(
            "unexpected_response", f"For {subject}, the cluster sent {expected} but signed {signed}."
        )
