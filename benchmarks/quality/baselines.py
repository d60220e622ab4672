"""The baselines. They import nothing from fedmerge, so a change to the product keeps their stored results.

A strategy has ``create_member(index)`` and ``aggregate_updates(updates, versions)``. The latter takes the
updates by member index and the versions by number, changes neither, and returns the next ``Version``.
A member has ``start_round``, ``attach_optimizer``, ``compute_loss`` and ``create_update``.
"""

from dataclasses import dataclass, field

import torch

from benchmarks.quality import training
from benchmarks.quality.metrics import compute_log_prior

FISHER_SAMPLE_COUNT = 256
FISHER_DAMPING = 0.01


@dataclass(frozen=True)
class Version:
    """``server_state`` belongs to the strategy, and ``details`` is recorded with the round's metrics."""

    state: dict
    server_state: object = None
    details: dict = field(default_factory=dict)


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
    """Trains with the adjusted loss, clipping and round momentum of the run, and with FedProx's term."""

    def __init__(self, run, index, samples, class_count):
        self.run, self.index, self.samples = run, index, samples
        self.log_prior = compute_log_prior(samples.labels.bincount(minlength=class_count), run.prior_offset)

    def start_round(self, model, versions, base_number):
        """Load the starting point. From independent starts, ``versions`` has no version 0."""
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
        if self.run.proximal_weight:
            for name, parameter in self.parameters.items():
                parameter.grad.add_(parameter - self.start[name], alpha=self.run.proximal_weight)

    def compute_loss(self, logits, labels):
        """Return the cross-entropy of logits + log prior - margin at the label, with label smoothing."""
        if not self.run.is_logit_adjusted:
            return torch.nn.functional.cross_entropy(logits.float(), labels)
        logits = logits + self.log_prior
        if self.run.margin:
            logits.scatter_add_(1, labels[:, None], torch.full_like(logits[:, :1], -self.run.margin))
        log_probabilities = torch.log_softmax(logits, dim=1)
        prior_loss = -(log_probabilities @ self.log_prior.exp()).mean()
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


class FedAvgM(FedAvg):
    """Adds heavy-ball momentum on the server: θ_t+1 = mean + server_momentum (θ_t - θ_t-1)."""

    def aggregate_updates(self, updates, versions):
        state = super().aggregate_updates(updates, versions).state
        number = max(versions, default=0)
        if number - 1 in versions:
            for name in self.parameter_names:
                step = versions[number].state[name] - versions[number - 1].state[name]
                state[name] += self.run.server_momentum * step
        return Version(state)


class FedAdam(FedAvg):
    """Applies Adam with bias correction, β₁ = ``server_momentum`` and β₂ = 0.99 to the mean weight change."""

    def aggregate_updates(self, updates, versions):
        state = super().aggregate_updates(updates, versions).state
        if not versions:
            return Version(state)
        latest = versions[max(versions)]
        step_count, moments = latest.server_state or (0, dict.fromkeys(self.parameter_names, (0.0, 0.0)))
        step_count, moments, momentum = step_count + 1, dict(moments), self.run.server_momentum
        for name, (mean, square) in moments.items():
            change = state[name] - latest.state[name]
            mean, square = momentum * mean + (1 - momentum) * change, 0.99 * square + 0.01 * change**2
            moments[name] = mean, square
            direction = mean / (1 - momentum**step_count) / ((square / (1 - 0.99**step_count)).sqrt() + 1e-3)
            state[name] = latest.state[name] + self.run.server_learning_rate * direction
        return Version(state, (step_count, moments))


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
        if not versions:  # Control variates from independent starts belong to different models.
            return Version(state)
        _, variates = versions[max(versions)].server_state or (None, {})
        variates = variates | {index: update.statistics for index, update in updates.items()}
        sample_counts = [len(self.data.members[index]) for index in variates]
        return Version(state, (average_states(list(variates.values()), sample_counts), variates))


class FisherMember(RecipeMember):
    def compute_statistics(self, model):
        """Return the diagonal Fisher information, from labels that are sampled from the model."""
        model.eval()
        parameters = list(self.parameters.values())
        sums = [torch.zeros_like(parameter) for parameter in parameters]
        indices = torch.randperm(len(self.samples))[:FISHER_SAMPLE_COUNT]
        for inputs in self.samples.inputs[indices].split(1):
            logits = training.compute_logits(model, inputs) + self.log_prior
            label = (logits - torch.empty_like(logits).exponential_().log()).argmax(dim=1)
            gradients = torch.autograd.grad(torch.nn.functional.cross_entropy(logits, label), parameters)
            torch._foreach_addcmul_(sums, gradients, gradients, value=1 / len(indices))
        return dict(zip(self.parameters, sums, strict=True))


class FisherAveraging(FedAvg):
    """Weights each parameter by sample count x (Fisher information + damping x the tensor's mean of it)."""

    member_type = FisherMember

    def aggregate_updates(self, updates, versions):
        state = super().aggregate_updates(updates, versions).state
        states = [self.rebase_state(update, versions) for update in updates.values()]
        for name in self.parameter_names:
            weights = [update.statistics[name] for update in updates.values()]
            damping = FISHER_DAMPING * sum(weight.mean() for weight in weights) / len(weights) + 1e-30
            weights = [u.sample_count * (w + damping) for u, w in zip(updates.values(), weights, strict=True)]
            state[name] = sum(w * s[name] for w, s in zip(weights, states, strict=True)) / sum(weights)
        return Version(state)
