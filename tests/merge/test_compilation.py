"""The processes that fill an empty kernel cache in parallel."""

import subprocess
import sys

import numba
import psutil
import pytest

from fedmerge.merge import compilation


@pytest.mark.parametrize("job_name", compilation._HELPER_JOBS)
def test_helper_job_succeeds(job_name):
    """Its failure would go unnoticed, because the caller then compiles the kernels itself."""
    command = [sys.executable, "-m", compilation.__name__, job_name, "F32"]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as process:
        assert process.wait() == 0


def test_helpers_start_at_a_cache_miss_and_end_with_the_call(monkeypatch):
    compilation.compile_kernels()
    earlier_children, helpers = set(psutil.Process().children()), []

    def list_helpers():
        return set(psutil.Process().children()) - earlier_children

    def compile_new_function(dtype):
        helpers.append(list_helpers())
        numba.njit(lambda: 0)()
        helpers.append(list_helpers())

    monkeypatch.setattr(compilation, "get_core_count", lambda: 3)
    monkeypatch.setattr(compilation, "get_memory_limit", lambda: 2**40)
    monkeypatch.setattr(compilation, "_compile_matrix_copies", compile_new_function)
    compilation.compile_kernels()
    assert [len(processes) for processes in (*helpers, list_helpers())] == [0, 2, 0]
