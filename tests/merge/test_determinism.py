"""One result for any thread count, argument order and CPU type."""

import hashlib
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from fedmerge import create_mlp_spec, merge_updates
from fedmerge.merge.signed_zeros import copy_zero_signs
from tests.merge.alignment_support import create_general_spec, create_model, create_update, run_alignment
from tests.merge.averaging.support import (
    create_linear_spec,
    create_members,
    create_tensor_spec,
    merge_members,
)
from tests.support.cpu_targets import run_on_other_target

SPECS = {"general": create_general_spec(), "wide": create_mlp_spec([700, 530, 6])}
CASES = [f"{spec_name}-{importance}" for spec_name in SPECS for importance in ("diagonal", "kronecker")]

# These digests pin algorithm version 1. They never change.
PERMUTATION_DIGESTS = {
    "general-diagonal": "452deb9e80841f85",
    "general-kronecker": "0b09a6bcb1557d81",
    "wide-diagonal": "90411af4df0d5a58",
    "wide-kronecker": "e19eea0377fc5549",
}


def create_case(case):
    """Independent models have many nearly optimal assignments, so one differing cost bit would show."""
    spec_name, importance = case.split("-")
    spec, generator = SPECS[spec_name], np.random.default_rng(0)
    updates = [
        create_update(spec, create_model(spec, generator), importance, sample_count, generator)
        for sample_count in (50, 7, 7, 7, 300)
    ]
    return spec, updates, create_model(spec, generator)


def compute_permutation_digest(case):
    permutations, _ = run_alignment(*create_case(case), thread_count=2, algorithm_version=1)
    return hashlib.sha256(b"".join(stack.tobytes() for stack in permutations.values())).hexdigest()[:16]


def compute_merge_summary(case, thread_count=2, step=1):
    spec, updates, base_model = create_case(case)
    result = merge_updates(spec, updates[::step], base_model=base_model, thread_count=thread_count)
    return [result.model_digest, result.objective, result.unaligned_objective, result.aligned]


@pytest.mark.parametrize("case", CASES)
def test_permutations_match_the_committed_digest(case):
    assert compute_permutation_digest(case) == PERMUTATION_DIGESTS[case]


@pytest.mark.parametrize("case", CASES)
def test_thread_count_and_argument_order_do_not_change_the_result(case):
    assert compute_merge_summary(case, thread_count=1) == compute_merge_summary(case, thread_count=7, step=-1)


def test_other_cpu_target_gives_the_same_result():
    assert run_on_other_target(compute_merge_summary, CASES) == list(map(compute_merge_summary, CASES))


def merge_signed_zero_buffer(dtype, algorithm_version):
    spec = create_linear_spec(extra_tensors=[create_tensor_spec("levels", (64, 64), "buffer", dtype)])
    members = create_members(spec, "diagonal", member_count=5)
    for member in members:
        member["weight/levels"] = np.rint(member["weight/levels"])
    return merge_members(spec, members, [100] * 5, algorithm_version=algorithm_version)


def summarize_signed_zero_buffer(dtype):
    """Return the model's digest, and how many zeros of its buffer are negative."""
    result = merge_signed_zero_buffer(dtype, 4)
    levels = result.tensors["levels"]
    return [result.model_digest, int(np.signbit(levels[levels == 0]).sum())]


def test_buffer_with_zeros_of_both_signs_has_one_digest_on_every_cpu_target():
    dtypes = ["F16", "BF16", "F32", "F64"]
    summaries = list(map(summarize_signed_zero_buffer, dtypes))
    assert run_on_other_target(summarize_signed_zero_buffer, dtypes) == summaries
    assert [count for _, count in summaries] == [0] * len(dtypes)


def summarize_released_signed_zero_buffer(dtype):
    result = merge_signed_zero_buffer(dtype, 2)
    return [result.model_digest, result.tensors["levels"].tolist()]


def test_algorithm_2_replays_a_buffer_with_zeros_of_both_signs_on_every_cpu_target():
    ((digest, levels),) = run_on_other_target(summarize_released_signed_zero_buffer, ["F16"])
    result, published = merge_signed_zero_buffer("F16", 2), np.array(levels, np.float16)
    assert copy_zero_signs(result, {"levels": published}).model_digest == digest
    flipped = copy_zero_signs(result, {"levels": -published}).tensors["levels"]
    assert flipped.tobytes() == np.where(published == 0, -published, published).tobytes()


def test_no_kernel_is_left_to_compile_after_compile_kernels():
    script = """
from fedmerge.merge.compilation import compile_kernels
from tests.merge.test_determinism import CASES, compute_merge_summary
from numba.core.dispatcher import Dispatcher
import gc

def list_signatures():
    kernels = [item for item in gc.get_objects() if isinstance(item, Dispatcher)]
    return {f"{kernel.__name__}{signature}" for kernel in kernels for signature in kernel.signatures}

compile_kernels()
before = list_signatures()
for case in CASES:
    compute_merge_summary(case)
print(*sorted(list_signatures() - before), sep="\\n", end="")
"""
    assert (
        subprocess.check_output([sys.executable, "-c", script], cwd=Path(__file__).parents[2], text=True)
        == ""
    )
