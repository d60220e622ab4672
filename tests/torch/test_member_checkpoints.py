"""A round that continues in a new process, from an ordinary checkpoint of the model and the optimizer."""

import json
import os
import shutil

import pytest
import torch

import fedmerge
from fedmerge.member.state import MemberState
from tests.support.commands import run_json_command
from tests.support.federations import start_federation
from tests.torch.stream_training import (
    CENTERS,
    CLASS_NAMES,
    CatalogFederation,
    Stream,
    TrainingProcess,
    create_model,
    create_unsent_update,
    train_batches,
)

SORTED_STREAM = Stream([[0]] * 9 + [[1]] * 9 + [[2]] * 4 + [[3]] * 2)
BATCHES = list(Stream([[0, 0, 1, 2, 3]] * 4))


@pytest.fixture
def federation(create_federation, tmp_path):
    return CatalogFederation(create_federation, tmp_path)


def copy_client(path, directory):
    shutil.copytree(path.parent / ".fedmerge", directory)
    return fedmerge.Client(path, state_directory=directory)


def assert_checkpoint_is_refused(text, function, *arguments):
    with pytest.raises(fedmerge.InvalidInputError, match=text) as error:
        function(*arguments)
    assert error.value.code == "invalid_checkpoint"


@pytest.mark.parametrize("loader", [BATCHES * 6, SORTED_STREAM], ids=["list", "sorted_stream"])
def test_restarts_give_the_uninterrupted_update_and_correction(federation, loader, tmp_path):
    federation.run_round()
    batches, clients = list(loader), [copy_client(federation.paths[0], tmp_path / name) for name in "ab"]
    expected = create_unsent_update(TrainingProcess(clients[0], loader).train_batches(batches).member)

    process = TrainingProcess(clients[1], loader)
    for start, end in [(0, 5), (5, 19), (19, 24)]:
        checkpoint = process.train_batches(batches[start:end]).save_checkpoint()
        process.train_batches(batches[end : end + 3])  # These steps are lost.
        federation.operator.add_classes([f"tea-{end}"])
        process = TrainingProcess(clients[1], loader)
        if end == 19:
            process.optimizer = torch.optim.AdamW(process.model.parameters())
        process.load_checkpoint(checkpoint).member.attach_optimizer(process.optimizer)
    assert create_unsent_update(process.member).digest == expected.digest
    assert len({client.get_state_path("drift.safetensors").read_bytes() for client in clients}) == 1


@pytest.mark.parametrize("is_committed", [False, True])
def test_crash_while_the_update_is_saved_gives_the_uninterrupted_state(
    federation, tmp_path, monkeypatch, is_committed
):
    def write_record_and_crash(*arguments, **changes):
        if is_committed:
            write_record(*arguments, **changes)
        raise KeyboardInterrupt

    federation.run_round()
    federation.run_round()
    clients = [copy_client(federation.paths[0], tmp_path / name) for name in "ab"]
    expected = create_unsent_update(TrainingProcess(clients[0], BATCHES).train_batches(BATCHES).member)
    process, write_record = TrainingProcess(clients[1], BATCHES), MemberState._write_record
    checkpoint = process.train_batches(BATCHES[:2]).save_checkpoint()
    with monkeypatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(MemberState, "_write_record", write_record_and_crash)
        process.train_batches(BATCHES[2:]).finish_round()
    if not is_committed:
        process = TrainingProcess(clients[1], BATCHES).load_checkpoint(checkpoint)
        create_unsent_update(process.train_batches(BATCHES[2:]).member)
    state = MemberState(clients[1])
    assert state.read_update().digest == expected.digest
    state.acquire_ownership()
    assert state.read_trained_counts() == MemberState(clients[0]).read_trained_counts()
    assert len({client.get_state_path("drift.safetensors").read_bytes() for client in clients}) == 1


@pytest.mark.parametrize("has_early_client", [False, True])
def test_saved_update_is_uploaded_with_the_credentials_of_a_new_authority(
    start_cluster, tmp_path, has_early_client
):
    cluster, spec = start_cluster(node_count=2), fedmerge.torch.derive_spec(create_model(), CENTERS)
    path = start_federation(cluster, tmp_path, 1, spec=spec).config_paths["member-00"]
    process = TrainingProcess(path, BATCHES, None).train_batches(BATCHES)
    cluster.kill(*cluster.nodes)
    run_json_command("cluster", "replace-authority", "--cluster-dir", cluster.bundles.path)
    cluster.restart(*cluster.nodes)
    options = ("--config", cluster.bundles.operator_config_path, "--output-dir", path.parent)
    run_json_command("member", "rotate-token", "member-00", *options)
    if has_early_client:
        record_path = fedmerge.Client(path).get_state_path("member.json")
        os.utime(record_path, (0, 0))  # The order of the records must not depend on the clock.
    update = create_unsent_update(process.member)
    restarted = TrainingProcess(path, BATCHES, None)
    assert [item.digest for item in restarted.version.manifest.inputs] == [update.digest]
    records = [MemberState(item.member.client).read_record() for item in (process, restarted)]
    assert records[0].noise_seed == records[1].noise_seed
    os.utime(restarted.member.client.get_state_path("member.json"), (0, 0))  # As after a copy of the disk.
    assert MemberState(fedmerge.Client(path)).read_record() == records[1]


def test_unfinished_round_keeps_its_base_until_a_restart(federation):
    checkpoint = TrainingProcess(federation.paths[3], BATCHES).train_batches(BATCHES).save_checkpoint()
    federation.run_round(range(3))
    assert TrainingProcess(federation.paths[3], BATCHES).version.number == 0
    assert TrainingProcess(federation.paths[3], BATCHES, restart=True).version.number == 1
    process = TrainingProcess(federation.paths[3], BATCHES).load_checkpoint(checkpoint)
    assert_checkpoint_is_refused("trained from version 0", process.train_batches, BATCHES[:1])
    assert_checkpoint_is_refused("starts from version 1", process.finish_round)


def test_unfinished_round_whose_base_was_rolled_back_is_abandoned(federation, caplog):
    federation.run_round()
    TrainingProcess(federation.paths[0], BATCHES)
    rollback = federation.operator.roll_back(0, round_number=2)
    assert TrainingProcess(federation.paths[0], BATCHES).version == rollback
    assert "from version 1 can no longer be merged" in caplog.text


def test_training_from_before_a_withdrawn_version_is_moved_onto_the_rollback(federation):
    checkpoint = TrainingProcess(federation.paths[3], BATCHES).train_batches(BATCHES).save_checkpoint()
    federation.run_round(range(3))
    federation.operator.roll_back(0, round_number=2)
    update = TrainingProcess(federation.paths[3], BATCHES).load_checkpoint(checkpoint).finish_round()
    assert update.base_version == 2
    assert update.tensors["0.weight"] == pytest.approx(checkpoint[0]["0.weight"].numpy(), abs=1e-6)


def test_class_that_was_added_during_the_round_is_ignored_until_the_next(federation, caplog):
    checkpoint = TrainingProcess(federation.paths[0], BATCHES).train_batches(BATCHES).save_checkpoint()
    federation.operator.add_classes(["tea"])
    batches = list(Stream([[0, 1, 2, 3, 4], [4]]))
    process = TrainingProcess(federation.paths[0], batches, [*CLASS_NAMES, "tea"]).load_checkpoint(checkpoint)
    assert "lacks the class 'tea'" in caplog.text
    assert process.member.compute_loss(process.model(batches[1][0]), batches[1][1]) == 0
    assert process.train_batches(batches).finish_round().class_names == tuple(CLASS_NAMES)


def test_optimizer_checkpoint_needs_the_models_unless_it_is_from_an_earlier_round(federation):
    earlier = TrainingProcess(federation.paths[0], BATCHES).train_batches(BATCHES).save_checkpoint()
    process = TrainingProcess(federation.paths[0], BATCHES)
    process.optimizer.load_state_dict(earlier[1])
    assert_checkpoint_is_refused("after start_round", process.train_batches, BATCHES[:1])

    federation.run_round()
    process = TrainingProcess(federation.paths[0], BATCHES)
    process.optimizer.load_state_dict(earlier[1])
    assert process.train_batches(BATCHES).finish_round().base_version == 1


def test_model_checkpoint_without_the_optimizers_gets_no_second_correction(federation, caplog):
    federation.run_round()
    weights, _ = TrainingProcess(federation.paths[0], BATCHES).train_batches(BATCHES).save_checkpoint()
    process = TrainingProcess(federation.paths[0], BATCHES)
    process.model.load_state_dict(weights)
    process.optimizer.step()
    assert "no drift correction" in caplog.text
    torch.testing.assert_close(process.model.state_dict(), weights, rtol=0, atol=0)


def test_state_directory_without_a_record_of_rounds_keeps_its_correction(federation, tmp_path):
    federation.run_round()
    current, released = (copy_client(federation.paths[0], tmp_path / name) for name in "ab")
    record = json.loads(released.get_state_path("member.json").read_text())
    del record["unfinished_round"]
    released.get_state_path("member.json").write_text(json.dumps(record))
    released.get_state_path("trained-counts.json").rename(released.get_state_path("label-counts.json"))
    first, second = (
        TrainingProcess(client, BATCHES).train_batches(BATCHES) for client in (current, released)
    )
    torch.testing.assert_close(first.model.state_dict(), second.model.state_dict(), rtol=0, atol=0)


def test_partially_loaded_model_checkpoint_is_refused(federation):
    checkpoint = TrainingProcess(federation.paths[0], BATCHES).train_batches(BATCHES).save_checkpoint()
    process = TrainingProcess(federation.paths[0], BATCHES)
    process.model[2].load_state_dict({name: checkpoint[0][f"2.{name}"] for name in ("weight", "bias")})
    process.optimizer.load_state_dict(checkpoint[1])
    assert_checkpoint_is_refused("0.weight", process.train_batches, BATCHES[:1])
    assert_checkpoint_is_refused("0.weight", process.finish_round)
    process.load_checkpoint(checkpoint).train_batches(BATCHES[:1]).finish_round()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="Only parameters are compared.")
def test_model_checkpoint_without_its_running_statistics_is_refused(create_federation, tmp_path):
    def create_normalized_model():
        return create_model().insert(1, torch.nn.BatchNorm1d(12))

    def start_process():
        member = fedmerge.torch.Member(path, create_normalized_model(), BATCHES, class_names=CLASS_NAMES)
        member.start_round()
        member.attach_optimizer(optimizer := torch.optim.AdamW(member.model.parameters(), 0.01))
        return member, optimizer

    path = CatalogFederation(create_federation, tmp_path, create_normalized_model()).paths[0]
    first, optimizer = start_process()
    train_batches(first, first.model, optimizer, BATCHES)
    parameters, optimizer_state = dict(first.model.named_parameters()), optimizer.state_dict()
    second, optimizer = start_process()
    second.model.load_state_dict(parameters, strict=False)
    optimizer.load_state_dict(optimizer_state)
    assert_checkpoint_is_refused("running_mean", second.finish_round)


@pytest.mark.parametrize("learning_rate", [0.0, 1e-6])
def test_checkpoint_may_hold_parameters_that_training_or_rounding_left_unchanged(federation, learning_rate):
    def start_process():
        process = TrainingProcess(federation.paths[0], BATCHES)
        groups = [{"params": process.model[0].parameters(), "lr": learning_rate}]
        process.optimizer = torch.optim.SGD([*groups, {"params": process.model[2].parameters()}], lr=0.1)
        process.member.attach_optimizer(process.optimizer)
        return process

    checkpoint, process = start_process().train_batches(BATCHES).save_checkpoint(), start_process()
    checkpoint[0]["0.bias"] = process.model[0].bias.detach().clone()
    process.load_checkpoint(checkpoint).train_batches(BATCHES[:1]).finish_round()


def test_start_round_does_not_continue_a_round_that_load_version_ended(federation):
    member = TrainingProcess(federation.paths[3], BATCHES).member
    member.load_version(0)
    federation.run_round(range(3))
    assert member.start_round().number == 1


@pytest.mark.parametrize("dtype", [torch.float16, torch.bfloat16])
def test_16_bit_checkpoint_may_round_a_parameter_to_its_starting_value(create_federation, tmp_path, dtype):
    model = create_model()
    for parameter in model.parameters():
        torch.nn.init.constant_(parameter, 0.0 if parameter.ndim == 1 else 0.5)
    path = CatalogFederation(create_federation, tmp_path, model).paths[0]
    process = TrainingProcess(path, BATCHES).train_batches(BATCHES)
    torch.nn.init.constant_(process.model[0].bias, 1e-10)  # float16 rounds it to 0.
    torch.nn.init.constant_(process.model[0].weight, 0.501)  # bfloat16 rounds it to 0.5.
    model_state, optimizer_state = process.save_checkpoint()
    checkpoint = {name: tensor.to(dtype) for name, tensor in model_state.items()}, optimizer_state
    TrainingProcess(path, BATCHES).load_checkpoint(checkpoint).train_batches(BATCHES[:1]).finish_round()


def create_loaded_member(path, weights):
    member = fedmerge.torch.Member(path, create_model(), BATCHES, class_names=CLASS_NAMES)
    member.model.load_state_dict(weights, strict=False)
    return member


def train_started_member(member):
    member.attach_optimizer(optimizer := torch.optim.AdamW(member.model.parameters()))
    train_batches(member, member.model, optimizer, BATCHES[:1])


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("batch_count", [5, 43])
def test_model_checkpoint_that_start_round_overwrites_warns(federation, caplog, dtype, batch_count):
    process = TrainingProcess(federation.paths[0], BATCHES).train_batches((BATCHES * 11)[:batch_count])
    weights = {name: tensor.to(dtype, copy=True) for name, tensor in process.model.state_dict().items()}
    create_loaded_member(federation.paths[0], weights).start_round()
    assert "which start_round overwrites. If they are its checkpoint" in caplog.text


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="The trajectory lacks the checkpoint's steps.")
@pytest.mark.parametrize(("batch_count", "uses_recipe"), [(1, True), (20, False)])
def test_unrecorded_checkpoint_that_start_round_overwrites_warns(
    federation, caplog, batch_count, uses_recipe
):
    (member := create_loaded_member(federation.paths[0], {})).start_round()
    optimizer = torch.optim.AdamW(member.model.parameters(), lr=0.01)
    if uses_recipe:
        member.attach_optimizer(optimizer)
    compute_loss = member.compute_loss if uses_recipe else torch.nn.functional.cross_entropy
    for inputs, labels in (BATCHES * 5)[:batch_count]:
        optimizer.zero_grad()
        compute_loss(member.model(inputs), labels).backward()
        optimizer.step()
    create_loaded_member(federation.paths[0], member.model.state_dict()).start_round()
    assert "which start_round overwrites" in caplog.text


def test_own_model_that_was_trained_on_the_same_data_repeats_an_unfinished_round(federation):
    process, batches = TrainingProcess(federation.paths[0], BATCHES), list(Stream([[0, 1, 2, 3]] * 4))
    (own_model := create_model()).load_state_dict(process.model.state_dict())
    optimizer = torch.optim.AdamW(own_model.parameters(), lr=0.01)
    for inputs, labels in batches[::-1] * 5:
        optimizer.zero_grad()
        torch.nn.functional.cross_entropy(own_model(inputs), labels).backward()
        optimizer.step()
    process.train_batches(batches * 5)
    (member := create_loaded_member(federation.paths[0], own_model.state_dict())).start_round()
    train_started_member(member)
    assert member.finish_round().round == 1


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="A member's own model can resemble a checkpoint."
)
@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("batch_count", [5, 43])
def test_model_checkpoint_that_start_round_overwrites_must_be_loaded_again(federation, dtype, batch_count):
    process = TrainingProcess(federation.paths[0], BATCHES).train_batches((BATCHES * 11)[:batch_count])
    weights = {name: tensor.to(dtype, copy=True) for name, tensor in process.model.state_dict().items()}
    (member := create_loaded_member(federation.paths[0], weights)).start_round()
    assert_checkpoint_is_refused("before start_round", train_started_member, member)
    assert_checkpoint_is_refused("before start_round", member.finish_round)
    member.model.load_state_dict(weights)
    train_started_member(member)
    assert member.finish_round().round == 1


def test_restart_that_discards_a_loaded_checkpoint_warns(federation, caplog):
    weights, _ = TrainingProcess(federation.paths[0], BATCHES).train_batches(BATCHES).save_checkpoint()
    (member := create_loaded_member(federation.paths[0], weights)).start_round(restart=True)
    train_started_member(member)
    assert "which start_round overwrites. A new round starts" in caplog.text


def test_other_weights_are_not_taken_for_a_checkpoint_of_the_round(federation, caplog):
    federation.run_round()
    process = TrainingProcess(federation.paths[0], BATCHES)
    candidates = [process.save_checkpoint()[0], *([{}] * 10)]
    process.train_batches(BATCHES * 10)
    for number in (0, 1):
        fedmerge.torch.load_model(model := create_model(), process.member.client.download_model(number))
        candidates.append(model.state_dict())
    for weights in candidates:
        (member := create_loaded_member(federation.paths[0], weights)).start_round()
        train_started_member(member)
    assert "overwrites" not in caplog.text


def test_second_member_of_a_trained_model_repeats_the_unfinished_round(federation):
    model = TrainingProcess(federation.paths[0], BATCHES).train_batches(BATCHES).model
    (
        member := fedmerge.torch.Member(federation.paths[0], model, BATCHES, class_names=CLASS_NAMES)
    ).start_round()
    train_started_member(member)
    assert member.finish_round().round == 1
