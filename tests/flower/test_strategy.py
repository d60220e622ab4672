"""``MergeStrategy`` and ``Member`` under Flower's own round loop, with the nodes in this process."""

import random
import subprocess
import sys
from functools import partial
from types import SimpleNamespace

import numpy as np
import pytest
import torch
from flwr.app import Array, ArrayRecord, Context, Error, Message, MetricRecord, RecordDict
from flwr.serverapp.strategy import FedAvg
from flwr.supercore.task_identity import TaskIdentity

import fedmerge
import fedmerge.torch
from examples.flower_app import task
from fedmerge.client.noise_seed import derive_noise_seed
from fedmerge.flower import Member, MergeStrategy, records
from fedmerge.formats.mean_step import MeanStep
from fedmerge.formats.reference import get_features_key
from fedmerge.formats.tensor_file import compute_model_digest
from fedmerge.member.drift import DriftState
from fedmerge.merge.permutation import permute_tensor


@pytest.fixture(autouse=True)
def task_identity(monkeypatch):
    """Flower's runtime sets these before it calls an app."""
    for name in ("_task_id", "_run_id", "_node_id"):
        monkeypatch.setattr(TaskIdentity, name, 1)


@pytest.fixture(autouse=True)
def single_epoch(monkeypatch):
    monkeypatch.setattr(task, "EPOCH_COUNT", 1)


@pytest.fixture(autouse=True)
def seed_noise_generator(monkeypatch, tmp_path):
    monkeypatch.setenv("FLWR_HOME", str(tmp_path / "flower-home"))
    monkeypatch.delenv("FEDMERGE_STATE_DIRECTORY", raising=False)
    seeded_secrets = SimpleNamespace(randbits=random.Random(0).getrandbits)
    monkeypatch.setattr("fedmerge.client.noise_seed.secrets", seeded_secrets)


class LocalGrid:
    """``faults[round, node_id]`` maps the node's update to the array that it sends, or to None for an error.

    ``updates`` and ``starting_points`` have the same keys.
    """

    def __init__(self, node_count=4, faults=None, create_model=task.create_model, class_names=None):
        self.contexts = {index: Context(1, index, {}, RecordDict(), {}) for index in range(node_count)}
        self.faults, self.create_model, self.class_names = faults or {}, create_model, class_names
        self.updates, self.starting_points, self.models = {}, {}, {}

    def get_node_ids(self):
        return list(self.contexts)

    def push_messages(self, messages):
        self._pending = {str(message.metadata.dst_node_id): message for message in messages}
        for message_id, message in self._pending.items():
            message.metadata.__dict__["_message_id"] = message_id
        return list(self._pending)

    def pull_messages(self, message_ids):
        return [self.train_node(self._pending[message_id]) for message_id in message_ids]

    def train_node(self, message):
        node_id = message.metadata.dst_node_id
        key = message.content["config"]["server-round"], node_id
        torch.manual_seed(node_id)
        model, loader, class_names = self.create_model(), list(task.create_loader(0, node_id))[:12], None
        if self.class_names:  # Each node numbers the classes in its own order.
            class_names = np.roll(self.class_names, node_id).tolist()
            loader = [(inputs, (labels + node_id) % task.CLASS_COUNT) for inputs, labels in loader]
        member = Member(message, self.contexts[node_id], model, loader, class_names=class_names)
        self.starting_points[key] = {name: item.numpy().copy() for name, item in model.state_dict().items()}
        optimizer = torch.optim.SGD(model.parameters(), 0.05, momentum=0.9)
        member.attach_optimizer(optimizer)
        task.train_model(model, loader, optimizer, member.compute_loss)
        arrays = member.finish_round()
        self.updates[key] = records.decode_file(arrays[records.UPDATE_KEY], fedmerge.Update.load)
        if key in self.faults:
            if (array := self.faults[key](self.updates[key])) is None:
                return Message(Error(0, "The reply was lost."), reply_to=message)
            arrays[records.UPDATE_KEY] = array
        metrics = MetricRecord({"num-examples": 1, "node-id": node_id})
        return Message(RecordDict({"arrays": arrays, "metrics": metrics}), reply_to=message)

    def run_rounds(self, round_count, strategy=None, on_round=lambda number: None, **options):
        torch.manual_seed(0)
        self.model = self.create_model()
        example = torch.randn(2, task.FEATURE_COUNT)
        self.spec = fedmerge.torch.derive_spec(self.model, example, class_names=self.class_names)
        self.strategy = strategy or MergeStrategy(self.spec, thread_count=1, fraction_evaluate=0, **options)

        def record_model(number, arrays):
            self.models[number] = {name: array.numpy() for name, array in arrays.items()}
            on_round(number)

        arrays = ArrayRecord(self.model.state_dict())
        result = self.strategy.start(self, arrays, round_count, evaluate_fn=record_model)
        self.model.load_state_dict(result.arrays.to_torch_state_dict())
        return result

    def merge_updates(self, number, node_ids, **options):
        updates = [self.updates[number, node_id] for node_id in node_ids]
        return fedmerge.merge_updates(
            self.spec, updates, base_model=self.models[number - 1], thread_count=1, **options
        )


def lose_update(update):
    return None


def truncate_update(update):
    return records.encode_file(lambda path: path.write_bytes(records.encode_file(update.save).data[:-1]))


def scale_weights(factor, update):
    arrays = update.arrays | {f"weight/{name}": array * factor for name, array in update.tensors.items()}
    return records.encode_file(fedmerge.Update(arrays, update.sample_count, update.base_version).save)


def change_base_version(update):
    return records.encode_file(fedmerge.Update(update.arrays, update.sample_count, 7).save)


def test_rounds_equal_merge_updates_and_start_with_momentum():
    grid = LocalGrid()
    grid.run_rounds(2)
    first, second = (grid.merge_updates(number, range(4)) for number in (1, 2))
    np.testing.assert_equal([grid.models[1], grid.models[2]], [first.tensors, second.tensors])
    assert list(grid.models[2]) == list(grid.models[0])
    change = grid.starting_points[2, 0]["0.weight"] - grid.models[1]["0.weight"]
    momentum = float(first.mean_step.get("momentum", 0.5))
    np.testing.assert_allclose(change, momentum * first.mean_step.read_change("0.weight"), atol=1e-6)


@pytest.mark.parametrize("class_names", [None, [f"class-{index}" for index in range(task.CLASS_COUNT)]])
def test_replies_omit_a_frozen_layer_from_the_first_round_on(class_names):
    def create_model():
        model = task.create_model()
        model[0].requires_grad_(False)
        return model

    grid = LocalGrid(create_model=create_model, class_names=class_names)
    grid.run_rounds(2)
    assert all("0.weight" in update.omitted_names for update in grid.updates.values())
    np.testing.assert_equal(grid.models[2], grid.merge_updates(2, range(4)).tensors)
    np.testing.assert_array_equal(grid.models[2]["0.weight"], grid.models[0]["0.weight"])


@pytest.mark.parametrize(("importance", "momentum"), [("diagonal", 0.5), ("kronecker", 0)])
def test_members_without_a_mean_step_extrapolate_only_a_diagonal_merge(importance, momentum):
    grid = LocalGrid(node_count=3)
    grid.run_rounds(2, importance=importance)
    initial, merged, start = (
        m["0.weight"] for m in (grid.models[0], grid.models[1], grid.starting_points[2, 0])
    )
    np.testing.assert_allclose(start - merged, momentum * (merged - initial), atol=1e-6)


def test_drift_correction_is_applied_only_after_a_merged_update(monkeypatch):
    completed_digests, add_mean_step = [], DriftState.add_mean_step

    def record_completion(state, mean_step):
        completed_digests.append(state.pending_digest)
        assert isinstance(mean_step, MeanStep)
        return add_mean_step(state, mean_step)

    monkeypatch.setattr(DriftState, "add_mean_step", record_completion)
    grid = LocalGrid(node_count=5, faults={(2, 4): lose_update})
    grid.run_rounds(3)
    merged_keys = [
        (number, node_id) for number in (1, 2) for node_id in range(5) if (number, node_id) != (2, 4)
    ]
    assert sorted(completed_digests) == sorted(grid.updates[key].digest for key in merged_keys)


def test_aligned_merge_resets_the_drift_correction(monkeypatch):
    grid, mean_steps, train_model = LocalGrid(), [], task.train_model

    def train_and_permute_first_model(model, *arguments):
        train_model(model, *arguments)
        orders = {group: np.arange(size)[::-1] for group, size in grid.spec.group_sizes.items()}
        for tensor in () if grid.updates else grid.spec.tensors:
            array = model.state_dict()[tensor.name].numpy()
            array[...] = permute_tensor(array, tensor, orders)

    def record_mean_step(state, mean_step):
        mean_steps.append(mean_step)
        return DriftState()

    monkeypatch.setattr(task, "train_model", train_and_permute_first_model)
    monkeypatch.setattr(DriftState, "add_mean_step", record_mean_step)
    grid.run_rounds(2)
    assert mean_steps == [None] * 4


@pytest.mark.parametrize(
    ("fault", "code"),
    [
        (lose_update, None),
        (truncate_update, "invalid_file"),
        (partial(scale_weights, np.nan), "non_finite_value"),
        (partial(scale_weights, 1000), "outlier_norm"),
        (change_base_version, "invalid_base_version"),
    ],
)
def test_faulty_node_is_left_out(fault, code):
    grid = LocalGrid(faults={(2, 3): fault})
    result = grid.run_rounds(2)
    np.testing.assert_equal(grid.models[2], grid.merge_updates(2, range(3)).tensors)
    report = grid.strategy.input_reports.get(3)
    assert (report and report.rejection_code) == code
    assert result.train_metrics_clientapp[2]["node-id"] == pytest.approx(1)


def test_copy_of_an_update_is_rejected():
    sent_arrays = []

    def send_first_update(update):
        sent_arrays.append(records.encode_file(update.save))
        return sent_arrays[0]

    grid = LocalGrid(faults={(1, 2): send_first_update, (1, 3): send_first_update})
    grid.run_rounds(1)
    assert grid.strategy.input_reports[3].rejection_code == "duplicate_update"


@pytest.mark.parametrize("accepted_count", [0, 1, 2])
def test_round_with_fewer_than_three_accepted_updates_keeps_the_model(accepted_count):
    faults = [lose_update, truncate_update, change_base_version][accepted_count:]
    grid = LocalGrid(node_count=3, faults={(2, node_id): fault for node_id, fault in enumerate(faults)})
    grid.run_rounds(3)
    np.testing.assert_equal(grid.models[2], grid.models[1])
    np.testing.assert_equal(grid.models[3], grid.merge_updates(3, range(3)).tensors)


def test_small_fraction_still_samples_three_nodes():
    grid = LocalGrid()
    grid.run_rounds(1, fraction_train=0.25)
    node_ids = [node_id for _, node_id in grid.updates]
    assert len(node_ids) == 3
    np.testing.assert_equal(grid.models[1], grid.merge_updates(1, node_ids).tensors)


def test_second_start_forgets_the_first():
    grid = LocalGrid(node_count=2, faults={(2, 1): lose_update})
    grid.run_rounds(2, importance="diagonal", allow_small_quorum=True)
    grid.faults = {(1, 1): lose_update}
    grid.run_rounds(1, grid.strategy)
    assert grid.updates[1, 0].importance == "diagonal"
    np.testing.assert_equal(grid.models[1], grid.merge_updates(1, [0]).tensors)


def test_nodes_use_their_own_label_orders():
    plain, named = LocalGrid(), LocalGrid(class_names=[f"gtin-{index}" for index in range(task.CLASS_COUNT)])
    for grid in (plain, named):
        grid.run_rounds(3)
    assert task.measure_accuracy(named.model) == pytest.approx(task.measure_accuracy(plain.model), abs=0.03)


def test_buffers_keep_their_dtypes_and_shapes():
    def create_model():
        return torch.nn.Sequential(torch.nn.BatchNorm1d(task.FEATURE_COUNT), task.create_model())

    grid = LocalGrid(create_model=create_model)
    grid.run_rounds(2)
    for name, array in grid.models[0].items():
        assert (grid.models[2][name].dtype, grid.models[2][name].shape) == (array.dtype, array.shape)
    assert task.measure_accuracy(grid.model) > 0.3


def test_client_app_with_plain_weights_is_refused():
    grid = LocalGrid()

    def return_weights(message):
        content = {"arrays": message.content["arrays"], "metrics": MetricRecord({"num-examples": 1})}
        return Message(RecordDict(content), reply_to=message)

    grid.train_node = return_weights
    with pytest.raises(fedmerge.InvalidInputError, match=r"Member\.finish_round"):
        grid.run_rounds(1)


def test_member_refuses_a_message_of_another_strategy():
    with pytest.raises(fedmerge.InvalidInputError, match="MergeStrategy"):
        LocalGrid().run_rounds(1, FedAvg())


def test_initial_arrays_must_fit_the_spec():
    strategy = MergeStrategy(fedmerge.create_mlp_spec((3, 4, 2)))
    with pytest.raises(fedmerge.InvalidInputError) as raised:
        strategy.start(LocalGrid(), ArrayRecord({"other": Array(np.zeros(3, np.float32))}))
    assert raised.value.code in ("missing_tensor", "unexpected_tensor")


@pytest.mark.parametrize(("name", "library"), [("MergeStrategy", "torch"), ("Member", "numba")])
def test_each_side_loads_only_its_own_libraries(name, library):
    script = f"import sys; from fedmerge.flower import {name}; assert {library!r} not in sys.modules"
    subprocess.run([sys.executable, "-c", script], check=True)


@pytest.mark.parametrize("wrap", [torch.nn.DataParallel, partial(torch.compile, backend="eager")])
def test_wrapped_model_gets_the_plain_models_result_under_its_own_keys(wrap):
    plain, wrapped = LocalGrid(), LocalGrid(create_model=lambda: wrap(task.create_model()))
    for grid in (plain, wrapped):
        grid.run_rounds(2)
    assert list(wrapped.models[2]) == list(wrapped.model.state_dict()) != list(plain.models[2])
    assert all(map(np.array_equal, wrapped.models[2].values(), plain.models[2].values()))


def test_noise_of_rare_classes_repeats_in_a_new_run(monkeypatch, tmp_path):
    def compute_digest():
        grid = LocalGrid()
        grid.run_rounds(1)
        return grid.updates[1, 0].digest

    first_digest = compute_digest()
    assert compute_digest() == first_digest
    monkeypatch.setenv("FLWR_HOME", str(tmp_path / "other-home"))
    assert compute_digest() != first_digest


def test_nodes_that_share_a_secret_have_different_noise_seeds(tmp_path):
    assert derive_noise_seed(tmp_path, 1) == derive_noise_seed(tmp_path, 1) != derive_noise_seed(tmp_path, 2)


def test_member_does_not_iterate_a_loader_that_accelerate_prepared(monkeypatch):
    """That loader broadcasts its random state, which blocks unless all ranks iterate it."""
    from accelerate.data_loader import DataLoaderShard, prepare_data_loader

    def refuse_iteration(_):
        raise AssertionError("Member iterated the prepared loader.")

    def create_member(message, context, model, batches, **options):
        dataset = torch.utils.data.TensorDataset(*map(torch.cat, zip(*batches, strict=True)))
        loader = torch.utils.data.DataLoader(dataset, 32)
        prepared = prepare_data_loader(loader, num_processes=1, process_index=0)
        assert isinstance(prepared, DataLoaderShard)
        sample_counts.append(len(dataset))
        return fedmerge.flower.Member(message, context, model, prepared, **options)

    grid, sample_counts = LocalGrid(), []
    monkeypatch.setattr(DataLoaderShard, "__iter__", refuse_iteration)
    monkeypatch.setitem(globals(), "Member", create_member)
    grid.run_rounds(1)
    assert sorted(update.sample_count for update in grid.updates.values()) == sorted(sample_counts)
    assert len(grid.strategy.input_reports) == 4


def test_members_of_a_large_backbone_measure_the_reference_inputs(monkeypatch):
    monkeypatch.setattr("fedmerge.formats.reference._MAX_SMALL_BACKBONE_COST", 0)
    inputs = {"inputs": np.random.default_rng(0).standard_normal((256, task.FEATURE_COUNT), np.float32)}
    grid = LocalGrid()
    grid.run_rounds(1, reference_inputs=inputs)
    key = get_features_key(compute_model_digest(inputs))
    assert all(key in update.arrays for update in grid.updates.values())
