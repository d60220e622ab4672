"""Selects algorithm 4's own steps and parameters."""

import math
from collections.abc import Sequence
from dataclasses import dataclass

from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.averaging.parameters import AveragingParameters
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.independent_starts.parameters import FitParameters
from fedmerge.merge.outliers.parameters import OutlierParameters
from fedmerge.merge.reference.parameters import ReferenceParameters
from fedmerge.merge.released.algorithm_4.classifier import merge_classifier
from fedmerge.merge.released.algorithm_4.coverage import measure_coverage
from fedmerge.merge.released.algorithm_4.estimation import estimate_classes
from fedmerge.merge.rules import MergeRules

_AVERAGING_PARAMETERS = AveragingParameters(
    rescales_grouped_statistics=False,
    min_mean_step_change_count=0,
    ignores_weight_decay=False,
    dithers_exposed_rows=False,
    limits_extrapolation=False,
    scores_uploads=False,
)
_FIT_PARAMETERS = FitParameters(is_enabled=False)
_OUTLIER_PARAMETERS = OutlierParameters(discounts_missing_bases=False, withholds_statistics=False)
_CLASSIFIER_PARAMETERS = ClassifierParameters(
    merge_classifier=merge_classifier,
    estimate_first_classes=estimate_classes,
    measure_coverage=measure_coverage,
    searches_rivals=False,
    few_class_step_factor=1.0,
    max_frozen_turning_loss=1.0,
    scores_stored_rows=False,
    pools_during_reference_pass=False,
)
_REFERENCE_PARAMETERS = ReferenceParameters(
    min_distinct_sample_count=0,
    checked_sample_count=0,
    shrinks_toward_base=False,
    min_fine_tuned_cosine=math.inf,
    min_packed_cost=math.inf,
)


@dataclass(frozen=True)
class Algorithm4Rules(MergeRules):
    """Overrides each rule that a later algorithm has changed."""

    classifier_parameters: ClassifierParameters = _CLASSIFIER_PARAMETERS
    parameters: AveragingParameters = _AVERAGING_PARAMETERS
    outlier_parameters: OutlierParameters = _OUTLIER_PARAMETERS
    reference_parameters: ReferenceParameters = _REFERENCE_PARAMETERS
    fit_parameters: FitParameters = _FIT_PARAMETERS
    keeps_trained_rows: bool = False
    turns_retired_rows: bool = False

    def withhold_buffers(self, inputs: AlignedInputs, names: Sequence[str]) -> AlignedInputs:
        return inputs
