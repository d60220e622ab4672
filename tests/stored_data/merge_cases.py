"""Runs the merges of a stored archive. It needs no torch."""

import json
from pathlib import Path

from fedmerge.formats.spec import ModelSpec
from fedmerge.merge.api import OldBase, merge_updates


def summarize_merge(directory, case):
    """Merge the files that ``case`` names, and return everything that a manifest would record."""
    result = merge_updates(
        ModelSpec.load(directory / case["spec"]),
        [directory / name for name in case["updates"]],
        base_model=case["base"] and directory / case["base"],
        old_bases={0: OldBase(1, directory / case["old_base"])} if "old_base" in case else None,
        noise_variance=case.get("noise_variance", 0.0),
        algorithm_version=case["algorithm_version"],
        reference_inputs=directory / case["reference_inputs"] if "reference_inputs" in case else None,
        thread_count=2,
    )
    digests = {kind: file.digest for kind, file in result.side_outputs.items()}
    objectives = [result.objective, result.unaligned_objective]
    return result, {"model": result.model_digest, **digests, "objectives": objectives}


def summarize_cases(directory, algorithm_version):
    """Merge the cases in ``directory`` with ``algorithm_version``, and return their summaries by name."""
    cases = json.loads(Path(directory, "cases.json").read_text())
    return {
        name: summarize_merge(Path(directory), case | {"algorithm_version": algorithm_version})[1]
        for name, case in cases.items()
    }


def list_changed_cases(directory):
    """Return the names of the cases in ``directory`` that differ from their stored digests."""
    cases = json.loads(Path(directory, "cases.json").read_text())
    return [
        name for name, case in cases.items() if summarize_merge(Path(directory), case)[1] != case["expected"]
    ]
