"""Pins algorithm 5. ``python -m tests.merge.test_algorithm_5_digests`` rewrites all of its golden files.

They must not change after its release. tests/stored_data/test_stored_merges.py pins it on trained networks.
"""

import hashlib
import json
import tempfile
from dataclasses import asdict
from pathlib import Path

import pytest

from fedmerge.merge.algorithms import ALGORITHMS
from tests.merge.algorithm_5_cases import CASE_NAMES, CASES, merge_case
from tests.stored_data.merge_cases import summarize_cases
from tests.stored_data.test_stored_merges import ALGORITHM_5_DIGESTS_PATH, extract_cases
from tests.support.cpu_targets import run_on_other_target

GOLDEN_PATH = Path(__file__).with_name("algorithm_5_digests.json")
PARAMETERS_PATH = Path(__file__).with_name("algorithm_5_parameters.json")


def summarize_case(name, thread_count=1):
    """Return the digests of the files, the manifest's fields, and a digest of the inputs' reports."""
    result = merge_case(name, thread_count)
    digests = {kind: file.digest[:12] for kind, file in result.side_outputs.items()}
    reports = [
        (digest, report.weight_factor, report.rejection_code, report.withheld_names)
        for digest, report in sorted(result.input_reports.items())
    ]
    report_digest = hashlib.sha256(json.dumps(reports).encode()).hexdigest()[:12]
    fields = {key: value for key, value in result.manifest_fields.items() if value}
    return {"model": result.model_digest[:12], **digests, "input_reports": report_digest, **fields}


def describe_parameters():
    """Return the value of each parameter that is no function, by its path in the algorithm's rules."""
    parameters = {}
    for group, values in asdict(ALGORITHMS[5].rules).items():
        is_group = isinstance(values, dict)
        parameters |= {f"{group}.{k}": v for k, v in values.items()} if is_group else {group: values}
    return {path: repr(value) for path, value in parameters.items() if not callable(value)}


@pytest.mark.parametrize("name", CASE_NAMES)
def test_case_matches_the_committed_summary(name):
    assert summarize_case(name, thread_count=2) == json.loads(GOLDEN_PATH.read_text())[name]


@pytest.mark.timeout(1800)  # With an empty cache, it compiles nearly every kernel.
def test_other_cpu_target_matches_the_committed_summaries():
    run_on_other_target(test_case_matches_the_committed_summary, [*CASES, "late-permuted", "quantized-late"])


def test_parameters_have_their_committed_values():
    """No small case depends on the limits of size and cost. A later algorithm may add parameters."""
    expected, parameters = json.loads(PARAMETERS_PATH.read_text()), describe_parameters()
    assert {path: parameters[path] for path in expected} == expected


def write_golden_file(path, entries):
    lines = (f"{json.dumps(name)}: {json.dumps(entry)}" for name, entry in entries.items())
    path.write_text("{\n" + ",\n".join(lines) + "\n}\n")


if __name__ == "__main__":
    write_golden_file(GOLDEN_PATH, {name: summarize_case(name) for name in CASE_NAMES})
    write_golden_file(PARAMETERS_PATH, describe_parameters())
    with tempfile.TemporaryDirectory() as directory:
        extract_cases(4, Path(directory))
        write_golden_file(ALGORITHM_5_DIGESTS_PATH, summarize_cases(directory, 5))
