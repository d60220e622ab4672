"""Merges eight members that fine-tune a pretrained ViT, with the solver's products in float32 and in int16.

PYTHONPATH=. python experiments/int16-solver/compare_precision.py
"""

import copy

import numpy as np
import torch

from benchmarks.quality.tasks import TASKS
from benchmarks.quality.training import compute_logits, draw_batches
from fedmerge.merge.algorithms import build_task_graph
from fedmerge.merge.api import create_merge_result, prepare_merge
from fedmerge.merge.averaging.parameters import AveragingParameters
from fedmerge.merge.local_executor import run_task_graph
from fedmerge.torch import create_update, derive_spec

task = TASKS["pretrained-vit"]
data = task.create_data(0)
torch.manual_seed(0)
base_model, updates, results = task.create_model(data.class_count), [], []
base = {name: tensor.numpy().copy() for name, tensor in base_model.state_dict().items()}
for samples in data.members[:8]:
    model = copy.deepcopy(base_model)
    optimizer = torch.optim.AdamW(model.parameters(), 1e-4)
    batches = [(samples.inputs[batch], samples.labels[batch]) for batch in draw_batches(samples, 20, 16)]
    for inputs, labels in batches:
        torch.nn.functional.cross_entropy(compute_logits(model, inputs), labels).backward()
        optimizer.step()
        optimizer.zero_grad()
    updates.append(create_update(model, batches[:10], base_model=base))

plan, read_tensor = prepare_merge(derive_spec(base_model, data.test.inputs[:2]), updates, base)
for is_quantized in (False, True):
    graph = build_task_graph(plan, AveragingParameters(quantize_products=is_quantized))
    results.append(create_merge_result(graph, run_task_graph(graph, read_tensor, 1)))
    base_model.load_state_dict({name: torch.tensor(array) for name, array in results[-1].tensors.items()})
    with torch.no_grad():
        predictions = compute_logits(base_model.eval(), data.test.inputs[:1000]).argmax(1)
    print("J", results[-1].objective, "accuracy", (predictions == data.test.labels[:1000]).float().mean())
for name, exact in results[0].tensors.items():
    if exact.ndim > 1 and (change := np.linalg.norm(exact - base[name])):
        print(name, f"{np.linalg.norm(results[1].tensors[name] - exact) / change:.1e}")
