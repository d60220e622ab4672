"""A component's term of the objective J in one unit order, and the tensors that the merge proposes for it.

A term is built from the inputs alone. The guard and the auditor score all tensors with the same ``evaluate``.
"""

from functools import cached_property

import numpy as np

from fedmerge.formats.dtypes import NUMPY_DTYPES, Array
from fedmerge.merge.averaging.component_term import AveragedComponent
from fedmerge.merge.averaging.components import Component
from fedmerge.merge.averaging.inputs import AlignedInputs
from fedmerge.merge.classifier.component import create_classifier_term
from fedmerge.merge.classifier.estimated_error import ScoredClassifier
from fedmerge.merge.classifier.heads import round_as_stored
from fedmerge.merge.classifier.parameters import ClassifierParameters
from fedmerge.merge.graph import Arrays
from fedmerge.merge.term import Term

RELATIVE_KEY = "is_relative"
"""It marks a term without a unit. J multiplies that by 1 plus the plain mean's other terms."""


class ComponentObjective:
    """``side_tensors`` are the classifier's results for the side outputs, which are outside J."""

    def __init__(self, inputs: AlignedInputs, component: Component, parameters: ClassifierParameters) -> None:
        self._inputs, self._names = inputs, component.tensor_names
        self._term: Term
        if inputs.part_keys:  # Only a classifier with class statistics has parts.
            self._term, self.side_tensors = create_classifier_term(inputs, component, parameters)
        else:
            self._term, self.side_tensors = AveragedComponent(inputs, component), {}

    @cached_property
    def solution(self) -> Arrays:
        return self._convert_dtypes(self._term.compute_solution())

    def compute_mean(self) -> Arrays:
        return self._convert_dtypes(self._term.compute_mean())

    def describe_term(self) -> Arrays:
        """Return the ``spread``, and ``RELATIVE_KEY`` if it applies; nothing in algorithm 4."""
        if not self._inputs.parameters.scores_uploads:
            return {}
        spread = {"spread": np.array(self._term.compute_spread() + self._inputs.withheld_mismatch)}
        return spread | ({RELATIVE_KEY: np.array(True)} if isinstance(self._term, ScoredClassifier) else {})

    def evaluate_proposal(self, tensors: Arrays) -> float:
        """Return the term for ``tensors`` as they would be published. A frozen head keeps the base's bits."""
        is_frozen = self._inputs.has_frozen_weight
        return self.evaluate(tensors if is_frozen else round_as_stored(self._inputs.plan, tensors))

    def evaluate(self, tensors: Arrays) -> float:
        """Return the term for any ``tensors`` of the spec's shapes."""
        tensors = dict(tensors)
        for name in set(self._names).intersection(self._inputs.plan.spec.class_tensor_names):
            if (rows := self._unscored_classes).size:
                source = self.compute_mean() if self._inputs.parameters.scores_uploads else self.solution
                tensors[name] = tensors[name].copy()
                tensors[name][rows] = source[name][rows]
        return self._term.evaluate(tensors) + self._inputs.withheld_mismatch

    @cached_property
    def _unscored_classes(self) -> Array:
        """The catalog determines the rows of retired classes and, without a base, of classes in no input."""
        inputs, spec = self._inputs, self._inputs.plan.spec
        is_unscored = np.full(spec.class_count, not inputs.plan.has_base)
        for index in () if inputs.plan.has_base else inputs.indices:
            weights = inputs.read_row_weights(index, spec.class_tensor_names[0], slice(None))
            is_unscored &= weights is not None and weights.ravel() < 1
        is_unscored[list(spec.retired_rows)] = True
        return np.flatnonzero(is_unscored)

    def _convert_dtypes(self, tensors: Arrays) -> Arrays:
        """A tensor that is equal in all inputs is copied from a view, which may widen it to float32."""
        dtypes = {name: NUMPY_DTYPES[self._inputs.get_tensor_spec(name).dtype] for name in self._names}
        return {name: tensors[name].astype(dtype, copy=False) for name, dtype in dtypes.items()}
