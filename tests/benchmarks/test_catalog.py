"""A small run of the catalog benchmark: real training, the real client and a running cluster."""

from benchmarks.catalog import Task, run_federation

TASK = Task(class_count=16, added_class_count=8, member_count=4, hidden_width=64, epoch_count=12, noise=0.4)


def test_label_orders_agree_and_added_classes_are_learned_in_one_round(shared_cluster, tmp_path):
    expected = run_federation(shared_cluster, tmp_path / "catalog-one-order", TASK, "one")
    before, after, added = run_federation(shared_cluster, tmp_path / "catalog-mixed-orders", TASK, "mixed")
    assert before > 95 and before >= expected[0] - 1
    assert after >= before - 1
    assert added > 90
