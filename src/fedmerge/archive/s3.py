"""An archive in an S3 bucket. It uses only the given credentials, and never looks for others."""

from collections.abc import Iterator
from contextlib import contextmanager

import boto3
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

from fedmerge.archive.backend import Backend
from fedmerge.protocol.archive_messages import S3Access

_CONFIG = Config(
    connect_timeout=5,
    read_timeout=20,
    retries={"mode": "standard", "total_max_attempts": 2},
    max_pool_connections=16,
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
            session = boto3.Session(access.access_key_id, access.secret_access_key, region_name=access.region)
            endpoint_url = access.endpoint_url and str(access.endpoint_url)
            self._client = session.client("s3", endpoint_url=endpoint_url, config=_CONFIG)

    def prepare_location(self) -> None:
        with _convert_errors():
            if self._client.get_bucket_versioning(Bucket=self._bucket).get("Status") == "Enabled":
                raise OSError(f"the bucket {self._bucket} has versioning, so it would keep erased files")

    def write_file(self, name: str, content: bytes) -> None:
        with _convert_errors():
            self._client.put_object(Bucket=self._bucket, Key=self._prefix + name, Body=content)

    def read_file(self, name: str) -> bytes:
        with _convert_errors():
            return bytes(self._client.get_object(Bucket=self._bucket, Key=self._prefix + name)["Body"].read())

    def list_directory(self, name: str) -> list[str]:
        return self._list_keys(name, Delimiter="/")

    def list_tree(self, name: str) -> list[str]:
        return self._list_keys(name)

    def _list_keys(self, name: str, **options: str) -> list[str]:
        prefix, keys = f"{self._prefix}{name}/", list[str]()
        with _convert_errors():
            paginator = self._client.get_paginator("list_objects_v2")
            for page in paginator.paginate(Bucket=self._bucket, Prefix=prefix, **options):
                keys += (item["Key"] for item in page.get("Contents", ()))
                keys += (item["Prefix"] for item in page.get("CommonPrefixes", ()))
        return [key.removeprefix(prefix).rstrip("/") for key in keys if key != prefix]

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
    except (BotoCoreError, ValueError) as error:
        raise OSError(str(error)) from error
