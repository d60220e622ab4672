"""Run variants of a federation with the plain mean and an exact discriminant, and print four accuracies each.

python -m experiments.local_training.screen WORKER_COUNT "model=vit margin=0" "model=cnn mode=pooled"
"""

import ast
import multiprocessing
import sys
import time
import traceback
from types import SimpleNamespace

import torch

from benchmarks.quality import baselines, discriminant, metrics, product_images, training
from experiments.local_training import proxy, variants

DEFAULTS = {
    "model": "cnn", "mode": "federated", "seed": 0, "label_skew": 1, "camera_skew": 1,
    "rate": 0.004, "rounds": 4, "momentum": 0.5, "drift": 1, "outer": 1.0, "exact_bn": 0, "share_power": 1.0,
    "steps": 300, "batch": 48, "rate_growth": 1.0, "device": "cpu", "calibrated": 0, **variants.DEFAULTS,
}  # fmt: skip


def parse_options(text):
    options = dict(DEFAULTS)
    for name, value in (item.split("=") for item in text.split()):
        assert name in options, name
        options[name] = value if value[0].isalpha() else ast.literal_eval(value)
    if options["margin"] is None:
        options["margin"] = 0.0 if options["model"] == "vit" else 2.0
    return SimpleNamespace(**options)


@torch.no_grad()
def fit_classifier(model, data):
    """Load the exact discriminant. Return the logit scale that calibrates rows of the product's length."""
    members = [discriminant.measure_statistics(model, samples, False) for samples in data.members]
    weight, bias = discriminant.compute_discriminant(members, model.classifier.weight)
    model.classifier.load_state_dict({"weight": weight, "bias": bias})
    picks = [(samples, torch.randperm(len(samples))[:200]) for samples in data.members]
    inputs, labels = torch.cat([s.inputs[i] for s, i in picks]), torch.cat([s.labels[i] for s, i in picks])
    features, logits = variants.run_model(model.eval(), inputs.float())
    scale = min(
        2 ** (k / 4) for k in range(-16, 8) if is_overconfident(logits * 2 ** (k / 4), labels) or k == 7
    )
    limit = 0.25 * features.norm(dim=1).mean() / model.classifier.weight.norm(dim=1).mean()
    model.classifier.weight *= min(scale, limit)
    model.classifier.bias *= min(scale, limit)
    return scale / float(min(scale, limit))


def is_overconfident(logits, labels):
    confidences, predictions = logits.softmax(dim=1).max(dim=1)
    return confidences.mean() > (predictions == labels).float().mean()


@torch.no_grad()
def measure_batch_norm(model, data):
    pooled = torch.cat([samples.inputs[torch.randperm(len(samples))[:200]] for samples in data.members])
    torch.optim.swa_utils.update_bn([pooled.float()], model)


def run_federation(options, model, data):
    names = [name for name, _ in model.named_parameters() if not name.startswith("classifier.")]
    state, mean_step, logit_scale = training.copy_state(model), None, 1.0
    corrections = [{} for _ in data.members]
    weights = [len(samples) ** options.share_power for samples in data.members]
    for round_index in range(options.rounds):
        start = state | {
            name: state[name] + options.momentum * mean_step[name] for name in names if mean_step
        }
        context = variants.prepare_round(options, model, data, round_index, logit_scale)
        states = []
        for index, samples in enumerate(data.members):
            model.load_state_dict(start)
            torch.manual_seed(1000 * round_index + index)
            variants.train_member(options, model, samples, context, corrections[index], options.steps)
            states.append(training.copy_state(model))
        mean = baselines.average_states(states, weights)
        mean_step = {name: mean[name] - state[name] for name in names}
        if options.drift:
            corrections = [
                {name: 0.9 * old.get(name, 0) + options.drift * (mean[name] - own[name]) for name in names}
                for old, own in zip(corrections, states, strict=True)
            ]
        model.load_state_dict(mean | {name: state[name] + options.outer * mean_step[name] for name in names})
        if options.exact_bn:
            measure_batch_norm(model, data)
        logit_scale = fit_classifier(model, data) ** options.calibrated
        state = training.copy_state(model)
        yield metrics.compute_metrics(model, data)["accuracy"]


def run_pooled(options, model, data):
    context = variants.prepare_round(options, model, data, 0, 1.0)
    step_count = options.steps * options.rounds * len(data.members)
    variants.train_member(options, model, data.pool_members(), context, {}, step_count)
    fit_classifier(model, data)
    yield metrics.compute_metrics(model, data)["accuracy"]


def run_variant(text):
    try:
        options, start_time = parse_options(text), time.process_time()
        torch.set_flush_denormal(True)
        torch.manual_seed(options.seed)
        if options.model == "full":
            data, model = product_images.create_data(options.seed), product_images.create_model(1000)
        else:
            data = proxy.create_data(options.seed, bool(options.label_skew), bool(options.camera_skew))
            model = proxy.create_model(options.model)
        data, model = (
            data.move_to_device(options.device),
            model.to(options.device, memory_format=torch.channels_last),
        )
        accuracies = (run_pooled if options.mode == "pooled" else run_federation)(options, model, data)
        figures = " ".join(f"{100 * accuracy:5.1f}" for accuracy in accuracies)
        print(f"{figures:>24} {time.process_time() - start_time:5.0f}s  {text}", flush=True)
    except Exception:
        print(text, traceback.format_exc(), flush=True)


if __name__ == "__main__":
    with multiprocessing.get_context("fork").Pool(int(sys.argv[1])) as pool:
        pool.map(run_variant, sys.argv[2:], chunksize=1)
