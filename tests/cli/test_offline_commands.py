"""merge, inspect and spec show, which need no cluster."""

import numpy as np
import pytest

from fedmerge import Update, merge_updates
from fedmerge.formats.digest import compute_file_digest
from fedmerge.formats.spec import FrozenGroup
from tests.support.commands import assert_command_fails, run_command, run_json_command
from tests.support.federations import SMALL_SPEC, create_random_update


@pytest.fixture(autouse=True)
def input_files(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    SMALL_SPEC.save("spec.json")
    for seed, name in enumerate("abc"):
        create_random_update(seed=seed).save(name)


def test_merge_writes_the_model_of_its_digest_in_any_argument_order():
    expected = merge_updates(SMALL_SPEC, list("abc"), realignment_count=0)
    for names in ("abc", "cab"):
        document = run_json_command(
            "merge", "--spec", "spec.json", "--output", "models/merged", "--realignment-count", 0, *names
        )
        assert document == {
            "model_digest": compute_file_digest("models/merged"),
            "objective": expected.objective,
            "unaligned_objective": expected.unaligned_objective,
            "aligned": True,
        }
        assert document["model_digest"] == expected.model_digest


def test_merge_names_the_file_that_it_leaves_out():
    arrays = create_random_update(seed=3).arrays
    Update(arrays | {"weight/layers.1.weight": 1000 * arrays["weight/layers.1.weight"]}, 100).save("exploded")
    document = run_json_command("merge", "--spec", "spec.json", "--output", "merged", *"abc", "exploded")
    (discount,) = document["discounts"]
    assert (discount["update"], discount["rejection_code"]) == ("exploded", "outlier_norm")
    assert document["model_digest"] == merge_updates(SMALL_SPEC, list("abc")).model_digest


def test_merge_does_not_overwrite_an_input():
    digest = compute_file_digest("b")
    assert_command_fails(
        "invalid_output", "--output b", "merge", "--spec", "spec.json", "--output", "b", *"abc"
    )
    assert compute_file_digest("b") == digest


def test_merge_and_inspect_name_the_bad_tensor():
    update = create_random_update()
    update.arrays["weight/layers.0.bias"][1] = np.nan
    update.save("bad")

    arguments = ("--spec", "spec.json", "bad")
    assert_command_fails(
        "non_finite_value", "bad: Tensor 'weight/layers.0.bias'", "merge", "--output=m", *arguments
    )
    assert_command_fails("non_finite_value", "weight/layers.0.bias", "inspect", *arguments)


def test_inspect_describes_a_valid_update_and_checks_its_importance_kind():
    document = run_json_command("inspect", "a", "--spec", "spec.json")
    assert (document["digest"], document["sample_count"]) == (create_random_update().digest, 100)
    assert_command_fails(
        "wrong_importance", "kronecker", "inspect", "a", "--spec=spec.json", "--importance=kronecker"
    )
    assert_command_fails("invalid_arguments", "--spec", "inspect", "a")


def test_spec_show_lists_groups_and_the_reasons_for_frozen_ones(tmp_path):
    frozen_group = FrozenGroup(name="decoder", size=7, reason="unsupported operation lstm")
    SMALL_SPEC.model_copy(update={"frozen_groups": (frozen_group,)}).save("spec.json")
    document = run_json_command("spec", "show", "spec.json")
    assert document["groups"][0] == {"name": "layers.0", "size": 12, "tensor_count": 3}
    assert "unsupported operation lstm" in run_command("spec", "show", "spec.json").stdout

    text = (tmp_path / "spec.json").read_text() + "\n\n"
    (tmp_path / "spec.json").write_bytes(text.replace("\n", "\r\n").encode("utf-8-sig"))
    assert run_json_command("spec", "show", "spec.json") == document
