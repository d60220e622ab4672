"""Computes every version again with ``merge_round``, from the members' own copies of their updates."""

from collections import Counter

import numpy as np

import fedmerge.torch
from fedmerge import Update
from fedmerge.formats.catalog import find_rows
from fedmerge.formats.model_file import ModelArrays
from fedmerge.formats.tensor_file import compute_model_digest
from fedmerge.rounds.in_memory import merge_round
from tests.history.audit import describe_merge_result
from tests.history.checker import list_final_uploads, list_manifests
from tests.history.record import OPERATOR
from tests.scenario import task
from tests.scenario.plan import INITIAL_CLASS_COUNT


def _find_exposed_tensors(result, updates, earlier_models):
    """Return the matrices in which a published row is, bit for bit, one that only one member has trained.

    A unit without gradient gets the same momentum and weight decay in all members, which reveals nothing.
    Neither does the initial row of an added class, which every member computes from an earlier model.
    """
    known_models = list(earlier_models)
    if class_names := result.tensors.class_names:
        known_models += [model.select_classes(class_names) for model in known_models]

    def count_rows(models, name):
        return Counter(row.tobytes() for model in models for row in model.get(name, ()))

    def is_exposed(name):
        published = count_rows([result.tensors, result.refitted_classifier or {}], name).keys()
        known = count_rows(known_models, name).keys()
        uploaded = count_rows((update.tensors for update in updates), name)
        return any(uploaded[row] == 1 for row in published - known)

    return [name for name, array in result.tensors.items() if array.ndim == 2 and is_exposed(name)]


def _compute_weighted_mean(spec, updates, models):
    """Return the mean of ``updates``, weighted by sample count. Bases supply omitted tensors and rows."""

    def complete_model(update):
        base = models[update.base_version].arrange_classes(None, spec)
        tensors = {**base, **update.tensors}
        for name in update.tensors.keys() & base.class_tensor_names:
            tensors[name] = base[name].copy()
            tensors[name][find_rows(update.class_names, base.class_names)] = update.tensors[name]
        return tensors

    inputs, weights = list(map(complete_model, updates)), [update.sample_count for update in updates]
    means = {
        name: np.asarray(np.average([item[name] for item in inputs], axis=0, weights=weights), array.dtype)
        for name, array in inputs[0].items()
    }
    return ModelArrays(means).apply_catalog(spec)


class ReferenceChain:
    """Unless a digest differs, each base is an earlier result, and no tensor comes from the cluster."""

    def __init__(self, federation):
        self._federation, self._history = federation, federation.history
        self._models = {}

    def record_versions(self):
        """Record the expected manifest fields and the test accuracy of each version."""
        for number, manifest in sorted(list_manifests(self._history).items()):
            spec, expected = self._federation.operator.get_spec(manifest["spec_digest"]), {}
            if number == 0:
                model = ModelArrays.load(self._federation.initial_model_path).apply_catalog(spec)
            elif manifest["restores_version"] is not None:
                model = self._models[manifest["restores_version"]]
            else:
                model, expected = self._merge_version(spec, manifest)
            expected["model_digest"] = compute_model_digest(model)
            if expected["model_digest"] != manifest["model_digest"]:  # Later updates have the published base.
                path = self._federation.operator.download_model(number)
                model = ModelArrays.load(path)
            self._models[number] = model
            self._history.record_fact(OPERATOR, "merge_offline", expected, version=number)
            self._record_scores("evaluate_version", model, version=number)

    def _record_scores(self, operation, arrays, **arguments):
        model = task.Recognizer(self._federation.plan, INITIAL_CLASS_COUNT)
        scores = task.evaluate_model(model, fedmerge.torch.load_model(model, arrays))
        self._history.record_fact(OPERATOR, operation, scores, **arguments)

    def _merge_version(self, spec, manifest):
        digests = [*(item["digest"] for item in manifest["inputs"]), *self._list_outliers(manifest["round"])]
        updates = [Update.load(self._federation.update_directory / digest) for digest in digests]
        parent = self._models[manifest["base_version"]]
        reference_digest = manifest.get("reference_inputs_digest")
        result = merge_round(
            spec,
            dict(enumerate(updates)),
            manifest["base_version"],
            self._models,
            {},
            thread_count=1,
            reference_inputs=reference_digest and self._federation.reference_directory / reference_digest,
        ).result
        updates = [update.decode_changes(self._models[update.base_version]) for update in updates]
        exposed_names = _find_exposed_tensors(result, updates, self._models.values())
        self._history.record_fact(
            OPERATOR, "find_exposed_tensors", exposed_names, version=manifest["version"]
        )
        mean = _compute_weighted_mean(spec, updates[: len(manifest["inputs"])], self._models)
        self._record_scores("evaluate_input_mean", mean, version=manifest["version"])
        if result.refitted_classifier:
            refitted_model = result.refitted_classifier.apply_to(parent)
            self._record_scores(
                "evaluate_refitted_model",
                refitted_model,
                model_digest=manifest["base_digest"],
                version=manifest["version"],
            )
        return result.tensors, describe_merge_result(result)

    def _list_outliers(self, round_number):
        """Return the digests that the cluster rejected as outliers, which ``merge_round`` must reject too.

        An outlier depends on its peers. So none is returned if the round's uploads may have changed after
        the rejection, through a delay or the operator.
        """
        codes = {
            upload["digest"]: upload["reason"]["code"]
            for upload in list_final_uploads(self._history).values()
            if upload["round"] == round_number and upload["reason"]
        }
        states = {
            e.result["state"]
            for e in self._history.list_answers("get_status")
            if e.result["round"] == round_number
        }
        is_unchanged = "delayed" not in states and all(code.startswith("outlier_") for code in codes.values())
        return list(codes) if is_unchanged else []
