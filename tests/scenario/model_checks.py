"""The checks of what published and deployed models predict on test samples."""

from statistics import fmean

from tests.history.checker import list_inputs, list_manifests
from tests.scenario.queries import find_source_manifest, list_created_updates, list_merges

_MIN_DEPLOYED_ACCURACY = 0.5
_MIN_FIRST_MERGE_ACCURACY = 0.2  # Three times that of the initial model, which is random.
_MIN_SECOND_MERGE_ACCURACY_GAIN = 0.1
_MAX_APPROVED_ACCURACY_LOSS = 0.2
_MAX_MERGE_ACCURACY_LOSS = 0.2


def _list_scores(history, operation="evaluate_version"):
    return {event.arguments["version"]: event.result for event in history.list_answers(operation)}


def _compute_accuracy(scores, class_names):
    return fmean(scores["accuracies"][name] for name in class_names)


def _list_permanent_classes(history):
    """Return the classes of the initial catalog that are never retired."""
    retirements = history.list_answers("operator.retire_classes")
    return set(_list_scores(history)[0]["accuracies"]).difference(
        *(e.arguments["class_names"] for e in retirements)
    )


def check_catalog(history):
    """Classes keep their rows, and a class is published from the round that ``add_classes`` named."""
    rows = {
        e.arguments["version"]: list(e.result["accuracies"]) for e in history.list_answers("evaluate_version")
    }
    previous_names = rows[0]
    for number, manifest in list_merges(history).items():
        if rows[number][: len(previous_names)] != previous_names:
            yield f"Version {number} moves or removes a row of the classifier"
        previous_names = rows[number]
        for event in history.list_answers("operator.add_classes"):
            missing_names = set(event.arguments["class_names"]) - set(rows[number])
            if missing_names and manifest["round"] >= event.result["first_round"]:
                yield f"Version {number} lacks the classes {missing_names}"


def check_retirement(history):
    """No model that a merge has produced since a retirement predicts the class, however it is loaded."""
    manifests = list_manifests(history)
    changes = history.list_answers("operator.retire_classes", "operator.add_classes")
    for event in history.list_answers("evaluate_version", "evaluate_refitted_model", "load_version"):
        number = (event.arguments | event.result)["version"]
        round_number, retired_names = find_source_manifest(manifests, number)["round"], set()
        for change in changes:
            names = set(change.arguments["class_names"])
            if change.operation == "operator.retire_classes":
                retired_names |= names if change.result["first_round"] <= round_number else set()
            # A round that is sealed again after a rejection gets the current catalog.
            elif change.arguments["rounds"][0] <= round_number or (
                event.operation == "load_version" and change.start < event.end
            ):
                retired_names -= names
        if predicted_names := retired_names.intersection(event.result["predicted_classes"]):
            yield f"{event.operation} of version {number} predicts the retired classes {predicted_names}"


def _compute_minimum_accuracy(history, number, class_names):
    """Return the accuracy on ``class_names`` that a deployment of version ``number`` must reach.

    Adapters on a random backbone can need three rounds to reach ``_MIN_DEPLOYED_ACCURACY``. If the weighted
    mean of a second merge's inputs improves on the base and a later merge reaches that minimum, the second
    needs only that mean's accuracy and a gain of ``_MIN_SECOND_MERGE_ACCURACY_GAIN`` over the base.
    """
    manifests = list_manifests(history)
    manifest, initial_digest = find_source_manifest(manifests, number), manifests[0]["model_digest"]
    if manifest["base_digest"] == initial_digest:
        return _MIN_FIRST_MERGE_ACCURACY
    if history.settings["tuning_method"] != "adapters":
        return _MIN_DEPLOYED_ACCURACY
    base_version, scores = manifest["base_version"], _list_scores(history)
    if base_version is None or find_source_manifest(manifests, base_version)["base_digest"] != initial_digest:
        return _MIN_DEPLOYED_ACCURACY
    if (mean_scores := _list_scores(history, "evaluate_input_mean").get(manifest["version"])) is None:
        return _MIN_DEPLOYED_ACCURACY
    mean_accuracy = _compute_accuracy(mean_scores, class_names)
    base_accuracy = _compute_accuracy(scores[base_version], class_names)
    is_learning_slowly = (
        max(base_accuracy, _MIN_FIRST_MERGE_ACCURACY) < mean_accuracy < _MIN_DEPLOYED_ACCURACY
    )
    has_accurate_later_merge = any(
        _compute_accuracy(scores[later_number], class_names) >= _MIN_DEPLOYED_ACCURACY
        for later_number in list_merges(history).keys() & scores.keys()
        if later_number > manifest["version"]
    )
    if not (is_learning_slowly and has_accurate_later_merge):
        return _MIN_DEPLOYED_ACCURACY
    return min(max(mean_accuracy, base_accuracy + _MIN_SECOND_MERGE_ACCURACY_GAIN), _MIN_DEPLOYED_ACCURACY)


def check_deployment(history):
    """``load_version`` loads a published model that is trained, and about as good as any approved one."""
    scores, class_names, manifests = (
        _list_scores(history),
        _list_permanent_classes(history),
        list_manifests(history),
    )
    refits = history.list_answers("evaluate_refitted_model")
    for event in history.list_answers("load_version"):
        loaded, number = event.result, event.result["version"]
        own_classes = class_names.intersection(event.arguments["own_classes"])
        accuracy = _compute_accuracy(loaded, own_classes)
        minimum = _compute_minimum_accuracy(history, number, own_classes)
        if loaded["status"] == "withdrawn" or accuracy < minimum:
            yield f"load_version gave the {loaded['status']} version {number}, accuracy {accuracy:.2f}"
        if event.arguments["personalize"]:
            continue
        candidates = [scores[number]]
        if loaded["is_refitted"]:
            candidates = [
                e.result for e in refits if e.arguments["model_digest"] == manifests[number]["model_digest"]
            ]
        if loaded["weight_digest"] not in [item["weight_digest"] for item in candidates]:
            yield f"load_version did not load the weights of version {number}"
        lists = [e.result["versions"] for e in history.list_answers("list_versions") if e.end < event.start]
        for approved in (item["version"] for item in lists[-1] if item["status"] == "approved"):
            loss = _compute_accuracy(scores[approved], class_names) - _compute_accuracy(loaded, class_names)
            if loss > _MAX_APPROVED_ACCURACY_LOSS:
                yield f"load_version loaded version {number}, which is {loss:.2f} below version {approved}"


def check_merge_accuracy(history):
    """A merge of inputs without accidents is not far below both their weighted mean and its base."""
    scores, mean_scores = _list_scores(history), _list_scores(history, "evaluate_input_mean")
    class_names, updates = _list_permanent_classes(history), list_created_updates(history)
    for number, manifest in list_merges(history).items():
        if not any(updates[digest]["accident"] for _, digest in list_inputs(manifest)):
            accuracy, *references = (
                _compute_accuracy(item, class_names)
                for item in (scores[number], mean_scores[number], scores[manifest["base_version"]])
            )
            if accuracy < min(references) - _MAX_MERGE_ACCURACY_LOSS:
                yield f"Version {number} has the accuracy {accuracy:.2f}; expected {min(references):.2f}"


def check_withdrawals(history):
    """Reports withdraw only a version that is worse than its reference, on all classes or the old ones."""
    scores, permanent_classes = _list_scores(history), _list_permanent_classes(history)
    for version in history.list_answers("list_versions")[-1].result["versions"]:
        review = version["review"] or {}
        if review.get("verdict") == "withdrawn" and version["input_count"]:
            number, reference = version["version"], review["reference_version"]
            if all(
                _compute_accuracy(scores[number], names) >= _compute_accuracy(scores[reference], names)
                for names in (permanent_classes, scores[reference]["accuracies"])
            ):
                yield f"Version {number} was withdrawn, although it is no worse than version {reference}"
