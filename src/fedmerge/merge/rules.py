"""The parameters of the newest algorithm, by stage. ``released.algorithm_4`` overrides what differs."""

from collections.abc import Sequence
from dataclasses import dataclass, field

from fedmerge.merge.alignment.parameters import AlignmentParameters
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.averaging.parameters import AveragingParameters
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.independent_starts.parameters import FitParameters
from fedmerge.merge.outliers.parameters import OutlierParameters
from fedmerge.merge.rare_buffers import withhold_rare_buffers
from fedmerge.merge.reference.parameters import ReferenceParameters


@dataclass(frozen=True)
class MergeRules:
    parameters: AveragingParameters = field(default_factory=AveragingParameters)
    alignment_parameters: AlignmentParameters = field(default_factory=AlignmentParameters)
    classifier_parameters: ClassifierParameters = field(default_factory=ClassifierParameters)
    outlier_parameters: OutlierParameters = field(default_factory=OutlierParameters)
    reference_parameters: ReferenceParameters = field(default_factory=ReferenceParameters)
    fit_parameters: FitParameters = field(default_factory=FitParameters)
    keeps_trained_rows: bool = True
    turns_retired_rows: bool = True

    def withhold_buffers(self, inputs: AlignedInputs, names: Sequence[str]) -> AlignedInputs:
        return withhold_rare_buffers(inputs, names)
