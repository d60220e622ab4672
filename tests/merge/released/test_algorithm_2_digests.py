"""Pins algorithm 2, with which stored versions replay. A committed entry never changes.

Commit e9feae8 computed every entry. To add cases, run this module with that commit's package on the path.
"""

import hashlib
import json
from pathlib import Path

import pytest

from fedmerge import InvalidInputError
from tests.merge.released.cases import NAMED_CASES, RANDOM_CASES, merge_case
from tests.support.cpu_targets import run_on_other_target

GOLDEN_PATH = Path(__file__).with_name("algorithm_2_digests.json")
GOLDEN_SUMMARIES = json.loads(GOLDEN_PATH.read_text())


def summarize_case(case, thread_count=1):
    """Return the digests of the inputs, the model and the mean step, both objectives, and the reports."""
    try:
        result, updates = merge_case(case, 2, thread_count)
    except InvalidInputError as error:
        return error.code
    inputs_digest = hashlib.sha256("".join(update.digest for update in updates).encode()).hexdigest()
    reports = (result.input_reports[update.digest] for update in updates)
    return (
        f"inputs={inputs_digest[:6]} model={result.model_digest[:12]} "
        f"mean_step={result.mean_step and result.mean_step.digest[:12]} "
        f"objectives={result.objective!r},{result.unaligned_objective!r} "
        f"reports={','.join(report.rejection_code or f'{report.weight_factor:g}' for report in reports)}"
    )


@pytest.mark.parametrize("name", NAMED_CASES)
def test_named_case_matches_the_committed_summary(name):
    assert summarize_case(NAMED_CASES[name], thread_count=2) == GOLDEN_SUMMARIES[name]


def test_random_cases_match_the_committed_summaries():
    summaries = {name: summarize_case(case) for name, case in RANDOM_CASES.items()}
    assert summaries == {name: GOLDEN_SUMMARIES[name] for name in RANDOM_CASES}


def test_other_cpu_target_matches_the_committed_summaries():
    run_on_other_target(
        test_named_case_matches_the_committed_summary,
        ("catalog-growth", "catalog-growth-diagonal", "independent", "gain-1.0"),
    )


if __name__ == "__main__":
    cases = NAMED_CASES | RANDOM_CASES
    summaries = {name: GOLDEN_SUMMARIES.get(name) or summarize_case(case) for name, case in cases.items()}
    GOLDEN_PATH.write_text(json.dumps(summaries, indent=0) + "\n")
