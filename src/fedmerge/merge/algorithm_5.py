"""Algorithm 5. docs/internals/merge-method.md has its formulas.

1. ``alignment`` matches every input's hidden units to the base's, or to those of the other inputs.
2. ``outliers`` gives each input a weight factor.
3. ``preparation`` reads the inputs as the objective J does: rebased, scaled, and without rare changes.
4. ``objective`` defines each component's term of J, and proposes tensors: ``averaging`` for a layer, and
   ``classifier`` for a head with class statistics, after ``reference`` has measured the merged backbone.
5. ``guard`` scores the proposals as they would be published, and selects the best.

``builder`` arranges these steps as tasks, and this module adds the views through which they read.
Algorithm 4 has the same graph, with other ``MergeRules``.
"""

from dataclasses import replace

from fedmerge.merge.averaging.class_statistics import has_fitted_classifier
from fedmerge.merge.builder import build_guarded_graph
from fedmerge.merge.catalog import apply_catalog
from fedmerge.merge.classifier.retired_direction import build_direction_tasks
from fedmerge.merge.graph import MergePlan, TaskGraph
from fedmerge.merge.mean_step import adapt_to_drift_correction
from fedmerge.merge.omission import resolve_omissions
from fedmerge.merge.relays import relay_class_vectors, relay_weight_prefixes
from fedmerge.merge.retirement import restore_retired_rows, retire_output_rows
from fedmerge.merge.rules import MergeRules


def build_graph(plan: MergePlan, rules: MergeRules) -> TaskGraph:
    """Each view reads through the later ones, so prefixes are relayed in the catalog's order."""
    if not rules.classifier_parameters.scores_stored_rows:
        plan = replace(plan, stored_spec=None)
    if plan.has_base:
        rules = replace(rules, parameters=adapt_to_drift_correction(plan, rules.parameters))
    else:
        rules = replace(rules, parameters=rules.parameters.adapt_to_missing_base())
    graph = relay_weight_prefixes(plan, build_guarded_graph(plan, rules))
    graph = restore_retired_rows(plan, graph, rules.keeps_trained_rows)
    # A fitted classifier also covers the classes that no input holds.
    graph = apply_catalog(plan, graph, fill_absent_rows=not has_fitted_classifier(plan))
    graph = retire_output_rows(plan.spec, graph, build_direction_tasks(plan, graph, rules))
    return resolve_omissions(plan, relay_class_vectors(plan, graph))
