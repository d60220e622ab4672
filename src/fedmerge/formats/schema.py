"""The base classes of all documents, the translation of their validation errors, and canonical JSON."""

import hashlib
import json
import tomllib
from collections.abc import Mapping
from functools import cached_property
from pathlib import Path
from typing import Annotated, Any, Self

from pydantic import (
    BaseModel,
    ConfigDict,
    ModelWrapValidatorHandler,
    SerializerFunctionWrapHandler,
    StringConstraints,
    ValidationError,
    ValidationInfo,
    model_serializer,
    model_validator,
)

from fedmerge.errors import InvalidInputError
from fedmerge.formats.files import read_text_file

Identifier = Annotated[str, StringConstraints(pattern=r"^[A-Za-z0-9][A-Za-z0-9_.-]{0,63}$")]
Digest = Annotated[str, StringConstraints(pattern=r"^[0-9a-f]{64}$")]

_MAX_LISTED_ERROR_COUNT = 5000  # Listing errors takes time in proportion to their count.
_STORED_CONTEXT = object()


class Schema(BaseModel):
    """An immutable document that refuses unknown fields."""

    model_config = ConfigDict(frozen=True, extra="forbid", allow_inf_nan=False, defer_build=True)

    @classmethod
    def decode_stored(cls, content: str | bytes) -> Self:
        """Parse JSON that any release of fedmerge wrote, so that an unknown field is no error.

        A ``StoredRecord`` and a ``StoredDocument`` preserve such fields, and other schemas ignore them.
        """
        is_record = cls.model_config.get("extra") == "allow"
        return cls.model_validate_json(
            content, extra=None if is_record else "ignore", context=_STORED_CONTEXT
        )

    @classmethod
    def parse_document(
        cls, document: str | bytes | dict[str, Any], code: str, source: str, *, is_stored: bool = False
    ) -> Self:
        """Validate JSON text or a dictionary; raise ``InvalidInputError(code)`` that names the fields.

        With ``is_stored``, text is read by ``decode_stored``.
        """
        try:
            if isinstance(document, dict):
                return cls.model_validate(document)
            return cls.decode_stored(document) if is_stored else cls.model_validate_json(document)
        except ValidationError as error:
            if error.error_count() > _MAX_LISTED_ERROR_COUNT:
                raise InvalidInputError(code, f"{source} has {error.error_count()} invalid fields.") from None
            problems = [
                f"{'.'.join(map(str, problem['loc']))[:200] or 'document'}: {problem['msg']}"
                for problem in error.errors()[:5]
            ]
            raise InvalidInputError(code, f"{source} is not valid: {'; '.join(problems)}") from None

    @classmethod
    def read_toml_file(cls, path: Path, code: str, source: str) -> Self:
        """Like ``parse_document``, for a TOML file."""
        return cls.parse_toml(read_text_file(path, code, source), code, source)

    @classmethod
    def parse_toml(cls, text: str, code: str, source: str) -> Self:
        try:
            document = tomllib.loads(text)
        except tomllib.TOMLDecodeError as error:
            raise InvalidInputError(code, f"{source} is not UTF-8 TOML: {error}") from None
        return cls.parse_document(document, code, source)


class StoredRecord(Schema):
    """A record that is read, changed with ``model_copy`` and written back, with the fields of later releases.

    Each schema among its fields must be a ``StoredRecord`` or a ``StoredDocument`` too.
    """

    model_config = ConfigDict(extra="allow")


class StoredDocument(Schema):
    """A document that never changes once it is stored, as canonical JSON.

    ``decode_stored`` keeps that JSON as ``content``, which is then what is hashed and serialised. So neither
    an unknown field nor a new default changes the digest.
    """

    @cached_property
    def content(self) -> bytes:
        return encode_canonical_json(self)

    @cached_property
    def digest(self) -> str:
        """The SHA-256 of ``content``."""
        return hashlib.sha256(self.content).hexdigest()

    def model_copy(self, *, update: Mapping[str, Any] | None = None, deep: bool = False) -> Self:
        """A changed copy is a new document, without the cached properties of this one."""
        copy = super().model_copy(update=update, deep=deep)
        for name in vars(copy).keys() - type(self).model_fields.keys() if update else ():
            del vars(copy)[name]
        return copy

    @model_validator(mode="wrap")
    @classmethod
    def _keep_content(
        cls, value: Any, handler: ModelWrapValidatorHandler[Self], info: ValidationInfo
    ) -> Self:
        if info.context is not _STORED_CONTEXT:
            return handler(value)
        document = cls.model_validate(value, extra="ignore")
        vars(document)["content"] = _encode_json_value(value)
        return document

    @model_serializer(mode="wrap", when_used="json")
    def _serialize_content(self, handler: SerializerFunctionWrapHandler) -> Any:
        return json.loads(self.content) if "content" in vars(self) else handler(self)


def encode_canonical_json(document: Schema) -> bytes:
    """Serialise with sorted keys, no whitespace and ASCII escapes."""
    return _encode_json_value(document.model_dump(mode="json"))


def _encode_json_value(value: object) -> bytes:
    return json.dumps(value, sort_keys=True, separators=(",", ":")).encode()
