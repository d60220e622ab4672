"""GFLOP/s of one core for ViT-B's linear layers, by library. See journal/design/member-passes.md."""

import timeit
from functools import partial

import torch

SHAPES = [(2561, 768, 768), (2561, 768, 3072), (2561, 3072, 768)]  # 13 images of 197 tokens.


def main():
    torch.set_num_threads(1)
    for row_count, input_count, output_count in SHAPES:
        tensors = torch.randn(row_count, input_count), torch.randn(output_count, input_count)
        functions = {
            "MKL": partial(torch.nn.functional.linear, *tensors),
            "oneDNN": partial(torch.ops.mkldnn._linear_pointwise, *tensors, None, "none", [], ""),
            "bfloat16": partial(torch.nn.functional.linear, *(tensor.bfloat16() for tensor in tensors)),
        }
        for name, function in functions.items():
            seconds = min(timeit.repeat(function, number=1, repeat=5))
            rate = 2 * row_count * input_count * output_count / seconds / 1e9
            print(f"{row_count} x {input_count} x {output_count}, {name}: {rate:.0f}")


if __name__ == "__main__":
    main()
