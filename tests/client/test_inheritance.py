"""The training state that a member's directory inherits from those under earlier CAs."""

from fedmerge.client.inheritance import inherit_training_state


def test_round_that_spans_two_replaced_authorities_keeps_all_recorded_samples(tmp_path):
    first, second, third = (tmp_path / name for name in ("first", "second", "third"))
    (first / "samples-0").mkdir(parents=True)
    (first / "samples-0" / "first-sample").touch()
    (first / "member.json").write_text("{}")
    inherit_training_state(second, [first])
    (second / "samples-0" / "second-sample").touch()
    inherit_training_state(third, [first, second])
    assert {path.name for path in (third / "samples-0").iterdir()} == {"first-sample", "second-sample"}
