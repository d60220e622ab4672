"""The classes of an absent member survive through the base model, so they need none of its updates."""

import torch

import fedmerge.torch
from tests.end_to_end.test_absent_members import list_replicas
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until
from tests.torch.test_member import CENTERS, CLASS_NAMES, create_batches, create_model, train_model

STOCKED_CLASSES = [(0, 1, 2), (0, 1, 2), (0, 1, 2), (0, 1, 2, 3)]


def test_exclusive_class_survives_a_prune_a_withdrawal_and_two_absences(
    shared_cluster, create_federation, tmp_path
):
    torch.manual_seed(0)
    model = create_model()
    fedmerge.torch.save_model(model, tmp_path / "initial")
    spec = fedmerge.torch.derive_spec(model, CENTERS, class_names=CLASS_NAMES)
    options = {"initial_model": tmp_path / "initial", "max_rounds_per_week": 100, "quorum": 3}
    federation = create_federation(4, spec=spec, importance="kronecker", **options)
    operator, receipts = federation.operator, []

    def run_round(member_count):
        for index, path in enumerate(list(federation.config_paths.values())[:member_count]):
            classes = STOCKED_CLASSES[index]
            own_model, batches = create_model(len(classes)), create_batches(index, classes)
            member = fedmerge.torch.Member(path, own_model, batches, class_names=CLASS_NAMES[: len(classes)])
            member.start_round()
            train_model(member, own_model, batches * 2)
            receipts.append(member.finish_round())
        if member_count < len(STOCKED_CLASSES):
            operator.change_round(deadline_seconds=0.001, round_number=receipts[-1].round)
        return member.client.wait_for_version(receipts[-1], DEFAULT_TIMEOUT_SECONDS)

    def measure_exclusive_accuracy(version):
        fedmerge.torch.load_model(model, operator.download_model(version))
        inputs = torch.cat([batch for batch, _ in create_batches(9, [3], sample_count=400)])
        return (model(inputs).argmax(dim=1) == 3).float().mean().item()

    def report_scores(version, score):
        for client in federation.clients.values():
            client.report_evaluation(version, score, sample_count=1000)

    run_round(4)
    report_scores(approved := run_round(4), 0.8)
    withdrawn = run_round(4)
    operator.prune_inputs(approved.number)
    wait_until(lambda: not list_replicas(shared_cluster, receipts[7].upload_id), "the input to be deleted")
    report_scores(withdrawn, 0.1)
    assert operator.get_version().manifest.restores_version == approved.number

    accuracies = [measure_exclusive_accuracy(version) for version in (approved, run_round(3), run_round(3))]
    assert min(accuracies) > 0.85
