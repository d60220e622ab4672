"""The versions and uploads that a cluster would hold, in memory."""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from datetime import UTC, datetime
from typing import Any

from fedmerge.client import Version
from fedmerge.errors import UploadRejectedError
from fedmerge.formats.dtypes import Array
from fedmerge.formats.manifest import Manifest
from fedmerge.formats.reference_file import ReferenceSource
from fedmerge.formats.settings import DEFAULT_IMPORTANCE, ImportanceKind, MergeSettings
from fedmerge.formats.side_outputs import FileKind
from fedmerge.formats.spec import ModelSpec
from fedmerge.formats.tensor_file import compute_model_digest
from fedmerge.formats.update import Update
from fedmerge.merge.algorithms import NEWEST_ALGORITHM_VERSION
from fedmerge.merge.graph import InputReport
from fedmerge.rounds.in_memory import MergedRound, Model, merge_round

FEDERATION_NAME = "simulation"


def format_member_name(index: int) -> str:
    return f"member-{index}"


@dataclass(frozen=True)
class SimulatedVersion:
    """A version with the content of its files. ``reports`` has the round's updates, by digest."""

    version: Version
    files: Mapping[FileKind, Mapping[str, Array]]
    reports: Mapping[str, InputReport] = field(default_factory=dict)
    outcome: MergedRound = field(default_factory=MergedRound)

    @property
    def model(self) -> Model:
        return self.files["model"]


@dataclass
class SimulatedFederation:
    """``uploads`` holds the open round's updates, by member index. The caller decides when it ends."""

    spec: ModelSpec
    importance: ImportanceKind = DEFAULT_IMPORTANCE
    algorithm_version: int = NEWEST_ALGORITHM_VERSION
    thread_count: int | None = None
    reference_inputs: ReferenceSource | None = None
    versions: dict[int, SimulatedVersion] = field(default_factory=dict)
    uploads: dict[int, Update] = field(default_factory=dict)

    @property
    def settings(self) -> MergeSettings:
        return MergeSettings(importance=self.importance)

    def create_version(self, model: Model) -> SimulatedVersion:
        """Return the next version for a model that no merge has computed, such as the initial one."""
        return self._describe_files(max(self.versions, default=-1) + 1, {"model": model})

    def merge_updates(self, updates: Mapping[int, Update]) -> SimulatedVersion:
        """Return the next version without publishing it. Raise ``UploadRejectedError`` if it has no input."""
        number = max(self.versions, default=0)
        outcome = merge_round(
            self.spec,
            updates,
            number,
            {key: item.model for key, item in self.versions.items()},
            self.versions[number].outcome.merged_updates if self.versions else {},
            algorithm_version=self.algorithm_version,
            thread_count=self.thread_count,
            reference_inputs=self.reference_inputs,
        )
        if (result := outcome.result) is None:
            report = next(iter(outcome.reports.values()))
            raise UploadRejectedError(
                str(report.rejection_code),
                f"The merge rejected every update of round {number + 1}: {report.message}",
            )
        inputs = [
            {"member": format_member_name(index), "digest": updates[index].digest}
            for index, report in outcome.reports.items()
            if not report.rejection_code
        ]
        merged = self._describe_files(number + 1, result.files, inputs=inputs, **result.manifest_fields)
        # Of identical updates, the first counts.
        reports = {updates[index].digest: report for index, report in reversed(outcome.reports.items())}
        return replace(merged, reports=reports, outcome=outcome)

    def publish_version(self, version: SimulatedVersion) -> None:
        """End the round. Only the latest version keeps its updates, which the next merge may carry."""
        for number, item in self.versions.items():
            self.versions[number] = replace(item, outcome=replace(item.outcome, merged_updates={}))
        self.versions[version.version.number] = version
        self.uploads = {}

    def _describe_files(
        self, number: int, files: Mapping[FileKind, Mapping[str, Array]], **fields: Any
    ) -> SimulatedVersion:
        if (base := self.versions.get(number - 1)) is not None:
            fields |= {"base_version": number - 1, "base_digest": base.version.model_digest}
        manifest = Manifest.model_validate(
            {
                "federation": FEDERATION_NAME,
                "version": number,
                "round": number,
                "published_at": datetime.now(UTC),
                "spec_digest": self.spec.digest,
                "settings": self.settings,
                "algorithm_version": self.algorithm_version,
                **{f"{kind}_digest": compute_model_digest(arrays) for kind, arrays in files.items()},
                **fields,
            }
        )
        return SimulatedVersion(Version(number, manifest.model_digest, manifest), files)
