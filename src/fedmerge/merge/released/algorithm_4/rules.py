"""Selects algorithm 4's own steps and parameters."""

from dataclasses import dataclass

from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.released.algorithm_4.classifier import merge_classifier
from fedmerge.merge.rules import MergeRules

_CLASSIFIER_PARAMETERS = ClassifierParameters(merge_classifier=merge_classifier)


@dataclass(frozen=True)
class Algorithm4Rules(MergeRules):
    """Overrides each rule that a later algorithm has changed."""

    classifier_parameters: ClassifierParameters = _CLASSIFIER_PARAMETERS
