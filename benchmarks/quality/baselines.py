"""The baselines. They import nothing from fedmerge, so a change to the product keeps their stored results.

A strategy has ``create_member(index)`` and ``aggregate_updates(updates, versions)``. The latter takes the
updates by member index and the versions by number, changes neither, and returns the next ``Version``.
A member has ``start_round``, ``attach_optimizer``, ``compute_loss`` and ``create_update``.
"""

from dataclasses import dataclass, field

import torch

from benchmarks.quality import training
from benchmarks.quality.metrics import compute_log_prior


@dataclass(frozen=True)
class Version:
    """``server_state`` belongs to the strategy, and ``details`` is recorded with the round's metrics.

    ``refitted_state`` is the previous version with the classifier that this round fitted to its features.
    """

    state: dict
    server_state: object = None
    details: dict = field(default_factory=dict)
    refitted_state: dict | None = None


@dataclass(frozen=True)
class BaselineUpdate:
    state: dict
    sample_count: int
    base_number: int
    statistics: dict | None = None


def average_states(states, weights):
    total_weight = sum(weights)
    return {
        name: sum(weight / total_weight * state[name] for weight, state in zip(weights, states, strict=True))
        for name in states[0]
    }


def compute_start_parameters(versions, number, names, momentum):
    """Return θ_t + momentum (θ_t - θ_t-1) for t = ``number``; the first version has no momentum."""
    state, previous_state = versions[number].state, versions.get(number - 1, versions[number]).state
    return {name: torch.lerp(state[name], previous_state[name], -momentum) for name in names}


class RecipeMember:
    """Trains with the adjusted loss, clipping and round momentum of the run."""

    def __init__(self, run, index, samples, class_count):
        self.run, self.index, self.samples = run, index, samples
        self.log_prior = compute_log_prior(
            training.count_drawn_labels(run, samples, class_count), run.prior_offset
        )

    def start_round(self, model, versions, base_number):
        """Load the starting point. Outside a federation, ``versions`` is empty."""
        self.parameters, self.base_number = dict(model.named_parameters()), base_number
        if base_number in versions:
            self.start = compute_start_parameters(
                versions, base_number, self.parameters, self.run.round_momentum
            )
            model.load_state_dict(versions[base_number].state | self.start)
        else:
            self.start = training.copy_state(model)

    def attach_optimizer(self, optimizer):
        optimizer.register_step_pre_hook(lambda optimizer, *_: self.adjust_gradients(optimizer))

    @torch.no_grad()
    def adjust_gradients(self, optimizer):
        if self.run.max_gradient_norm:
            torch.nn.utils.clip_grad_norm_(self.parameters.values(), self.run.max_gradient_norm, foreach=True)

    def compute_loss(self, logits, labels):
        """Return the cross-entropy of logits + log prior - margin at the label, with label smoothing."""
        if not self.run.is_logit_adjusted:
            return torch.nn.functional.cross_entropy(logits.float(), labels)
        logits = logits + self.log_prior
        if self.run.margin:
            logits.scatter_add_(1, labels[:, None], torch.full_like(logits[:, :1], -self.run.margin))
        log_probabilities = torch.log_softmax(logits, dim=1)
        prior_loss = -log_probabilities.sum(dim=0) @ self.log_prior.exp() / len(labels)
        label_loss = torch.nn.functional.nll_loss(log_probabilities, labels)
        return torch.lerp(label_loss, prior_loss, self.run.label_smoothing)

    def create_update(self, model):
        statistics = self.compute_statistics(model)
        return BaselineUpdate(training.copy_state(model), len(self.samples), self.base_number, statistics)

    def compute_statistics(self, model):
        return None


class FedAvg:
    """The sample-weighted mean. A late member's weight change is added to the round's starting point."""

    member_type = RecipeMember

    def __init__(self, run, data, model):
        self.run, self.data = run, data
        self.parameter_names = [name for name, _ in model.named_parameters()]

    def create_member(self, index):
        return self.member_type(self.run, index, self.data.members[index], self.data.class_count)

    def aggregate_updates(self, updates, versions):
        states = [self.rebase_state(update, versions) for update in updates.values()]
        return Version(average_states(states, [update.sample_count for update in updates.values()]))

    def rebase_state(self, update, versions):
        if update.base_number == max(versions, default=0):
            return update.state
        old_start, new_start = (
            compute_start_parameters(versions, number, self.parameter_names, self.run.round_momentum)
            for number in (update.base_number, max(versions))
        )
        return update.state | {
            name: update.state[name] - old_start[name] + new_start[name] for name in new_start
        }


class ScaffoldMember(RecipeMember):
    """Applies the correction c - c_k in every step, and measures its next control variate c_k.

    With ``run.correction_target`` "gradients", the correction is added to the clipped gradient. With
    "weights", the weights move by -learning rate x correction, past the optimizer's preconditioner.
    c_k is (start - weights) / (sum of effective step sizes) - correction. That is no gradient for AdamW, so
    there a gradient correction uses the mean of the clipped gradients.
    """

    def start_round(self, model, versions, base_number):
        super().start_round(model, versions, base_number)
        server_state = versions[base_number].server_state if base_number in versions else None
        mean_variate, variates = server_state or (None, {})
        self.corrections = {name: torch.zeros_like(parameter) for name, parameter in self.parameters.items()}
        if self.index in variates and base_number + 1 >= self.run.first_corrected_round:
            self.corrections = {
                name: mean_variate[name] - variates[self.index][name] for name in mean_variate
            }
        self.is_summing = self.run.optimizer == "adamw" and self.run.correction_target == "gradients"
        self.gradient_sums = {name: torch.zeros_like(self.parameters[name]) for name in self.corrections}
        self.names = {parameter: name for name, parameter in self.parameters.items()}
        self.step_size_sums, self.step_count = dict.fromkeys(self.parameters, 0.0), 0

    @torch.no_grad()
    def adjust_gradients(self, optimizer):
        super().adjust_gradients(optimizer)
        self.step_count += 1
        for group in optimizer.param_groups:
            momentum = group.get("momentum", 0.0)
            step_size = group["lr"] * (1 - momentum**self.step_count) / (1 - momentum)
            parameters = group["params"]
            names, gradients = [self.names[p] for p in parameters], [p.grad for p in parameters]
            corrections = [self.corrections[name] for name in names]
            for name in names:
                self.step_size_sums[name] += step_size
            if self.is_summing:
                torch._foreach_add_([self.gradient_sums[name] for name in names], gradients)
            if self.run.correction_target == "gradients":
                torch._foreach_add_(gradients, corrections)
            else:
                torch._foreach_add_(parameters, corrections, alpha=-step_size)

    @torch.no_grad()
    def compute_statistics(self, model):
        if self.is_summing:
            return {name: total / self.step_count for name, total in self.gradient_sums.items()}
        return {
            name: (self.start[name] - parameter) / self.step_size_sums[name] - self.corrections[name]
            for name, parameter in self.parameters.items()
        }


class Scaffold(FedAvg):
    """c is the sample-weighted mean of every member's latest c_k, so an absent member's c_k stays in it."""

    member_type = ScaffoldMember

    def aggregate_updates(self, updates, versions):
        state = super().aggregate_updates(updates, versions).state
        _, variates = versions[max(versions)].server_state or (None, {})
        variates = variates | {index: update.statistics for index, update in updates.items()}
        sample_counts = [len(self.data.members[index]) for index in variates]
        return Version(state, (average_states(list(variates.values()), sample_counts), variates))
