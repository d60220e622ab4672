"""The files of an export change together, wherever its process is killed."""

import errno
import functools
import os
import shutil
from pathlib import Path

import pytest

from fedmerge.client.model_export import commit_export, stage_export
from fedmerge.formats.model_export import ModelExport

FILE_NAMES = {
    1: ["model.safetensors", "config.json", "old.txt"],
    2: ["model.safetensors", "config.json", "new.txt"],
    3: ["model.safetensors", "config.json", "old.txt"],
    4: ["model.safetensors", "config.json", "old.txt"],
}


def write_export(directory, version):
    export = ModelExport(
        federation="alliance",
        version=version,
        refitted_by=None,
        status="approved",
        manifest_digest="0" * 64,
        class_names=None,
        retired_class_names=(),
        training_config_revision=0,
        training_config={},
        unknown_threshold=None,
    )
    with stage_export(directory) as staging_directory:
        for name in FILE_NAMES[version]:
            has_first_weights = (name, version) == ("model.safetensors", 4)
            (staging_directory / name).write_text(f"{name} of version {1 if has_first_weights else version}")
        commit_export(staging_directory, directory, export)


def read_complete_version(directory):
    (export := ModelExport.load(directory)).check_files(directory)
    readable_names = {path.name for path in directory.iterdir() if path.is_file()}
    assert readable_names == {*FILE_NAMES[export.version], "fedmerge.json", "notes.txt"}
    return export.version


def assert_only_regular_files(directory):
    assert all(path.is_file() and not path.is_symlink() for path in directory.iterdir())


@pytest.fixture
def directory(tmp_path):
    write_export(tmp_path, 1)
    (tmp_path / "notes.txt").write_text("The member's own file")
    return tmp_path


def collect_snapshots(directory, version, tmp_path_factory, monkeypatch):
    """Export ``version``, and return a copy of ``directory`` from before each rename and each rmdir."""
    snapshots = []

    def copy_directory_and_call(function, *arguments, **options):
        """The copy has what a kill at this point would leave."""
        snapshots.append(tmp_path_factory.mktemp("snapshot"))
        shutil.copytree(directory, snapshots[-1], symlinks=True, dirs_exist_ok=True)
        return function(*arguments, **options)

    with monkeypatch.context() as patch:
        for name in ("replace", "rmdir"):
            patch.setattr(os, name, functools.partial(copy_directory_and_call, getattr(os, name)))
        write_export(directory, version)
    return snapshots


def test_kill_before_any_file_operation_leaves_a_complete_export(directory, tmp_path_factory, monkeypatch):
    snapshots, versions = collect_snapshots(directory, 2, tmp_path_factory, monkeypatch), []
    assert_only_regular_files(directory)
    for snapshot in snapshots:
        versions.append(read_complete_version(snapshot))
        write_export(snapshot, 1)
        assert read_complete_version(snapshot) == 1
        assert_only_regular_files(snapshot)
    assert (versions[0], versions[-1], sorted(versions)) == (1, 2, versions)


@pytest.mark.parametrize("function_name", ["link", "symlink"])
def test_file_system_without_links_gets_the_export(directory, monkeypatch, function_name):
    def refuse_link(*_, **__):
        raise OSError(errno.EPERM, "Operation not permitted")

    monkeypatch.setattr(os, function_name, refuse_link)
    write_export(directory, 2)
    assert read_complete_version(directory) == 2
    assert_only_regular_files(directory)


def test_copy_that_follows_links_gets_a_killed_export(directory, tmp_path_factory, monkeypatch):
    for snapshot in collect_snapshots(directory, 3, tmp_path_factory, monkeypatch):
        copy_path = shutil.copytree(snapshot, tmp_path_factory.mktemp("copy"), dirs_exist_ok=True)
        assert read_complete_version(copy_path) in (1, 3)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The links point into a hidden directory.")
def test_visible_entries_of_a_killed_export_are_complete(directory, tmp_path_factory, monkeypatch):
    for snapshot in collect_snapshots(directory, 3, tmp_path_factory, monkeypatch):
        copy_path = tmp_path_factory.mktemp("copy") / "export"
        shutil.copytree(snapshot, copy_path, symlinks=True, ignore=shutil.ignore_patterns(".*"))
        assert (copy_path / "model.safetensors").exists()


@pytest.mark.parametrize("version", [1, 4], ids=["same_files", "same_weights"])
def test_unchanged_file_never_becomes_a_link(directory, tmp_path_factory, monkeypatch, version):
    for snapshot in collect_snapshots(directory, version, tmp_path_factory, monkeypatch):
        assert not (snapshot / "model.safetensors").is_symlink()
        assert read_complete_version(snapshot) in (1, version)


def collect_link_targets(directory, monkeypatch):
    """Export version 3. Return whether the target of each replaced link existed right after the rename."""
    replace_path, target_states = os.replace, {}

    def replace_and_resolve(source, destination):
        """A concurrent ``open`` has read the link before the rename, and resolves its target afterwards."""
        is_published_link = destination.parent == directory and destination.is_symlink()
        target_path = directory / os.readlink(destination) if is_published_link else None
        replace_path(source, destination)
        if target_path is not None:
            target_states[target_path] = target_path.exists()

    monkeypatch.setattr(os, "replace", lambda *paths: replace_and_resolve(*map(Path, paths)))
    write_export(directory, 3)
    return target_states


def test_target_of_a_link_outlasts_the_replacement_of_the_link(directory, monkeypatch):
    assert list(collect_link_targets(directory, monkeypatch).values()) == [True] * 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The export deletes the links' targets.")
def test_open_that_is_preempted_until_the_export_ends_resolves_its_link(directory, monkeypatch):
    assert all(path.exists() for path in collect_link_targets(directory, monkeypatch))


def test_export_replaces_a_copy_of_a_killed_export(directory, tmp_path_factory, monkeypatch):
    for snapshot in collect_snapshots(directory, 3, tmp_path_factory, monkeypatch):
        copied_directory = tmp_path_factory.mktemp("copy")
        shutil.copytree(snapshot, copied_directory, dirs_exist_ok=True)
        write_export(copied_directory, 4)
        assert read_complete_version(copied_directory) == 4
        assert_only_regular_files(copied_directory)
