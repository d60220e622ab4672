# Runs against benchmarks/quality of release 0.1.0 (commit b3f9f77).
"""What the merge would gain from members' data. journal/design/merge-accuracy.md has the measurements.

``PYTHONPATH=. python experiments/merge-accuracy/oracle.py TASK LEARNING_RATE ROUND_COUNT``
"""

import copy
import sys

import torch
from torch import nn

from benchmarks.quality import training
from benchmarks.quality.merging import MergeAggregator
from benchmarks.quality.runs import METHODS, Run
from benchmarks.quality.simulation import execute_run
from benchmarks.quality.tasks import create_model, load_data
from fedmerge.torch import recipe

DAMPING = 0.15
SAMPLE_COUNT = 256


def get_module_name(layer):
    return layer.weight.rpartition(".")[0]


def create_folded_model(model, spec, state):
    folded = copy.deepcopy(model).eval()
    folded.load_state_dict(state)
    for layer in spec.layers:
        if layer.kind == "batch_norm":
            source, norm = get_module_name(spec.layers_by_name[layer.source_layer]), get_module_name(layer)
            folded.set_submodule(
                source, nn.utils.fuse_conv_bn_eval(folded.get_submodule(source), folded.get_submodule(norm))
            )
            folded.set_submodule(norm, nn.Identity())
    return folded.requires_grad_()


def record_layer(model, name, inputs):
    """Return the logits, the layer's input rows with a column of ones, and its output."""
    module, records = model.get_submodule(name), []
    with module.register_forward_hook(lambda _, arguments, output: records.append((arguments[0], output))):
        logits = training.compute_logits(model, inputs)
    rows, output = records[0]
    if isinstance(module, nn.Conv2d):
        rows = nn.functional.unfold(rows, module.kernel_size, 1, module.padding, module.stride).mT
    return logits, nn.functional.pad(rows.detach().flatten(0, -2), (0, 1), value=1), output


def create_gaussian_inputs(inputs, labels):
    """Draw each sample from a Gaussian with the mean and covariance of the samples that share its label."""
    outputs = torch.empty_like(inputs)
    for label in labels.unique():
        rows = inputs[labels == label]
        mixing = torch.randn(len(rows), len(rows)) / len(rows) ** 0.5
        outputs[labels == label] = rows.mean(0) + torch.tensordot(mixing, rows - rows.mean(0), 1)
    return outputs


INPUT_SOURCES = {
    "real": lambda inputs, labels: inputs,
    "class Gaussians": create_gaussian_inputs,
    "one Gaussian": lambda inputs, labels: create_gaussian_inputs(inputs, torch.zeros_like(labels)),
}


def solve_layer(output_factors, input_factors, right_side, solution):
    output_inverse, input_inverse = output_factors.sum(0).inverse(), input_factors.mean(0).inverse()
    residual, direction, previous_norm = right_side - (output_factors @ solution @ input_factors).sum(0), 0, 1
    for _ in range(6):
        preconditioned = output_inverse @ residual @ input_inverse
        norm = (residual * preconditioned).sum()
        direction, previous_norm = preconditioned + norm / previous_norm * direction, norm
        product = (output_factors @ direction @ input_factors).sum(0)
        step = norm / (direction * product).sum()
        solution, residual = solution + step * direction, residual - step * product
    return solution


class OracleAggregator(MergeAggregator):
    def __init__(self, run, data, model):
        super().__init__(run, data, model)
        self.data, self.model = data, model
        self.names = [get_module_name(layer) for layer in self.spec.layers if layer.supports_kronecker]

    def compute_accuracy(self, model):
        return round(
            100
            * training.compute_metrics(training.compute_test_logits(model, self.data), self.data)["accuracy"],
            1,
        )

    def compute_log_prior(self, samples):
        return recipe.compute_log_prior(samples.labels.bincount(minlength=self.class_count))

    def fine_tune_layer(self, state, name):
        model, samples = create_folded_model(self.model, self.spec, state), self.data.pool_members()
        parameters, log_prior = list(model.get_submodule(name).parameters()), self.compute_log_prior(samples)
        optimizer = torch.optim.Adam(parameters, 0.05 * parameters[0].std().item())
        schedule = torch.optim.lr_scheduler.LinearLR(optimizer, 1, 0, 150)
        for indices in torch.randint(len(samples), (150, 128)):
            logits = training.compute_logits(model, samples.inputs[indices]) + log_prior
            optimizer.zero_grad()
            nn.functional.cross_entropy(logits, samples.labels[indices]).backward(inputs=parameters)
            optimizer.step()
            schedule.step()
        return self.compute_accuracy(model)

    def regress_sequentially(self, state, updates, create_inputs):
        """Fit each layer to map the *merged* model's features to each member's own pre-activations."""
        merged = create_folded_model(self.model, self.spec, state)
        total_count, members = sum(update.sample_count for update in updates), []
        for update, samples in zip(updates, self.data.members, strict=True):
            tensors = {name: torch.tensor(array) for name, array in update.tensors.items()}
            inputs = create_inputs(samples.inputs[:SAMPLE_COUNT], samples.labels[:SAMPLE_COUNT])
            members.append((create_folded_model(self.model, self.spec, tensors), inputs, samples))
        for name in self.names:
            output_factors, input_factors, right_side, mean = [], [], 0, 0
            for member, inputs, samples in members:
                logits, own_rows, output = record_layer(member, name, inputs)
                probabilities = ((logits.detach() + self.compute_log_prior(samples)) / 2).softmax(1)
                probe = probabilities.sqrt() * torch.randn_like(probabilities).sign()
                (gradients,) = torch.autograd.grad(logits, output, probe - probabilities * probe.sum(1, True))
                gradients = (gradients.movedim(1, -1) if gradients.ndim == 4 else gradients).flatten(0, -2)
                rows, module = record_layer(merged, name, inputs)[1], member.get_submodule(name)
                weight = torch.column_stack([module.weight.flatten(1), module.bias]).detach()
                share, scale = len(samples) / total_count, rows.square().sum(0).mean()
                factor = gradients.T @ gradients / gradients.square().sum(0).mean()
                output_factors.append(share * (factor + DAMPING * torch.eye(len(factor))))
                input_factors.append(rows.T @ rows / scale + DAMPING * torch.eye(rows.shape[1]))
                right_side += output_factors[-1] @ (weight @ own_rows.T @ rows / scale + DAMPING * weight)
                mean += share * weight
            solution = solve_layer(torch.stack(output_factors), torch.stack(input_factors), right_side, mean)
            module = merged.get_submodule(name)
            module.weight.data, module.bias.data = (
                solution[:, :-1].reshape(module.weight.shape).clone(),
                solution[:, -1].clone(),
            )
        return self.compute_accuracy(merged)

    def aggregate_updates(self, updates, base_state):
        state, details = super().aggregate_updates(updates, base_state)
        print("merged", self.compute_accuracy(create_folded_model(self.model, self.spec, state)))
        print("  one layer fine-tuned", [self.fine_tune_layer(state, name) for name in self.names])
        for source, create_inputs in INPUT_SOURCES.items():
            print("  sequential,", source, self.regress_sequentially(state, updates, create_inputs))
        return state, details


if __name__ == "__main__":
    task, learning_rate, round_count = sys.argv[1], float(sys.argv[2]), int(sys.argv[3])
    run = Run(task, seed=1, round_count=round_count, learning_rate=learning_rate, **METHODS["fedmerge"])
    data = load_data(task, run.seed)
    execute_run(run, OracleAggregator(run, data, create_model(task, data.class_count, run.seed)))
