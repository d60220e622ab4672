"""Tasks read many small updates by layer, and get their exact bytes whatever the holders return."""

import asyncio
import os
import uuid
from dataclasses import replace
from itertools import product

import numpy as np
import pytest

from fedmerge import Update, create_mlp_spec, merge_updates
from fedmerge.errors import InvalidInputError, UnavailableError
from fedmerge.formats.digest import DescriptorSummary
from fedmerge.formats.merge_request import MergeRequest, RequestInput
from fedmerge.formats.settings import MergeSettings
from fedmerge.formats.tensor_file import write_model_file
from fedmerge.merge.graph import Task, TensorReference, select_rows
from fedmerge.node.executor import job, stripes, task_context
from fedmerge.node.executor.inputs import list_task_chunks
from fedmerge.node.executor.job import InputCatalog, JobDocument, JobInput, MergeJob
from fedmerge.node.executor.stripe_reader import StripeReader
from fedmerge.node.executor.task_context import OpenChunk, VerifyingContext
from fedmerge.storage import range_reads
from fedmerge.storage.checksums import SegmentChecksums
from fedmerge.storage.object_index import build_commit
from fedmerge.storage.reader import ChunkReader
from fedmerge.storage.upload_plan import plan_upload
from tests.storage.conftest import start_cluster as start_storage  # noqa: F401 (a fixture)
from tests.storage.storage_cluster import create_stream
from tests.support.federations import create_random_update, start_federation

SPEC = create_mlp_spec((65, 63, 5, 7, 450, 9))
# The first chunk ends within the group of the last two layers, at an offset that misaligns float32.
TWO_CHUNK_SPEC = create_mlp_spec((349_499, 2, 19, 7))
INPUT_COUNT = 5


class StoredJob:
    """``INPUT_COUNT`` updates with two replicas each on four nodes, in stripes of up to three inputs."""

    async def store_inputs(self, cluster, spec=SPEC):
        self.cluster, self.updates, inputs, requested = cluster, {}, [], []
        for seed in range(INPUT_COUNT):
            update = create_random_update(spec, seed)
            plan = plan_upload(
                uuid.uuid4().hex, spec, update.describe(), placement_seed="", member_index=seed
            )
            storage = cluster.get_storage("node0")
            for index, layout in enumerate(plan.layouts):
                payload = b"".join(block.get_bytes(update.arrays) for block in layout.blocks)
                await storage.receive_chunk(plan, index, create_stream(payload), owner="member")
            record = await storage.confirm_replicas(plan)
            assert await cluster.apply(build_commit(record))
            summary = DescriptorSummary.from_descriptor(update.describe())
            digests = summary.block_digests
            inputs.append(JobInput(update.sample_count, summary.entries, "", record, False, digests))
            fields = {"digest": update.digest, "spec_digest": spec.digest, "base_digest": None}
            requested.append(RequestInput(member=f"member-{seed}", base_version=0, age=0, **fields))
            self.updates[record.object_id] = update
        settings = MergeSettings(importance="diagonal")
        request = MergeRequest(
            algorithm_version=5, spec_digest=spec.digest, settings=settings, base=None, inputs=requested
        )
        self.job = MergeJob(request, {spec.digest: spec}, tuple(inputs), {})
        self.catalog = create_catalog(self.job)
        return self

    async def read_stripes(self, node_name="node0"):
        reader = StripeReader(self.catalog, self.cluster.get_storage(node_name))
        return await asyncio.gather(*map(reader.read_stripe, range(len(self.catalog.stripes.layout.stripes))))

    def create_context(self, payloads):
        chunks = [OpenChunk(payload, SegmentChecksums(payload)) for payload in payloads]
        return VerifyingContext(
            self.catalog, lambda chunk: chunks[chunk.chunk_index], None, set(range(INPUT_COUNT))
        )

    async def assert_readable(self, node_name="node0"):
        context = self.create_context(await self.read_stripes(node_name))
        for (index, record), rows in product(
            self.catalog.objects.items(), (None, slice(1, 3), np.array([0]))
        ):
            for key, expected in self.updates[record.object_id].arrays.items():
                array = context.read_tensor(index, key, rows)
                assert array.dtype == expected.dtype
                assert array.flags.aligned
                assert not array.flags.writeable
                assert np.array_equal(array, select_rows(expected, rows))


def create_catalog(merge_job, held_positions=range(INPUT_COUNT)):
    document = JobDocument.from_job(merge_job, {}, held_positions)
    return InputCatalog(JobDocument.decode_stored(document.model_dump_json()))


@pytest.fixture
async def cluster(start_storage, monkeypatch):  # noqa: F811
    monkeypatch.setattr(job, "MIN_STRIPED_INPUT_COUNT", 2)
    monkeypatch.setattr(stripes, "_MAX_STRIPE_INPUT_COUNT", 3)
    monkeypatch.setattr(range_reads, "_MIN_TIMEOUT_SECONDS", 3600)
    return await start_storage(node_count=4, maintenance_interval_seconds=3600)


@pytest.fixture
async def stored(cluster):
    return await StoredJob().store_inputs(cluster)


@pytest.mark.anyio
@pytest.mark.parametrize("max_copied_bytes", [0, 2**30])
@pytest.mark.parametrize("spec", [SPEC, TWO_CHUNK_SPEC], ids=["one chunk", "two chunks"])
async def test_tensors_are_read_without_whole_chunks(cluster, monkeypatch, spec, max_copied_bytes):
    stored = await StoredJob().store_inputs(cluster, spec)
    assert len(stored.catalog.objects[0].chunks) == 1 + (spec is TWO_CHUNK_SPEC)
    monkeypatch.setattr(task_context, "_MAX_STRIPE_COPY_BYTES", max_copied_bytes)
    monkeypatch.delattr(ChunkReader, "open_chunk")
    await stored.assert_readable()


@pytest.mark.anyio
async def test_task_fetches_only_its_layer(stored):
    catalog = stored.catalog
    name = min(stored.cluster.nodes.keys() - catalog.objects[0].replicas[0])
    storage = stored.cluster.get_storage(name)
    reads = [TensorReference(index, "weight/layers.0.bias") for index in range(INPUT_COUNT)]
    chunks = list_task_chunks(catalog, Task("task", dict, reads))
    assert [chunk.input_index for chunk in chunks] == [stripes.STRIPE_INDEX] * 2
    for chunk in chunks:
        await StripeReader(catalog, storage).read_stripe(chunk.chunk_index)
    remote_count = sum(name not in record.replicas[0] for record in catalog.objects.values())
    layer_bytes = sum(item.entry.byte_count for key, item in catalog.locations[0].items() if ".0." in key)
    assert storage.get_counters()["fetched_bytes"] == remote_count * layer_bytes > 0


@pytest.mark.anyio
@pytest.mark.parametrize("fault", ["changed", "truncated", "missing", "exchanged"])
async def test_damaged_replica_never_reaches_a_task(stored, fault):
    record, other_record = stored.catalog.objects[1], stored.catalog.objects[2]
    name = record.replicas[0][0]
    path = stored.cluster.get_replica_path(name, record.object_id, 0)
    if fault == "changed":
        stored.cluster.corrupt_replica(name, record.object_id, 0, record.size - 1)
    elif fault == "truncated":
        os.truncate(path, record.size // 2)
    elif fault == "missing":
        path.unlink()
    else:
        other_path = stored.cluster.get_replica_path(other_record.replicas[0][0], other_record.object_id, 0)
        path.write_bytes(other_path.read_bytes())
    for reader_name in sorted(stored.cluster.nodes, key=name.__ne__):
        await stored.assert_readable(reader_name)
    corrupt_count = stored.cluster.get_storage(name).get_counters()["corrupt_replicas"]
    assert corrupt_count == (fault in ("changed", "exchanged"))


@pytest.mark.anyio
async def test_stripe_is_unavailable_if_every_replica_is_corrupt(stored):
    record = stored.catalog.objects[0]
    for name in record.replicas[0]:
        stored.cluster.corrupt_replica(name, record.object_id, 0)
    reader = StripeReader(stored.catalog, stored.cluster.get_storage("node0"))
    with pytest.raises(UnavailableError, match="intact replica"):
        await reader.read_stripe(0)


@pytest.mark.anyio
async def test_intact_chunks_that_differ_from_their_descriptor_are_refused(stored):
    first, second, *others = stored.job.inputs
    inputs = (replace(first, stored_object=second.stored_object), second, *others)
    catalog = create_catalog(replace(stored.job, inputs=inputs))
    with pytest.raises(UnavailableError, match="differs from the digests"):
        await StripeReader(catalog, stored.cluster.get_storage("node0")).read_stripe(1)


@pytest.mark.anyio
async def test_stripes_are_read_around_a_stalled_holder(stored, monkeypatch):
    monkeypatch.setattr(range_reads, "_MIN_TIMEOUT_SECONDS", 0.2)
    stored.cluster.stalled_names.add("node1")
    for name in ("node0", "node2", "node3"):
        await stored.assert_readable(name)


@pytest.mark.anyio
async def test_late_holders_do_not_cause_reads_of_whole_chunks(stored, monkeypatch):
    monkeypatch.setattr(range_reads, "_MIN_TIMEOUT_SECONDS", -1)
    monkeypatch.setattr(range_reads, "_RETRY_TIMEOUT_SECONDS", 3600)
    monkeypatch.delattr(ChunkReader, "open_chunk")
    await stored.assert_readable()


@pytest.mark.anyio
async def test_task_that_reads_all_layers_of_one_input_uses_its_chunk(stored):
    reads = [TensorReference(2, key) for key in stored.catalog.locations[2]]
    assert list_task_chunks(stored.catalog, Task("task", dict, reads)) == [(2, 0)]


@pytest.mark.anyio
async def test_task_never_sees_a_change_of_a_stripe_file(stored):
    payloads = [memoryview(bytearray(payload)) for payload in await stored.read_stripes()]
    context, key = stored.create_context(payloads), "weight/layers.0.weight"
    earlier_read = context.read_tensor(0, key)
    for payload in payloads:
        payload[0] ^= 1
    assert np.array_equal(earlier_read, stored.updates[stored.catalog.objects[0].object_id].arrays[key])
    with pytest.raises(UnavailableError, match="changed after its verification"):
        context.read_tensor(INPUT_COUNT - 1, key)


@pytest.mark.anyio
async def test_pending_and_archived_inputs_and_released_algorithms_use_chunks(stored):
    first, *others = stored.job.inputs
    catalog = create_catalog(replace(stored.job, inputs=(replace(first, is_pending=True), *others)), range(4))
    assert {catalog.objects[index].object_id for index in catalog.stripes.layout.ranks} == {
        item.stored_object.object_id for item in others[:3]
    }
    request = stored.job.request.model_copy(update={"algorithm_version": 4})
    assert not create_catalog(replace(stored.job, request=request)).stripes.layout.stripes


@pytest.mark.anyio
async def test_holder_refuses_ranges_beyond_the_size_of_a_chunk(stored):
    node, record = stored.cluster.nodes["node0"], stored.catalog.objects[0]
    chunk = range_reads.ChunkRanges(record, 0, [(0, 2**24), (0, 1)])
    with pytest.raises(InvalidInputError, match="expected at most"):
        await node.storage._range_reader._send_request(node.membership.get_node("node1"), [chunk], 3600)


def test_nodes_get_whole_layers_and_about_equal_bytes():
    spec = create_mlp_spec([50] * 13)
    layout = stripes.StripeLayout(
        spec, dict.fromkeys(range(300), create_random_update(spec).describe().entries)
    )
    names = layout.assign_nodes("abc")
    assignments = {(stripe.group_index, name) for stripe, name in zip(layout.stripes, names, strict=True)}
    assert sorted(name for _, name in assignments) == sorted("abc" * 4)


def test_cluster_merges_striped_inputs_like_one_machine(shared_cluster, tmp_path):
    """The inputs have three tables: whole weights, 8-bit changes, and an omitted layer."""
    spec, count = create_mlp_spec((130, 160, 128, 12)), stripes.MIN_STRIPED_INPUT_COUNT
    base = create_random_update(spec, 99, "kronecker")
    write_model_file(tmp_path / "initial", base.tensors)
    federation = start_federation(
        shared_cluster, tmp_path, count, spec=spec, importance="kronecker", initial_model=tmp_path / "initial"
    )
    updates = []
    for seed in range(count):
        noise = create_random_update(spec, seed, "kronecker").tensors
        weights = {f"weight/{name}": base.tensors[name] + np.float32(0.02) * noise[name] for name in noise}
        if seed == 2:  # Its alignment has tasks that read single inputs.
            weights["weight/layers.1.weight"] = weights["weight/layers.1.weight"][::-1].copy()
            weights["weight/layers.1.bias"] = weights["weight/layers.1.bias"][::-1].copy()
            weights["weight/layers.2.weight"] = weights["weight/layers.2.weight"][:, ::-1].copy()
        changes = {key: array for key, array in weights.items() if seed % 3 or "layers.0" not in key}
        update = Update(base.arrays | changes, 100 + seed % 5, 0)
        if seed % 3 < 2:
            reduce_update = update.quantize_changes if seed % 3 else update.omit_unchanged_tensors
            update = reduce_update(spec, tmp_path / "initial")
        updates.append(update)
    assert updates[0].omitted_names
    assert updates[1].quantized_names
    expected = merge_updates(spec, updates, base_model=base.tensors, thread_count=1)
    assert expected.aligned
    assert federation.run_round(updates).model_digest == expected.model_digest
    assert not any("wrong digest" in node.log_path.read_text() for node in shared_cluster.nodes.values())
