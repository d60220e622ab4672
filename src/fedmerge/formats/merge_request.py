"""The merge request: everything that determines a merged model, as one immutable document.

Only the operator and the nodes read it. It holds no sample count, and its inputs are not in merge order.
"""

from typing import Literal, Self

from pydantic import Field, NonNegativeInt

from fedmerge.formats.manifest import Manifest, ManifestInput
from fedmerge.formats.reference import ReferenceInputs
from fedmerge.formats.schema import Digest, Identifier, StoredDocument, StoredRecord
from fedmerge.formats.settings import MergeSettings

InputKind = Literal["current", "carried"]


class ModelReference(StoredRecord):
    version: NonNegativeInt
    model_digest: Digest
    spec_digest: Digest


class RequestInput(StoredRecord):
    """An update of the round (``current``), or the last merged update of an absent member (``carried``).

    ``spec_digest`` is that of the spec that the update fits. ``base_digest`` is the model digest of
    ``base_version``, if it has a model, and ``age`` counts the merges from there to the request's base.
    ``round`` and ``upload_id`` locate the update on a cluster.
    """

    kind: InputKind = "current"
    member: Identifier
    digest: Digest
    spec_digest: Digest
    base_version: NonNegativeInt
    base_digest: Digest | None
    age: NonNegativeInt = 0
    round: NonNegativeInt = 0
    upload_id: str | None = None


class MergeRequest(StoredDocument):
    """``spec_digest`` is that of the output. ``old_bases`` are the models, other than ``base``, that inputs
    were trained from; an input whose model is not listed is merged without it. ``noise_variance`` is that of
    the secret noise in a merge that replaces an undone one, in units of one input's squared change.
    """

    format_version: Literal[1] = 1
    algorithm_version: int
    spec_digest: Digest
    settings: MergeSettings
    base: ModelReference | None
    old_bases: tuple[ModelReference, ...] = ()
    inputs: tuple[RequestInput, ...]
    reference_inputs: ReferenceInputs | None = Field(default=None, exclude_if=lambda value: value is None)
    noise_variance: float = Field(default=0.0, ge=0, exclude_if=lambda value: not value)

    @classmethod
    def from_manifest(cls, manifest: Manifest) -> Self:
        """Derive the request of a version that release 0.1.0 merged, with one spec and one base."""
        spec_digest, base = manifest.spec_digest, None
        if manifest.base_version is not None and manifest.base_digest is not None:
            base = ModelReference(
                version=manifest.base_version, model_digest=manifest.base_digest, spec_digest=spec_digest
            )
        return cls(
            algorithm_version=manifest.algorithm_version,
            spec_digest=spec_digest,
            settings=manifest.settings,
            base=base,
            inputs=tuple(
                RequestInput(
                    member=item.member,
                    digest=item.digest,
                    spec_digest=spec_digest,
                    base_version=manifest.base_version or 0,
                    base_digest=manifest.base_digest,
                )
                for item in manifest.inputs
            ),
        )

    @property
    def models(self) -> tuple[ModelReference, ...]:
        return self.old_bases if self.base is None else (self.base, *self.old_bases)

    @property
    def spec_digests(self) -> set[str]:
        """The specs that the merge reads. An input's differs only in its catalog, which no task reads."""
        return {self.spec_digest, *(model.spec_digest for model in self.models)}

    @property
    def exported_spec_digests(self) -> set[str]:
        """An offline replay also validates each input against its own spec."""
        return self.spec_digests | {item.spec_digest for item in self.inputs}

    def list_inputs(self, kind: InputKind) -> list[RequestInput]:
        return [item for item in self.inputs if item.kind == kind]

    def describe_manifest_fields(self) -> dict[str, object]:
        """Return the part of the request that members may read."""

        def describe_inputs(kind: InputKind) -> tuple[ManifestInput, ...]:
            return tuple(ManifestInput(member=i.member, digest=i.digest) for i in self.list_inputs(kind))

        return {
            "algorithm_version": self.algorithm_version,
            "spec_digest": self.spec_digest,
            "settings": self.settings,
            "base_version": self.base and self.base.version,
            "base_digest": self.base and self.base.model_digest,
            "inputs": describe_inputs("current"),
            "carried_inputs": describe_inputs("carried"),
            "noise_variance": self.noise_variance,
            "reference_inputs_digest": self.reference_inputs and self.reference_inputs.digest,
        }
