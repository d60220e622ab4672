"""A local merge refuses inputs that would silently give a wrong model."""

import os
import shutil

import numpy as np
import pytest
import safetensors.numpy

from fedmerge import FedmergeError, Update, merge_updates
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.settings import MergeSettings
from fedmerge.formats.tensor_file import write_model_file
from tests.support.commands import assert_command_fails, run_json_command
from tests.support.federations import SMALL_SPEC, create_random_update

MERGE_COMMAND = ("merge", "--spec", "spec.json", "--output", "merged")


@pytest.fixture(autouse=True)
def input_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    SMALL_SPEC.save("spec.json")
    for seed, name in enumerate("abcd"):
        create_random_update(seed=seed).save(name)
    write_model_file("base", create_random_update(seed=8).tensors)
    write_model_file("other_base", create_random_update(seed=9).tensors)


def save_updates(names, base_version, base_path=None):
    for name in names:
        Update(
            Update.load(name).arrays, 100, base_version, base_path and compute_file_digest(base_path)
        ).save(name)


def merge_with_action(updates, action, **options):
    """Call ``action`` once, after the first task."""

    def on_progress(done_count, _):
        if done_count == 1:
            action()

    return merge_updates(SMALL_SPEC, updates, thread_count=1, on_progress=on_progress, **options)


def overwrite_last_value(path, value=0.25):
    with open(path, "r+b") as file:
        file.seek(-4, os.SEEK_END)
        file.write(np.float32(value).tobytes())


def assert_input_changed(name, updates, action, **options):
    with pytest.raises(FedmergeError, match=f"^{name} changed") as error:
        merge_with_action(updates, action, **options)
    assert error.value.code == "input_changed"


@pytest.mark.parametrize(
    "action",
    [
        lambda: shutil.copyfile("d", "b"),
        lambda: overwrite_last_value("b", np.nan),
        lambda: os.truncate("b", 0),
    ],
    ids=["copy", "write", "truncate"],
)
def test_an_update_file_that_changes_during_the_merge_is_named(action):
    assert_input_changed("b", list("abc"), action)


def test_a_base_file_that_changes_during_the_merge_is_named():
    assert_input_changed("base_model", list("abc"), lambda: overwrite_last_value("base"), base_model="base")


def test_a_loaded_update_whose_file_changes_is_named():
    assert_input_changed(
        r"updates\[1\]", [Update.load(name) for name in "abc"], lambda: overwrite_last_value("b")
    )


def test_arrays_that_change_during_the_merge_are_named():
    base_model = create_random_update(seed=8).tensors
    assert_input_changed(
        "base_model", list("abc"), lambda: base_model["layers.0.bias"].fill(1), base_model=base_model
    )


def test_an_atomic_replacement_during_the_merge_does_not_affect_it():
    expected_digest = merge_updates(SMALL_SPEC, list("abc")).model_digest
    result = merge_with_action(list("abc"), lambda: create_random_update(seed=5).save("b"))
    assert result.model_digest == expected_digest


@pytest.mark.parametrize("duplicate", [shutil.copyfile, os.link, os.symlink])
def test_an_update_that_is_listed_twice_is_refused(duplicate):
    duplicate("a", "e")
    assert_command_fails("duplicate_update", "a and e", *MERGE_COMMAND, *"abe")
    assert_command_fails("duplicate_update", "b and b", *MERGE_COMMAND, *"abb")


def test_a_replay_accepts_equal_updates_of_two_members_but_not_one_file_twice():
    shutil.copyfile("a", "e")
    settings = MergeSettings(importance="diagonal")
    merged = merge_updates(SMALL_SPEC, list("ae"), settings=settings).tensors
    np.testing.assert_equal(merged, Update.load("a").tensors)
    with pytest.raises(FedmergeError, match="same update"):
        merge_updates(SMALL_SPEC, list("aa"), settings=settings)


@pytest.mark.parametrize(("base_version", "base_path"), [(3, None), (3, "base"), (0, "base")])
def test_a_declared_base_must_be_given(base_version, base_path):
    save_updates("abc", base_version, base_path)
    assert_command_fails("missing_base_model", f"version {base_version}", *MERGE_COMMAND, *"abc")
    run_json_command(*MERGE_COMMAND, "--base-model", "base", *"abc")


def test_another_model_than_the_declared_base_is_refused():
    safetensors.numpy.save_file(create_random_update(seed=8).tensors, "base", {"format": "pt"})
    save_updates("abc", 0, "base")
    run_json_command(*MERGE_COMMAND, "--base-model", "base", *"abc")
    assert_command_fails(
        "wrong_base_model", compute_file_digest("base"), *MERGE_COMMAND, "--base-model", "other_base", *"abc"
    )


def test_the_settings_of_a_manifest_do_not_permit_another_base():
    save_updates("abc", 3, "base")
    settings = MergeSettings(importance="diagonal")
    with pytest.raises(FedmergeError, match="another model"):
        merge_updates(SMALL_SPEC, list("abc"), base_model="other_base", settings=settings)


def test_updates_from_two_versions_need_both_models():
    save_updates("ab", 3, "base")
    save_updates("c", 2, "other_base")
    arguments = (*MERGE_COMMAND, "--base-model", "base", *"abc")
    assert_command_fails("missing_base_model", "c was trained from version 2", *arguments)
    assert_command_fails("wrong_base_model", "old_bases[2]", *arguments, "--old-base", "2:1:base")
    assert_command_fails("invalid_arguments", "VERSION:AGE:FILE", *arguments, "--old-base", "other_base")
    run_json_command(*arguments, "--old-base", "2:1:other_base")
