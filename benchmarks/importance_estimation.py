"""Time ``create_update`` against a training pass over the same samples, alternately.

    python benchmarks/importance_estimation.py [--device cuda] [--models resnet-50 vit-b16] [--samples N]

Weights and images are random: neither changes the cost.
"""

import argparse
import resource
import statistics
import time
from functools import partial

import torch
from torch import nn

import fedmerge.torch
from fedmerge.torch.model.inference import extract_logits

CLASS_COUNT = 100


def create_mlp():
    layers = [layer for _ in range(4) for layer in (nn.Linear(1024, 1024), nn.ReLU())]
    return nn.Sequential(*layers, nn.Linear(1024, CLASS_COUNT))


def create_transformers_model(model_type, **options):
    import transformers

    config = transformers.AutoConfig.for_model(model_type, num_labels=CLASS_COUNT, **options)
    return transformers.AutoModelForImageClassification.from_config(config)


def create_cnn():
    layers = []
    for input_count, output_count, stride in ((3, 16, 1), (16, 16, 1), (16, 32, 2), (32, 32, 1), (32, 64, 2)):
        layers += [
            nn.Conv2d(input_count, output_count, 3, stride, 1),
            nn.BatchNorm2d(output_count),
            nn.ReLU(),
        ]
    return nn.Sequential(*layers, nn.AdaptiveAvgPool2d(1), nn.Flatten(), nn.Linear(64, CLASS_COUNT))


# The factory, the shape of a sample, and the default sample count.
WORKLOADS = {
    "mlp": (create_mlp, (1024,), 2048),
    "cnn": (create_cnn, (3, 32, 32), 2048),
    "mobilenet-v2": (partial(create_transformers_model, "mobilenet_v2"), (3, 224, 224), 128),
    "resnet-50": (partial(create_transformers_model, "resnet"), (3, 224, 224), 128),
    "vit-b16": (partial(create_transformers_model, "vit"), (3, 224, 224), 64),
}


def train_epoch(model, loader, device):
    optimizer = torch.optim.SGD(model.parameters(), lr=1e-4, momentum=0.9)
    for inputs, labels in loader:
        optimizer.zero_grad()
        nn.functional.cross_entropy(extract_logits(model(inputs.to(device))), labels.to(device)).backward()
        optimizer.step()
    next(model.parameters()).sum().item()  # Waits for the device.


def measure_workload(name, arguments):
    factory, sample_shape, default_sample_count = WORKLOADS[name]
    sample_count = arguments.samples or default_sample_count
    torch.manual_seed(0)
    model = factory().to(arguments.device).train()
    inputs, labels = torch.randn(sample_count, *sample_shape), torch.arange(sample_count) % CLASS_COUNT
    loader = list(zip(inputs.split(arguments.batch_size), labels.split(arguments.batch_size), strict=True))
    train_epoch(model, loader, arguments.device)
    start = time.perf_counter()
    spec = fedmerge.torch.derive_spec(model, inputs[:1])
    print(f"{name}: {sample_count} samples, derive_spec {time.perf_counter() - start:.2f} s", flush=True)
    base_model = {key: tensor.cpu().numpy().copy() for key, tensor in model.state_dict().items()}
    create_update = partial(fedmerge.torch.create_update, model, loader, base_model=base_model)
    methods = {
        "training pass": partial(train_epoch, model, loader, arguments.device),
        "diagonal": partial(create_update, importance="diagonal"),
        "kronecker": partial(create_update, importance="kronecker"),
    }
    durations = {method: [] for method in methods}
    for _ in range(arguments.repeats):
        for method, run in methods.items():
            start = time.perf_counter()
            update = run()
            durations[method].append(time.perf_counter() - start)
            if update is not None:
                update.validate(spec, method)
    for method, seconds in durations.items():
        ratio = statistics.median(seconds) / statistics.median(durations["training pass"])
        print(f"  {method:14} {min(seconds):7.2f} to {max(seconds):7.2f} s, median {ratio:.2f}x", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--models", nargs="+", choices=WORKLOADS, default=list(WORKLOADS))
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--samples", type=int)
    parser.add_argument("--batch-size", type=int, default=32)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    for name in arguments.models:
        measure_workload(name, arguments)
    if arguments.device == "cuda":
        print(f"peak GPU memory {torch.cuda.max_memory_allocated() / 2**30:.1f} GiB")
    print(f"peak host memory {resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20:.1f} GiB")


if __name__ == "__main__":
    main()
