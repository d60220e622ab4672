"""A view lists the reads of a conditional task only if an executor asks for them."""

import pytest

from fedmerge.merge.graph import Task, TaskGraph, TensorReference
from fedmerge.merge.reads import ReadBlocks, reads_only_keys
from fedmerge.merge.views import apply_view

READS = ReadBlocks.from_product(range(50), ["a", "b"])


def translate_task(condition_key, list_sources):
    task = Task("task", dict, READS, condition_key=condition_key)
    return apply_view(TaskGraph({"task": task}, "task", {}), [task], id, list_sources).tasks["task"]


def test_reads_of_a_conditional_task_are_translated_on_first_use():
    translated = []

    def list_sources(read):
        translated.append(read)
        return [read, TensorReference(-1, "base")]

    reads = translate_task("condition", list_sources).reads
    assert reads and not reads_only_keys(reads, {"b", "base"})
    assert len(translated) == 1
    assert list(reads) == list(translate_task(None, list_sources).reads)
    assert reads_only_keys(reads, {"a", "b", "base"}) and not reads_only_keys(reads, {"a", "base"})


@pytest.mark.parametrize("kept_keys", ["", "b"])
def test_task_has_reads_only_if_its_view_needs_a_tensor(kept_keys):
    reads = translate_task("condition", lambda read: [read] * (read.key in kept_keys)).reads
    assert (bool(reads), len(reads)) == (bool(kept_keys), 50 * len(kept_keys))
