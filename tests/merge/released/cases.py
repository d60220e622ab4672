"""Synthetic rounds that reach every rule of algorithm 2. Their digests are committed, so never edit a case.

Only uniform variates and elementwise arithmetic are used, so the inputs have the same bits on every CPU.
"""

import random
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from fedmerge import ModelSpec, Update, create_mlp_spec
from fedmerge.formats.dtypes import NUMPY_DTYPES
from fedmerge.formats.merge_request import MergeRequest, ModelReference, RequestInput
from fedmerge.formats.settings import MergeSettings
from fedmerge.formats.tensor_file import compute_model_digest
from fedmerge.formats.update import encode_row_names
from fedmerge.merge.api import merge_updates, run_merge_request
from fedmerge.merge.permutation import permute_tensor

BASE_VERSION = 5

merge_with_algorithm_2 = partial(merge_updates, algorithm_version=2)


@dataclass(frozen=True)
class Input:
    """How an update derives from its base. ``step`` is its change, relative to the scale of each tensor."""

    sample_count: int = 3000
    step: float = 0.1
    gain: float | None = 0.3
    age: int = 0
    is_carried: bool = False
    is_drift_corrected: bool = True
    is_permuted: bool = False
    base_fraction: float = 1.0
    """The part of the starting point that is the base; the remainder is an unrelated model."""
    scaled_suffix: str = ""
    scale: float = 1.0
    """Multiplies the floating-point tensors whose names end with ``scaled_suffix``."""
    activation_scale: float = 1.0
    factor_diagonal_scale: float = 1.0
    """At 0, the Kronecker factors have a low rank, so that the solver takes all its steps."""
    statistics: str | None = "sparse"
    class_fraction: float = 0.7
    mislabelled_fraction: float = 0.0
    class_mean_noise: float = 0.3


@dataclass(frozen=True)
class Case:
    spec: ModelSpec
    inputs: tuple[Input, ...]
    importance: str = "kronecker"
    has_base: bool = True
    frozen_prefixes: tuple[str, ...] = ()
    seed: int = 0
    zero_prefixes: tuple[str, ...] = ()
    """Tensors that are 0 in the base, but for their first unit."""


def create_network_spec(class_count=24):
    """Return a spec with folded and unfolded BatchNorms, a spectral norm, a tied tensor and buffers."""
    document = {"tensors": [], "layers": [], "classifier": "head"}

    def add_tensor(name, shape, role, groups=(), dtype="F32", **fields):
        groups = (*groups, None, None, None)[: len(shape)] if groups else ()
        axes = [[{"group": group}] if group else [] for group in groups]
        document["tensors"].append(dict(name=name, shape=shape, dtype=dtype, role=role, axes=axes, **fields))

    def add_layer(name, kind, shape, groups, roles=("weight", "bias"), **fields):
        for role in roles:
            add_tensor(f"{name}.{role}", shape if role == "weight" else shape[:1], role, groups)
        document["layers"].append({"name": name, "kind": kind, **{r: f"{name}.{r}" for r in roles}, **fields})

    for name, kind, shape, groups, is_folded in (
        ("stem", "convolution", (12, 3, 3, 3), ("stem",), True),
        ("block", "convolution", (10, 12, 3, 3), ("block", "stem"), False),
        ("depthwise", "grouped_convolution", (10, 1, 3, 3), ("block",), True),
    ):
        add_layer(name, kind, shape, groups)
        roles = ("weight", "bias", "running_mean", "running_var")
        fields = {"source_layer": name, "is_only_consumer": is_folded}
        add_layer(f"{name}_norm", "batch_norm", shape[:1], groups, roles, **fields)
    add_layer("hidden", "linear", (16, 10), ("hidden", "block"))
    add_layer("layer_norm", "normalization", (16,), ("hidden",))
    add_layer("head", "linear", (class_count, 16), (None, "hidden"))
    add_layer("spectral", "linear", (7, 6), (), ("weight",))
    add_tensor("alias", (7, 6), "weight", tied_to="spectral.weight")
    for name, size in (("spectral.u", 7), ("spectral.v", 6), ("range", 4)):
        add_tensor(name, (size,), "buffer")
    add_tensor("counters", (32,), "buffer", dtype="I64")
    document["groups"] = [{"name": n, "size": s} for n, s in (("stem", 12), ("block", 10), ("hidden", 16))]
    document["spectral_norms"] = [
        {"weight": "spectral.weight", "left_vector": "spectral.u", "right_vector": "spectral.v"}
    ]
    return ModelSpec.model_validate(document)


def name_classes(spec):
    return spec.name_classes(f"product-{index}" for index in range(spec.class_count))


def remove_biases(spec):
    document = spec.model_dump()
    document["tensors"] = [tensor for tensor in document["tensors"] if tensor["role"] != "bias"]
    document["layers"] = [layer | {"bias": None} for layer in document["layers"]]
    return ModelSpec.model_validate(document)


def draw_signed(generator, shape):
    return 2 * generator.random(shape) - 1


def draw_order(generator, size):
    return np.argsort(generator.random(size), kind="stable")


def perturb_model(spec, model, step, generator, frozen_prefixes=()):
    """Return ``model`` plus noise of the relative size ``step``. The model None gives a random one."""
    tensors = {}
    for tensor in spec.tensors:
        noise, is_variance = step * draw_signed(generator, tensor.shape), tensor.role == "running_var"
        is_gain = tensor.role == "weight" and len(tensor.shape) == 1
        start = model[tensor.name].astype(np.float64) if model else float(is_variance or is_gain)
        if tensor.tied_to:
            values = tensors[tensor.tied_to]
        elif tensor.name.startswith(frozen_prefixes):
            values = start
        elif tensor.dtype == "I64":
            values = start + (noise > 0)
        else:
            values = start * (1 + noise * noise) if is_variance else start + noise / 2
        tensors[tensor.name] = np.asarray(values).astype(NUMPY_DTYPES[tensor.dtype])
    return tensors


def select_classes(spec, model, rows):
    return {name: array[rows] if name in spec.class_tensor_names else array for name, array in model.items()}


def create_weights(spec, base, item, generator, frozen_prefixes):
    if item.base_fraction < 1:
        other, fraction = perturb_model(spec, None, 1, generator), item.base_fraction
        base = {name: fraction * array + (1 - fraction) * other[name] for name, array in base.items()}
    tensors = perturb_model(spec, base, item.step, generator, frozen_prefixes)
    for tensor in spec.tensors:
        if (tensor.tied_to or tensor.name).endswith(item.scaled_suffix) and tensor.dtype != "I64":
            tensors[tensor.name] = (tensors[tensor.name] * item.scale).astype(NUMPY_DTYPES[tensor.dtype])
    return tensors


def create_importance(spec, tensors, importance, scale, generator):
    arrays = {}
    for layer in spec.layers:
        if importance == "kronecker" and layer.supports_kronecker:
            output_count, input_count = len(tensors[layer.weight]), tensors[layer.weight][0].size
            factors = {
                "input_mean": scale * draw_signed(generator, input_count),
                "input_basis": scale * draw_signed(generator, (3, input_count)),
                "input_diagonal": scale * scale * generator.random(input_count),
                "output_basis": draw_signed(generator, (3, output_count)),
                "output_diagonal": generator.random(output_count),
            }
            arrays |= {f"kronecker/{layer.name}/{name}": values for name, values in factors.items()}
        else:
            names = filter(None, (layer.weight, layer.bias))
            arrays |= {f"fisher/{name}": generator.random(tensors[name].shape) for name in names}
    return {key: values.astype(np.float32) for key, values in arrays.items()}


def create_class_statistics(base_rows, item, generator):
    """Return means near multiples of ``base_rows``, so that the base recognises most classes."""
    class_count, feature_count = base_rows.shape
    classes = np.sort(draw_order(generator, class_count)[: max(1, int(item.class_fraction * class_count))])
    sources, mislabelled_count = classes.copy(), int(item.mislabelled_fraction * len(classes))
    sources[:mislabelled_count] = np.roll(sources[:mislabelled_count], 1)
    noise = item.class_mean_noise * draw_signed(generator, (len(classes), feature_count))
    means = item.activation_scale * (3 * base_rows[sources].astype(np.float64) + noise)
    counts = 0.2 + np.floor(400 * np.square(generator.random(len(classes)))) / 4
    basis = item.activation_scale * draw_signed(generator, (3, feature_count)) / 2
    diagonal = item.activation_scale * item.activation_scale * generator.random(feature_count) / 4
    arrays = {"covariance_basis": basis, "covariance_diagonal": diagonal}
    if item.statistics == "dense":
        arrays |= {"class_counts": np.zeros(class_count), "class_means": np.zeros(base_rows.shape)}
        arrays["class_counts"][classes], arrays["class_means"][classes] = 10 * counts, means
        return {f"classifier/{name}": values.astype(np.float32) for name, values in arrays.items()}
    arrays |= {"counts": counts, "feature_mean": draw_signed(generator, feature_count) / 4}
    arrays = {name: values.astype(np.float32) for name, values in arrays.items()}
    arrays |= {"classes": classes.astype(np.int32), "means": means.astype(NUMPY_DTYPES["BF16"])}
    return {f"class_statistics/{name}": values for name, values in arrays.items()}


def create_update(spec, base, base_version, item, importance, generator, frozen_prefixes=()):
    tensors, arrays = create_weights(spec, base, item, generator, frozen_prefixes), {}
    if item.is_permuted:
        orders = {group.name: draw_order(generator, group.size) for group in spec.groups}
        tensors, base = (
            {tensor.name: permute_tensor(model[tensor.name], tensor, orders) for tensor in spec.tensors}
            for model in (tensors, base)
        )
    if spec.class_names:
        # No input holds the first class.
        rows = 1 + draw_order(generator, spec.class_count - 1)[: spec.class_count * 4 // 5]
        tensors, base = select_classes(spec, tensors, rows), select_classes(spec, base, rows)
        arrays["catalog/class_names"] = encode_row_names(tuple(spec.class_names[row] for row in rows))
    arrays |= {f"weight/{name}": array for name, array in tensors.items()}
    arrays |= create_importance(spec, tensors, importance, item.activation_scale, generator)
    arrays |= {key: a * item.factor_diagonal_scale for key, a in arrays.items() if key.endswith("_diagonal")}
    if importance == "kronecker" and item.statistics:
        arrays |= create_class_statistics(base[spec.class_tensor_names[0]], item, generator)
    if importance == "kronecker" and item.gain is not None:
        arrays["training/accuracy_gain"] = np.array(item.gain, np.float32)
    if item.is_drift_corrected:
        arrays["training/drift_corrected"] = np.array(True)
    return Update(arrays, item.sample_count, base_version)


def create_bases(case, generator):
    """Return the spec and the model of each age. The catalog of an older base lacks the last classes."""
    bases, model = {}, perturb_model(case.spec, None, 1, generator)
    for name in filter(lambda name: name.startswith(case.zero_prefixes), model):
        model[name][1:] = 0
    for age in sorted({0, *(item.age for item in case.inputs)}):
        spec = case.spec
        if spec.class_names and age:
            spec = spec.resize_classifier(spec.class_count - age, spec.class_names[:-age])
        older = perturb_model(case.spec, model, 0.15 * age, generator, case.frozen_prefixes)
        bases[age] = spec, select_classes(spec, older, slice(spec.class_count))
    return bases


def merge_case(case, algorithm_version=2, thread_count=1):
    """Merge ``case`` as a replay does. Return the result, and the updates in the order of its inputs."""
    generator = np.random.default_rng(case.seed)
    bases = create_bases(case, generator)
    references = {
        age: ModelReference(
            version=BASE_VERSION - age, model_digest=compute_model_digest(model), spec_digest=spec.digest
        )
        for age, (spec, model) in bases.items()
        if case.has_base
    }
    updates, inputs = [], []
    for index, item in enumerate(case.inputs):
        (spec, base), version = bases[item.age], BASE_VERSION - item.age
        update = create_update(spec, base, version, item, case.importance, generator, case.frozen_prefixes)
        updates.append(update)
        inputs.append(
            RequestInput(
                kind="carried" if item.is_carried else "current",
                member=f"member-{index}",
                digest=update.digest,
                spec_digest=spec.digest,
                base_version=version,
                base_digest=references[item.age].model_digest if references else None,
                age=item.age,
            )
        )
    request = MergeRequest(
        algorithm_version=algorithm_version,
        spec_digest=case.spec.digest,
        settings=MergeSettings(importance=case.importance, realignment_count=2),
        base=references.get(0),
        old_bases=tuple(reference for age, reference in references.items() if age),
        inputs=tuple(inputs),
    )
    specs = {spec.digest: spec for spec, _ in bases.values()}
    models = {BASE_VERSION - age: model for age, (_, model) in bases.items()}
    return run_merge_request(request, specs, updates, models, thread_count), updates


NETWORK_SPEC, MLP_SPEC = create_network_spec(), create_mlp_spec((10, 16, 24))


def create_inputs(count=5, *others, **fields):
    sample_counts = (3000, 900, 5000, 20_000, 2500, 7000)
    return (*(Input(**{"sample_count": sample_counts[i % 6]} | fields) for i in range(count)), *others)


def list_named_cases():
    stale_inputs = Input(age=1), Input(age=1, is_carried=True), Input(age=3, is_carried=True)
    faulty_inputs = {
        "discounted": Input(step=0.2),
        "untrusted": Input(step=0.45),
        "rejected-distance": Input(step=2),
        "rejected-norm": Input(scaled_suffix="stem_norm.running_mean", scale=900),
        "rejected-random": Input(base_fraction=0),
        "exploded-buffer": Input(scaled_suffix="range", scale=110),
        "large-buffer": Input(scaled_suffix="range", scale=90),
        "permuted": Input(is_permuted=True),
        "not-drift-corrected": Input(is_drift_corrected=False),
    }
    cases = {name: Case(NETWORK_SPEC, create_inputs(5, item)) for name, item in faulty_inputs.items()}
    cases |= {f"{count}-inputs": Case(NETWORK_SPEC, create_inputs(count)) for count in (1, 2, 3, 4, 19, 70)}
    cases |= {
        "late": Case(NETWORK_SPEC, create_inputs(4, Input(age=2))),
        "late-permuted": Case(NETWORK_SPEC, create_inputs(3, Input(age=2, is_permuted=True))),
        "carried": Case(NETWORK_SPEC, create_inputs(4, *stale_inputs[1:])),
        "late-and-carried": Case(NETWORK_SPEC, create_inputs(4, *stale_inputs)),
        "carried-after-rollback": Case(NETWORK_SPEC, create_inputs(4, Input(is_carried=True))),
        "catalog": Case(name_classes(NETWORK_SPEC), create_inputs(6)),
        "catalog-growth": Case(name_classes(NETWORK_SPEC), create_inputs(5, *stale_inputs, Input(step=0.3))),
        "catalog-without-base": Case(name_classes(NETWORK_SPEC), create_inputs(), has_base=False),
        "frozen-backbone": Case(NETWORK_SPEC, create_inputs(), frozen_prefixes=("stem", "block", "spectral")),
        "frozen-weights": Case(NETWORK_SPEC, create_inputs(), frozen_prefixes=("stem.", "hidden.weight")),
        "frozen-norm": Case(NETWORK_SPEC, create_inputs(), frozen_prefixes=("stem_norm", "block_norm.run")),
        "frozen-classifier": Case(NETWORK_SPEC, create_inputs(), frozen_prefixes=("head",)),
        "untrained-majority": Case(NETWORK_SPEC, create_inputs(3, Input(step=0.01), step=0)),
        "independent": Case(NETWORK_SPEC, create_inputs(11, base_fraction=0), has_base=False),
        "all-permuted": Case(NETWORK_SPEC, create_inputs(is_permuted=True)),
        "bfloat16": Case(create_mlp_spec((9, 40, 5), "BF16"), create_inputs(4, Input(age=1))),
        "float16": Case(create_mlp_spec((9, 40, 5), "F16"), create_inputs(4, Input(age=1))),
        "no-biases": Case(remove_biases(MLP_SPEC), create_inputs()),
        "large-layers": Case(create_mlp_spec((1024, 1024, 900, 8)), create_inputs(4, gain=0.9)),
    }
    cases |= {f"{name}-diagonal": replace(case, importance="diagonal") for name, case in cases.items()}
    for gain in (None, -0.1, 0.05, 0.2, 0.4, 0.68, 0.72, 1.0):
        cases[f"gain-{gain}"] = Case(NETWORK_SPEC, create_inputs(gain=gain))
    noisy_stale_input = Input(age=2, is_carried=True, class_mean_noise=1.5)
    return cases | {
        "dense-statistics": Case(NETWORK_SPEC, create_inputs(3, Input(), statistics="dense")),
        "no-statistics": Case(NETWORK_SPEC, create_inputs(statistics=None)),
        "rejected-labels": Case(NETWORK_SPEC, create_inputs(5, Input(mislabelled_fraction=1))),
        "large-activations": Case(NETWORK_SPEC, create_inputs(5, Input(activation_scale=3))),
        "many-classes": Case(create_mlp_spec((4, 24, 9000)), create_inputs(4, noisy_stale_input)),
        "many-features": Case(create_mlp_spec((4200, 12)), create_inputs(3, noisy_stale_input)),
    }


def list_boundary_cases():
    """Return cases at the sizes and fractions at which the algorithm changes its method."""
    equal_units = {"frozen_prefixes": ("layers.0.bias",), "zero_prefixes": ("layers.0.bias",)}
    unrelated_inputs = create_inputs(3, base_fraction=0)
    cases = {
        "equal-frozen-units": Case(MLP_SPEC, create_inputs(step=9), "diagonal", False, **equal_units),
        "float32-reference": Case(create_mlp_spec((256, 256, 4)), unrelated_inputs, has_base=False),
        "solver-steps": Case(
            create_mlp_spec((1024, 1024, 600)), create_inputs(9, gain=1, factor_diagonal_scale=0)
        ),
        "row-blocks": Case(create_mlp_spec((700, 2100, 600)), create_inputs(4)),
        "dense-whitening": Case(create_mlp_spec((4096, 6)), create_inputs(3)),
        "tested-classes": Case(
            create_mlp_spec((40, 512)), create_inputs(3, *(Input(mislabelled_fraction=0.21),) * 6)
        ),
        "moved-quarter": Case(MLP_SPEC, create_inputs(3, Input(base_fraction=0), step=0.6), has_base=False),
    }
    for count in (12, 13):  # With and without realignment.
        inputs = create_inputs(count, *(Input(sample_count=100, base_fraction=0),) * 4)
        cases[f"4-of-{count + 4}-moved"] = Case(NETWORK_SPEC, inputs, has_base=False)
    for class_count in (6000, 8192, 33_000):
        for seed in range(3):
            inputs = create_inputs(3, class_mean_noise=0.5 * seed)
            cases[f"{class_count}-classes-{seed}"] = Case(
                create_mlp_spec((24, class_count)), inputs, seed=seed
            )
    return cases


def draw_case(seed):
    """Return a small round with faults of random kinds and sizes, so that some lie near each threshold."""
    generator = random.Random(seed)

    def choose(*options):
        return options[int(generator.random() * len(options))]

    def draw_ratio(max_exponent):
        return (1 + generator.random()) * choose(*(1 << exponent for exponent in range(max_exponent)))

    step, gain, size_exponent = 0.005 * draw_ratio(6), generator.random(), choose(1, 4, 10)
    noise, size_dependence = choose(0.3, 1.0, 2.0), choose(0, 0, 0.02)
    inputs = []
    for index in range(choose(2, 3, 3, 4, 5, 7)):
        size = draw_ratio(size_exponent)
        item = Input(
            sample_count=int(20 * size),
            step=step * (1 + size_dependence * size + generator.random() / 2),
            gain=gain,
            class_fraction=choose(0.15, 0.5, 0.8, 1.0),
            class_mean_noise=noise,
        )
        fault = choose(
            {"step": item.step * draw_ratio(2)},
            {"step": item.step * draw_ratio(5)},
            {"scale": draw_ratio(5)},
            {"scale": draw_ratio(7), "scaled_suffix": "0.bias"},
            {"base_fraction": generator.random() / 2},
            {"mislabelled_fraction": generator.random()},
            {"activation_scale": draw_ratio(2)},
            {"age": choose(1, 2, 3), "is_carried": choose(False, True)},
        )
        inputs.append(replace(item, **fault) if index and generator.random() < 0.5 else item)
    return Case(
        MLP_SPEC, tuple(inputs), choose("kronecker", "kronecker", "diagonal"), seed % 16 > 0, seed=seed
    )


def draw_wide_case(seed):
    """Like ``draw_case``, with changes that grow with sample counts of a wide range."""
    case, generator = draw_case(seed), random.Random(-seed)
    inputs, scale, base_fraction = [], generator.random() / 4, min(1, 0.4 + 3 * generator.random())
    for item in case.inputs:
        root = 1 + 30 * generator.random() * generator.random() * generator.random()
        fields = {"sample_count": int(20 * root * root), "step": item.step * root * scale}
        inputs.append(replace(item, base_fraction=min(item.base_fraction, base_fraction), **fields))
    return replace(case, inputs=tuple(inputs))


NAMED_CASES = list_named_cases() | list_boundary_cases()
RANDOM_CASES = {f"random-{seed}": draw_case(seed) for seed in range(400)}
# Each of these seeds lies within 10% of a threshold that no other case is near.
RANDOM_CASES |= {f"random-{seed}": draw_case(seed) for seed in (505, 593, 1005, 1133)}
RANDOM_CASES |= {
    f"random-wide-{seed}": draw_wide_case(seed)
    for seed in (403, 409, 435, 521, 573, 631, 763, 1533, 1789, 2378)
}
