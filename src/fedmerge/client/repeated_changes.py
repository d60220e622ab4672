"""Remembers a member's last uploads, and blinds an update for a merge that replaces an undone one.

``uploads/<digest>.sketch`` describes the weights of an accepted update. ``uploads/<digest>.json`` holds the
noise that an update was sent with, so that a repeated call sends the same bytes, and never the original.
"""

import json
import os
from collections.abc import Collection, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from fedmerge.client.blinding import (
    COLUMNS_PREFIX,
    ROWS_PREFIX,
    Sketches,
    Variances,
    blind_update,
    choose_noise_variances,
    compute_max_explained_share,
    list_blinded_names,
    sketch_tensors,
    subtract_base,
)
from fedmerge.client.buffer_blinding import compute_private_fractions, list_blinded_buffers
from fedmerge.client.files import translate_state_errors
from fedmerge.client.transfer import treat_downloads_as_optional
from fedmerge.client.transport import logger
from fedmerge.errors import ConflictError, FedmergeError, InvalidInputError, UploadRejectedError
from fedmerge.formats.catalog import RowNames, find_rows
from fedmerge.formats.changes import decode_tensor, encode_changes, pad_rows
from fedmerge.formats.dtypes import Array
from fedmerge.formats.files import create_directory, replace_file
from fedmerge.formats.manifest import Manifest
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.schema import Digest, StoredRecord
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import TensorFile, serialize_tensors
from fedmerge.formats.update import Update, decode_row_names
from fedmerge.formats.update_schema import (
    CLASS_NAMES_KEY,
    CODES_PREFIX,
    SCALES_PREFIX,
    WEIGHT_PREFIX,
    validate_descriptor,
)

if TYPE_CHECKING:
    from fedmerge.client.base import BaseClient

_MAX_SKETCH_COUNT = 16
_SKETCH_PREFIX = "sketch/"
_QUANTIZED_FIELD = "quantized_names"
"""These tensors' sketches lack the base that decodes them."""
_HAS_CHANGES_FIELD = "has_changes"
"""Present if every sketch is that of a change, and so stays usable after a restore has lost the base."""


class Blinding(StoredRecord):
    """``digest`` is that of the update with its noise. With ``keeps_quantization``, 8-bit changes stay so.

    With ``skips_decayed_rows``, rows that only decayed have no noise. Records of earlier SDKs lack both.
    """

    variances: dict[str, float | list[float]]
    salt: int
    digest: Digest
    keeps_quantization: bool = False
    skips_decayed_rows: bool = False


def list_replaced_manifests(
    chain: Sequence[Manifest], base_versions: Collection[int] = ()
) -> list[Manifest | None]:
    """Return the merges that the successor of the ascending ``chain`` replaces, with None for a lost one.

    ``base_versions`` are those of the member's uploads. Only they show that a restore lost several merges.
    """
    depths, depth = {0: 0}, 0
    merges: list[tuple[int, Manifest | None]] = []
    for manifest in chain:
        if start := manifest.first_lost_version:
            newest = max((n for n in base_versions if start <= n < manifest.version), default=start - 1)
            lost_count = min(newest - start + 2, _MAX_SKETCH_COUNT)
            merges += [(depth + 1 + index, None) for index in range(lost_count)]
        depth = depths[manifest.version] = (
            depth + 1 if manifest.inputs else depths[manifest.restores_version or 0]
        )
        if manifest.inputs:
            merges.append((depth, manifest))
    return [manifest for merge_depth, manifest in merges if merge_depth == depth + 1]


def _sketch_tensor(
    name: str, array: Array, class_names: RowNames | None, class_tensor_names: tuple[str, ...]
) -> Sketches:
    is_named = name in class_tensor_names
    return sketch_tensors(ModelArrays({name: array}, class_names if is_named else None, class_tensor_names))


def _select_classes(spec: ModelSpec, model: ModelArrays, class_names: RowNames | None) -> ModelArrays:
    if class_names is None:
        return ModelArrays(dict(model))
    return model.apply_catalog(spec).select_classes(class_names)


def _read_cached_base(update: Update, spec: ModelSpec | None, path: Path | None) -> ModelArrays | None:
    """Return the base with the rows of ``update``, if ``path`` holds it. Class names need ``spec``."""
    with suppress(FedmergeError, OSError):
        if path is not None:
            base = ModelArrays.load(path)
            base = _select_classes(spec, base, update.class_names) if spec else base
            if all(name in base and base[name].shape == a.shape for name, a in update.tensors.items()):
                return base
    return None


def _create_sketch(update: Update, spec: ModelSpec | None, base_path: Path | None) -> bytes:
    """The sketch is linear, so without a cached base, the base's is subtracted once a merge is repeated."""
    class_names, base = update.class_names, _read_cached_base(update, spec, base_path)
    class_tensor_names = spec.class_tensor_names if spec and class_names is not None else ()
    sketches: dict[str, Array] = {}
    with np.errstate(all="ignore"):  # An exploded update can overflow.
        for name, array in update.tensors.items():
            dtype = np.promote_types(array.dtype, np.float32)
            values = array if base is None else np.asarray(np.subtract(array, base[name], dtype=dtype))
            sketches |= _sketch_tensor(name, values, class_names, class_tensor_names)
        for name in update.quantized_names:  # Without the base, the call needs no download.
            change = decode_tensor(update.arrays, name, None)
            sketches |= _sketch_tensor(name, change, class_names, class_tensor_names)
    arrays = {_SKETCH_PREFIX + name: sketch for name, sketch in sketches.items()}
    arrays |= {key: array for key, array in update.arrays.items() if key == CLASS_NAMES_KEY}
    metadata = {"base_version": str(update.base_version), "base_digest": update.base_digest or ""}
    metadata[_QUANTIZED_FIELD] = json.dumps(sorted(update.quantized_names))
    metadata |= {} if base is None else {_HAS_CHANGES_FIELD: "true"}
    return b"".join(serialize_tensors(arrays, metadata))


def _quantize_blinded_tensors(
    spec: ModelSpec, blinded: Update, original: Update, published: ModelArrays, variances: Variances
) -> Update:
    """Return ``blinded`` with 8-bit changes where ``original`` has them, unless the noise is too large."""
    arrays, blinded_names = dict(blinded.arrays), list_blinded_names(variances)
    for name in original.quantized_names:
        if name in blinded_names:
            encoded = encode_changes(spec, {name: arrays[WEIGHT_PREFIX + name]}, published)
        else:
            encoded = {key: original.arrays[key] for key in (CODES_PREFIX + name, SCALES_PREFIX + name)}
        if encoded:
            del arrays[WEIGHT_PREFIX + name]
            arrays |= encoded
    return Update(arrays, blinded.sample_count, blinded.base_version, blinded.base_digest)


class UploadSketch:
    """An update's sketch. It is saved before the request that commits, so every accepted update has one.

    A thread computes it while the chunks are sent.
    """

    def __init__(self, client: "BaseClient", update: Update) -> None:
        self._path = client.get_state_path("uploads") / f"{update.digest}.sketch"
        self._content: Future[bytes] | None = None
        self._is_new = False
        spec = None
        if CLASS_NAMES_KEY in update.arrays or update.quantized_names:
            spec = client.get_spec()
            try:
                update.validate_class_names(spec)
                validate_descriptor(spec, update.importance, update.describe())
            except InvalidInputError:
                return  # The cluster refuses the update, and records the reason.
        base_path = client._files.find_cached_model(update.base_digest) if update.base_digest else None
        thread = ThreadPoolExecutor(1, "fedmerge-sketch")
        self._content = thread.submit(_create_sketch, update, spec, base_path)
        thread.shutdown(wait=False)

    @translate_state_errors()
    def save_file(self) -> None:
        if self._content is None:
            return
        content, path = self._content.result(), self._path
        is_new = not path.exists()
        if not is_new and path.read_bytes() == content:
            return
        self._is_new |= is_new
        create_directory(path.parent)
        with replace_file(path, 0o600) as file:
            file.write(content)
        for outdated in sorted(path.parent.glob("*.sketch"), key=os.path.getmtime)[:-_MAX_SKETCH_COUNT]:
            outdated.unlink(missing_ok=True)

    @contextmanager
    def delete_after_refusal(self) -> Iterator[None]:
        """After a restore, a sketch of a refused update would count as that of a lost input."""
        self._is_new = False
        try:
            yield
        except (ConflictError, InvalidInputError, UploadRejectedError):
            if self._is_new:
                with translate_state_errors():
                    self._path.unlink(missing_ok=True)
            raise


class RepeatedChanges:
    def __init__(self, client: "BaseClient") -> None:
        self._client = client

    def _get_path(self, digest: str, suffix: str) -> Path:
        return self._client.get_state_path("uploads") / (digest + suffix)

    @translate_state_errors()
    def read_blinding(self, digest: str) -> Blinding | None:
        if not (path := self._get_path(digest, ".json")).exists():
            return None
        return Blinding.parse_document(path.read_bytes(), "invalid_state_file", str(path), is_stored=True)

    def restore_blinding(self, update: Update) -> Update:
        """Return ``update`` as it was last sent."""
        if (blinding := self.read_blinding(update.digest)) is None:
            return update
        published = self._read_base(update.base_version, update.base_digest)
        return self._add_noise(
            update,
            published,
            blinding.variances,
            blinding.salt,
            blinding.keeps_quantization,
            blinding.skips_decayed_rows,
        )

    def _add_noise(
        self,
        update: Update,
        published: ModelArrays,
        variances: Variances,
        salt: int,
        keeps_quantization: bool,
        skips_decayed_rows: bool,
    ) -> Update:
        spec = self._client.get_spec()
        base = _select_classes(spec, published, update.class_names)
        blinded = blind_update(
            spec, update.decode_changes(published), base, variances, salt, skips_decayed_rows
        )
        if keeps_quantization:
            return _quantize_blinded_tensors(spec, blinded, update, published, variances)
        return blinded

    def may_repeat_lost_merge(self, update: Update) -> bool:
        """Whether ``update`` is new, and the base of an earlier upload was lost. It needs no request.

        The cluster does not know how many merges a restore lost, so it demands a comparison only for one.
        """
        ranges = self._client._state.history.list_lost_ranges()
        if not ranges or self._get_path(update.digest, ".sketch").exists():
            return False
        return any(number in lost for number in self._list_base_versions() for lost in ranges)

    def _list_base_versions(self) -> set[int]:
        numbers = set()
        for path in self._client.get_state_path("uploads").glob("*.sketch"):
            with suppress(FedmergeError, FileNotFoundError):
                numbers.add(int(TensorFile.load(path).metadata["base_version"]))
        return numbers

    @np.errstate(all="ignore")
    def blind_update(self, update: Update, chain: Sequence[Manifest]) -> Update:
        """Return ``update`` with the noise that the merge after the ascending ``chain`` needs, if any."""
        replaced, spec = list_replaced_manifests(chain, self._list_base_versions()), self._client.get_spec()
        if not replaced or (update.base_version == 0 and chain[0].version > 0):
            return update  # After an independent start, it has no base and so no known change.
        published = self._read_base(update.base_version, update.base_digest)
        base, decoded = _select_classes(spec, published, update.class_names), update.decode_changes(published)
        model = ModelArrays(decoded.tensors, update.class_names, spec.class_tensor_names)
        change = self._subtract_base(sketch_tensors(model), base)
        quorum = self._client.get_status().quorum
        input_count = min(len(manifest.inputs) if manifest else quorum for manifest in replaced)
        max_share = compute_max_explained_share(input_count, len(replaced))
        earlier_changes = [
            earlier or dict(change)
            for earlier in self._read_replaced_changes(chain, replaced, update.class_names, published)
        ]
        buffers = {name: change.pop(name) for name in list_blinded_buffers(spec) if name in change}
        variances = dict(choose_noise_variances(change, earlier_changes, max_share))
        if not variances:
            return self.restore_blinding(update)
        buffer_variances = choose_noise_variances(buffers, earlier_changes, max_share)
        variances |= self._exclude_published_changes(buffer_variances, model, base, replaced)
        logger.warning(
            "The update repeats a change that an undone version published, so %d of its tensors get noise. "
            "Training with a new seed avoids most of it.",
            len(list_blinded_names(variances)),
        )
        salt = chain[-1].version
        blinded = self._add_noise(
            update, published, variances, salt, keeps_quantization=True, skips_decayed_rows=True
        )
        record = Blinding(
            variances=variances,
            salt=salt,
            digest=blinded.digest,
            keeps_quantization=True,
            skips_decayed_rows=True,
        )
        with translate_state_errors():
            create_directory((path := self._get_path(update.digest, ".json")).parent)
            with replace_file(path, 0o600) as file:
                file.write(record.model_dump_json().encode())
        return blinded

    @treat_downloads_as_optional()
    def _exclude_published_changes(
        self, variances: Variances, model: ModelArrays, base: ModelArrays, replaced: Sequence[Manifest | None]
    ) -> Variances:
        """Reduce the buffers' ``variances`` to what the available models of ``replaced`` do not show."""
        published = []
        for manifest in filter(None, replaced if variances else ()):
            with suppress(FedmergeError):
                info = self._client._fetch_version(manifest.version)[
                    0
                ]  # Without a warning of its withdrawal.
                published.append(ModelArrays.load(self._client._files.download_file(info, "model")))
        reduced = {}
        for name, variance in variances.items():
            arrays = [item[name] for item in published if item[name].shape == model[name].shape]
            if (values := compute_private_fractions(model[name], base[name], arrays) * variance).any():
                reduced[name] = values.tolist()
        return reduced

    def _read_replaced_changes(
        self,
        chain: Sequence[Manifest],
        replaced: Sequence[Manifest | None],
        class_names: RowNames | None,
        current_base: ModelArrays,
    ) -> list[Sketches | None]:
        """Return the member's changes in the ``replaced`` merges, with None for an unknown one.

        A lost merge may have had any upload that no kept one has, unless its base is newer than the loss.
        Without the sketch of any kept input, the member uploaded from another state directory or client.
        """

        def list_digests(manifests: Sequence[Manifest | None]) -> set[str]:
            inputs = (item for manifest in manifests if manifest for item in manifest.inputs)
            return {item.digest for item in inputs if item.member == self._client.credentials.member}

        changes: dict[str, Sketches | None] = dict.fromkeys(list_digests(replaced))
        merged_digests, sketched_digests = list_digests(chain), set()
        recovered_version = max((item.version for item in chain if item.first_lost_version), default=0)
        for path in self._client.get_state_path("uploads").glob("*.sketch"):
            digest = blinding.digest if (blinding := self.read_blinding(path.stem)) else path.stem
            sketched_digests.add(digest)
            if digest in changes or (None in replaced and digest not in merged_digests):
                try:
                    file = TensorFile.load(path)
                    if digest in changes or int(file.metadata["base_version"]) < recovered_version:
                        changes[digest] = self._read_change(file, class_names, current_base)
                except FedmergeError:  # The file is damaged, or its base is lost or unavailable.
                    changes[digest] = None
        lacks_sketches = None in replaced and bool(merged_digests) and not merged_digests & sketched_digests
        return [*changes.values(), *[None] * lacks_sketches]

    @treat_downloads_as_optional()
    def _read_change(
        self, file: TensorFile, class_names: RowNames | None, current_base: ModelArrays
    ) -> Sketches:
        """Return the sketches of an earlier change, with a row for each of ``class_names``."""
        own_names = decode_row_names(file[CLASS_NAMES_KEY]) if CLASS_NAMES_KEY in file else None
        sketches = {key.removeprefix(_SKETCH_PREFIX): a for key, a in file.items() if key != CLASS_NAMES_KEY}
        try:
            base = self._read_base(int(file.metadata["base_version"]), file.metadata.get("base_digest"))
        except FedmergeError:
            if _HAS_CHANGES_FIELD not in file.metadata:
                raise
            base = current_base  # It only gives the direction of the weight decay.
        class_tensor_names = self._client.get_spec().class_tensor_names if own_names else ()
        for name in json.loads(file.metadata.get(_QUANTIZED_FIELD, "[]")):
            array = pad_rows(base[name], len(sketches[ROWS_PREFIX + name]))
            for key, sketch in _sketch_tensor(name, array, own_names, class_tensor_names).items():
                if key in sketches:  # An earlier SDK did not sketch the columns.
                    sketches[key] = sketches[key] + sketch
        change = self._subtract_base(sketches, _select_classes(self._client.get_spec(), base, own_names))
        if class_names and own_names:
            rows = np.array(find_rows(class_names, own_names))
            for key in change.keys() & {ROWS_PREFIX + n for n in self._client.get_spec().class_tensor_names}:
                change[key] = np.where(rows[:, None] >= 0, change[key][rows], 0)
        return change

    def _read_base(self, version: int, digest: str | None) -> ModelArrays:
        """A restore can lose ``version`` and publish its model again, so ``digest`` identifies it."""
        numbers = (item.version for item in self._client.list_versions() if item.model_digest == digest)
        version = max(numbers, default=version)
        return ModelArrays.load(self._client.download_model(version))

    def _subtract_base(self, sketches: Sketches, base: ModelArrays) -> dict[str, Array]:
        """Every multiple of the base is removed, so ``sketches`` may be those of weights or of changes."""
        bases, spec = sketch_tensors(base), self._client.get_spec()
        names = [tensor.name for tensor in spec.tensors if tensor.has_importance]
        keys = [prefix + name for name in names for prefix in ("", ROWS_PREFIX, COLUMNS_PREFIX)]
        keys += list_blinded_buffers(spec)
        return {key: subtract_base(sketches[key], bases[key]) for key in keys if key in sketches}
