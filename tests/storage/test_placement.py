from collections import Counter

import pytest

from fedmerge.formats.digest import TensorDescriptor, UpdateDescriptor, get_block_offsets
from fedmerge.formats.entries import TensorEntry
from fedmerge.formats.spec import create_mlp_spec
from fedmerge.formats.update_schema import list_class_statistics, list_expected_tensors
from fedmerge.membership.topology import Redundancy, compute_configured_redundancy
from fedmerge.storage.placement import (
    compute_position,
    compute_spans,
    find_primary_node,
    list_candidates,
    select_holders,
)
from fedmerge.storage.ring import build_ring
from fedmerge.storage.upload_plan import plan_upload
from tests.support.node_records import create_records


def place_layers(layer_sizes, node_count, member_index, seed="federation"):
    """Return the two nodes of each layer of one member."""
    ring = build_ring(create_records([None] * node_count), Redundancy(2))
    spans = compute_spans(layer_sizes, seed)
    return [set(list_candidates(ring, compute_position(span, member_index), span)[:2]) for span in spans]


@pytest.mark.parametrize("layer_sizes", [[100] * 24, [100], [1, 1000, 1], list(range(1, 54))])
@pytest.mark.parametrize("node_count", [3, 5, 16])
def test_bytes_are_balanced_for_any_layer_sizes(layer_sizes, node_count):
    stored_bytes = Counter()
    for member_index in range(60):
        for size, names in zip(layer_sizes, place_layers(layer_sizes, node_count, member_index), strict=True):
            stored_bytes.update(dict.fromkeys(names, size))
    mean_bytes = stored_bytes.total() / node_count
    *other_bytes, max_bytes = sorted(stored_bytes.values())
    assert max(other_bytes) <= 1.2 * mean_bytes
    primary_bytes = 60 * max(layer_sizes)
    assert max_bytes <= max(1.2 * mean_bytes, 1.01 * primary_bytes if primary_bytes <= 2 * mean_bytes else 0)


@pytest.mark.parametrize("node_count", [3, 5, 16, 20])
def test_one_node_holds_a_large_layer_of_all_members(node_count):
    layer_sizes = [5, 5, 10, 10] * 12 + [87]
    for seed in map(str, range(10)):
        placements = [place_layers(layer_sizes, node_count, index, seed) for index in range(60)]
        assert all(set.intersection(*holders) for holders in zip(*placements, strict=True))


@pytest.mark.parametrize("node_count", [3, 5, 16])
def test_one_node_holds_a_layer_of_all_members_and_one_holds_adjacent_layers_of_a_member(node_count):
    placements = [place_layers([100] * 24, node_count, member_index) for member_index in range(60)]
    for layer_index in range(24):
        assert set.intersection(*(placement[layer_index] for placement in placements))
    for placement in placements:
        assert all(placement[index] & placement[index + 1] for index in range(23))


def test_ring_neighbours_are_on_different_hosts():
    nodes = create_records([None] * 6, host="aabbcc")
    ring, hosts = build_ring(nodes, Redundancy(2)), {node.name: node.host for node in nodes}
    assert sorted(ring) == sorted(hosts)
    assert all(hosts[ring[index - 1]] != hosts[ring[index]] for index in range(len(ring)))


def place_round(nodes, seed):
    """Return the holders of 48 equal layers, by layer and by each of 60 members."""
    redundancy, nodes_by_name = compute_configured_redundancy(nodes), {node.name: node for node in nodes}
    ring = build_ring(nodes, redundancy)

    def place_chunk(span, member_index):
        names = list_candidates(ring, compute_position(span, member_index), span)
        return select_holders(
            [nodes_by_name[name] for name in names], redundancy, find_primary_node(ring, span)
        )

    return [[place_chunk(span, index) for index in range(60)] for span in compute_spans([1] * 48, seed)]


@pytest.mark.parametrize("replica_count", [2, 3])
@pytest.mark.parametrize("zones", ["aaabbbccc", "aabbc", "aaaaab", "aaabbb", "a" * 6 + "b" * 5 + "c" * 5])
def test_each_chunk_is_in_two_zones_and_each_layer_on_one_node(zones, replica_count):
    nodes = create_records(zones, replica_count)
    for layer in place_round(nodes, zones):
        assert set.intersection(*layer)
        for names in layer:
            assert len(names) == replica_count
            assert len({node.zone for node in nodes if node.name in names}) >= 2


@pytest.mark.parametrize("replica_count", [2, 3])
@pytest.mark.parametrize(
    ("zones", "disk_sizes"),
    [
        ([None] * 8, [1, 1, 1, 1, 4, 4, 4, 4]),
        ([None] * 7, [2, 3, 4, 5, 6, 7, 8]),
        ("aaabbbccc", [1, 2, 4] * 3),
        ("aaabbbccc", [4, 4, 4, 4, 4, 4, 1, 1, 1]),
        ("a" * 7 + "b" * 7 + "cc", [1] * 16),
    ],
)
def test_unequal_disks_and_zones_fill_evenly(zones, disk_sizes, replica_count):
    nodes = create_records(zones, replica_count, disk_bytes=disk_sizes)
    layers = place_round(nodes, "federation")
    assert all(set.intersection(*layer) for layer in layers)
    counts = Counter(name for layer in layers for names in layer for name in names)
    assert max(counts[node.name] / node.disk_bytes for node in nodes) <= 1.3 * counts.total() / sum(
        disk_sizes
    )


def create_descriptor(spec, stocked_class_count):
    required = {
        key: item for key, item in list_expected_tensors(spec, "kronecker").items() if item.is_required
    }
    tensors = []
    for key, item in (required | list_class_statistics(spec, stocked_class_count, 32)).items():
        tensors.append(create_tensor(key, item.dtypes[0], item.resolve_shape(32)))
    return UpdateDescriptor(sample_count=1, base_version=0, tensors=tensors)


@pytest.mark.parametrize("seed", ["a", "b", "c"])
def test_large_classifier_is_balanced_and_each_weight_has_one_node_for_any_stocked_classes(seed):
    spec = create_mlp_spec([1536] * 38 + [768, 20_000])
    ring = build_ring(create_records([None] * 16), Redundancy(2))
    stored_bytes, common_holders = Counter(), {}
    for member_index in range(20):
        descriptor = create_descriptor(spec, 500 + 1000 * member_index)
        plan = plan_upload("id", spec, descriptor, placement_seed=seed, member_index=member_index)
        for layout, position, span in zip(plan.layouts, plan.positions, plan.spans, strict=True):
            names = set(list_candidates(ring, position, span)[:2])
            stored_bytes.update(dict.fromkeys(names, layout.size))
            for block in layout.blocks:
                if block.key.startswith("weight/") and block.size > 2**20:
                    common_holders[block.key] = common_holders.get(block.key, names) & names
    assert all(common_holders.values())
    assert max(stored_bytes.values()) <= 1.15 * stored_bytes.total() / len(ring)


@pytest.mark.parametrize("has_own_rows", [False, True])
def test_each_quantised_tensor_and_the_statistics_have_one_node_for_any_stocked_classes(has_own_rows):
    spec = create_mlp_spec([1536] * 38 + [768, 20_000])
    ring, common_holders = build_ring(create_records([None] * 16), Redundancy(2)), {}
    for member_index in range(20):
        stocked_count = 6000 + 400 * member_index
        own_spec = spec.resize_classifier(stocked_count) if has_own_rows else spec
        descriptor = quantize_descriptor(create_descriptor(own_spec, stocked_count))
        plan = plan_upload("id", spec, descriptor, placement_seed="a", member_index=member_index)
        for layout, position, span in zip(plan.layouts, plan.positions, plan.spans, strict=True):
            names = set(list_candidates(ring, position, span)[:2])
            for block in layout.blocks:
                common_holders[block.key] = common_holders.get(block.key, names) & names
    assert all(common_holders.values())


def quantize_descriptor(descriptor):
    tensors = [
        create_tensor(item.key.replace("weight/", "change_codes/"), "I8", item.shape)
        if item.key.startswith("weight/") and len(item.shape) == 2
        else item
        for item in descriptor.tensors
    ]
    return UpdateDescriptor(sample_count=1, base_version=0, tensors=tensors)


def create_tensor(key, dtype, shape):
    entry = TensorEntry(key=key, dtype=dtype, shape=shape)
    digests = ("0" * 64,) * len(get_block_offsets(entry.byte_count))
    return TensorDescriptor(**entry.model_dump(), block_digests=digests)
