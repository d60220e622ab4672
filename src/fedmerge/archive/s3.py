"""An archive in an S3 bucket. It uses only the given credentials, and never looks for others."""

import errno
import os
import ssl
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from http import HTTPStatus
from http.client import IncompleteRead

import boto3
import botocore.session
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError, ResponseStreamingError
from botocore.parsers import ResponseParserError
from urllib3.exceptions import HTTPError

from fedmerge.archive.backend import THREAD_COUNT, Backend
from fedmerge.protocol.archive_messages import S3Access

_CONFIG = Config(
    connect_timeout=5,
    read_timeout=20,
    retries={"mode": "standard", "total_max_attempts": 2},
    max_pool_connections=THREAD_COUNT,
    defaults_mode="standard",
    ignore_configured_endpoint_urls=True,
    # Many other servers lack Amazon's trailing checksums. Each file has an authentication tag.
    request_checksum_calculation="when_required",
    response_checksum_validation="when_required",
)


class S3Backend(Backend):
    def __init__(self, url: str, access: S3Access) -> None:
        self._bucket, _, prefix = url.removeprefix("s3://").partition("/")
        self._prefix = "".join(f"{part}/" for part in prefix.split("/") if part)
        with _convert_errors():
            core_session = botocore.session.Session()
            # No timestamp is used, and parsing them takes 70% of a listing's CPU time.
            core_session.get_component("response_parser_factory").set_parser_defaults(timestamp_parser=str)
            session = boto3.Session(
                access.access_key_id,
                access.secret_access_key,
                region_name=access.region,
                botocore_session=core_session,
            )
            endpoint_url = access.endpoint_url and str(access.endpoint_url)
            # By default botocore trusts only its own list of CAs, which lacks a company's.
            has_bundle = any(map(os.getenv, ("AWS_CA_BUNDLE", "REQUESTS_CA_BUNDLE")))
            ca_path = None if has_bundle else ssl.get_default_verify_paths().cafile
            self._client = session.client("s3", endpoint_url=endpoint_url, verify=ca_path, config=_CONFIG)

    def prepare_location(self) -> None:
        if self._get_versioning_status() == "Enabled":
            raise OSError(f"the bucket {self._bucket} has versioning, so it would keep erased files")

    def _get_versioning_status(self) -> str | None:
        """Return ``None`` if the bucket has never had versioning."""
        with _convert_errors():
            try:
                return self._client.get_bucket_versioning(Bucket=self._bucket).get("Status") or None
            except ClientError as error:
                if error.response["ResponseMetadata"]["HTTPStatusCode"] != HTTPStatus.NOT_IMPLEMENTED:
                    raise
                return None

    def write_file(self, name: str, content: bytes) -> None:
        with _convert_errors():
            self._client.put_object(Bucket=self._bucket, Key=self._prefix + name, Body=content)

    def read_file(self, name: str) -> bytes:
        """Raise ``EIO`` for a truncated body: a server whose checksum fails has already sent status 200."""
        with _convert_errors():
            body = self._client.get_object(Bucket=self._bucket, Key=self._prefix + name)["Body"]
            try:
                return bytes(body.read())
            except ResponseStreamingError as error:
                if any(isinstance(cause, IncompleteRead) for cause in error.kwargs["error"].args):
                    raise OSError(errno.EIO, str(error)) from error
                raise

    def list_directory(self, name: str) -> list[str]:
        return [key for page in self._list_keys(name, Delimiter="/") for key in page]

    def list_tree(self, name: str, is_selected: Callable[[str], object]) -> Iterator[list[str]]:
        for page in self._list_keys(name):
            yield [key for key in page if is_selected(key.partition("/")[0])]

    def _list_keys(self, name: str, **options: str) -> Iterator[list[str]]:
        prefix = f"{self._prefix}{name}/"
        with _convert_errors():
            paginator = self._client.get_paginator("list_objects_v2")
            for page in paginator.paginate(Bucket=self._bucket, Prefix=prefix, **options):
                keys = [item["Key"] for item in page.get("Contents", ())]
                keys += (item["Prefix"] for item in page.get("CommonPrefixes", ()))
                yield [key.removeprefix(prefix).rstrip("/") for key in keys if key != prefix]

    def erase_old_versions(self, name: str, is_selected: Callable[[str], object]) -> Iterator[None]:
        if self._get_versioning_status() is None:
            return
        prefix, versions, markers = f"{self._prefix}{name}/", [], []
        with _convert_errors():
            paginator = self._client.get_paginator("list_object_versions")
            for page in paginator.paginate(Bucket=self._bucket, Prefix=prefix):
                versions += [
                    (v["Key"], v["VersionId"]) for v in page.get("Versions", ()) if not v["IsLatest"]
                ]
                markers += [(item["Key"], item["VersionId"]) for item in page.get("DeleteMarkers", ())]
                yield
            # Markers are last, because the deletion of one makes the version before it current again.
            for key, version_id in versions + markers:
                if is_selected(key.removeprefix(prefix).partition("/")[0]):
                    self._client.delete_object(Bucket=self._bucket, Key=key, VersionId=version_id)
                    yield

    def delete_file(self, name: str) -> None:
        with _convert_errors():
            self._client.delete_object(Bucket=self._bucket, Key=self._prefix + name)

    def delete_directory(self, name: str) -> None:
        for base_name in self.list_directory(name):
            self.delete_file(f"{name}/{base_name}")


@contextmanager
def _convert_errors() -> Iterator[None]:
    try:
        yield
    except ClientError as error:
        is_absent = error.response.get("Error", {}).get("Code") == "NoSuchKey"
        raise (FileNotFoundError if is_absent else OSError)(str(error)) from error
    except (BotoCoreError, HTTPError, ResponseParserError, ValueError) as error:
        raise OSError(str(error)) from error
