"""The architectures of the speed benchmarks. As a program, it writes one's spec for machines without torch.

python -m benchmarks.merge.models --model vit-b-16 --classes 20000 spec.json
"""

import argparse
from pathlib import Path

from benchmarks.merge.updates import create_benchmark_spec
from fedmerge.formats.spec import ModelSpec

ARCHITECTURES = {"resnet-50": "resnet", "vit-b-16": "vit"}  # The default configurations of transformers.


def add_model_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument_group("model").add_argument
    add("--model", choices=["mlp", *ARCHITECTURES], default="mlp")
    add("--width", type=int, default=2048, help="of the MLP")
    add("--layers", type=int, default=24, help="of the MLP")
    add("--classes", type=int, default=1000, help="of the other models")
    add("--spec", type=Path, help="a spec file, instead of --model")


def create_spec(arguments: argparse.Namespace) -> ModelSpec:
    if arguments.spec:
        return ModelSpec.load(arguments.spec)
    if arguments.model == "mlp":
        return create_benchmark_spec(arguments.width, arguments.layers)
    import torch
    import transformers

    from fedmerge.torch import derive_spec

    config = transformers.AutoConfig.for_model(ARCHITECTURES[arguments.model], num_labels=arguments.classes)
    model = transformers.AutoModelForImageClassification.from_config(config)
    return derive_spec(model, torch.zeros(2, 3, 224, 224))


if __name__ == "__main__":
    main_parser = argparse.ArgumentParser(prog="python -m benchmarks.merge.models", description=__doc__)
    add_model_arguments(main_parser)
    main_parser.add_argument("output_path", type=Path)
    options = main_parser.parse_args()
    create_spec(options).save(options.output_path)
