"""Selects, from a run's stored metrics, those of the model that members deploy after each exchange."""

from operator import itemgetter

from fedmerge.rounds.review.score_comparison import Comparison, can_replace, is_refit_preferred


def select_peer_models(rounds):
    """Return the more accurate of version t and the refitted version t - 1, which favors the peer.

    If the last choice is a refitted version, the next exchange's needs no further training, and is appended.
    """
    refitted = [rounds[0].get("initial_exact", rounds[0])] + [
        metrics.get("exact", metrics) for metrics in rounds
    ]
    deployed = [max(pair, key=itemgetter("accuracy")) for pair in zip(rounds, refitted, strict=False)]
    return deployed if deployed[-1] is rounds[-1] else [*deployed, refitted[-1]]


def select_pooled_model(rounds):
    """Return the pooled model with the more accurate of its trained and its refitted classifier."""
    return [max(metrics, metrics.get("exact", metrics), key=itemgetter("accuracy")) for metrics in rounds]


def list_comparisons(model, reference):
    return list(map(Comparison, model["stocked_accuracies"], reference["stocked_accuracies"]))


def select_fedmerge_models(rounds):
    """Apply the cluster's rule to each member's balanced accuracy on the classes that it stocks."""
    deployed = []
    for candidate in rounds:
        if "refitted" in candidate and is_refit_preferred(list_comparisons(candidate["refitted"], candidate)):
            candidate = candidate["refitted"]
        if deployed and not (
            candidate["accuracy"] and can_replace(list_comparisons(candidate, deployed[-1]))
        ):
            candidate = deployed[-1]
        deployed.append(candidate)
    return deployed
