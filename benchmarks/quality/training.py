"""The local training loop of every method."""

import math

import torch

SGD_MOMENTUM = 0.9
PRETRAINING_RATE = 0.002


def create_model(task, class_count, seed, device="cpu"):
    torch.manual_seed(seed)
    return task.create_model(class_count).to(device, memory_format=torch.channels_last)


def enable_autocast(device, use_bfloat16=True):
    """A CPU without bfloat16 instructions computes in float32, because the emulation is much slower."""
    is_supported = device.type != "cpu" or torch.cpu.get_capabilities().get("avx512_bf16", False)
    return torch.autocast(device.type, torch.bfloat16, enabled=use_bfloat16 and is_supported)


def compute_logits(model, inputs):
    outputs = model(inputs)
    return getattr(outputs, "logits", outputs)


def copy_state(model):
    return {name: tensor.detach().clone() for name, tensor in model.state_dict().items()}


def get_step_count(task, samples):
    """Return the number of steps that the member with ``samples`` takes in a round."""
    step_count = round(task.step_count * math.sqrt(len(samples) / (task.reference_size or len(samples))))
    return step_count or math.ceil(task.epoch_count * len(samples) / task.batch_size)


def draw_batches(samples, step_count, batch_size):
    """Return indices (steps, batch). Batches span epochs, so that BatchNorm never sees a short batch."""
    epoch_count = math.ceil(step_count * batch_size / len(samples))
    order = torch.cat([torch.randperm(len(samples)) for _ in range(epoch_count)])
    return order[: step_count * batch_size].view(step_count, -1).to(samples.labels.device)


def count_drawn_labels(run, samples, class_count=0):
    """Return the expected number of draws of each class, in as many draws as there are ``samples``."""
    counts = samples.labels.bincount(minlength=class_count)
    if not run.balance_power:
        return counts
    weights = counts ** (1 - run.balance_power) * (counts > 0)
    return weights * len(samples) / weights.sum()


def draw_training_batches(run, samples, step_count, batch_size):
    if not run.balance_power:
        return draw_batches(samples, step_count, batch_size)
    weights = samples.labels.bincount()[samples.labels] ** -run.balance_power
    return torch.multinomial(weights, step_count * batch_size, replacement=True).view(step_count, -1)


def create_optimizer(run, task, model):
    groups = [{"params": [], "lr": run.learning_rate * factor} for factor in (1, task.classifier_rate_factor)]
    for name, parameter in model.named_parameters():
        groups[name.startswith("classifier.")]["params"].append(parameter)
    groups = [group for group in groups if group["params"]]
    if run.optimizer == "adamw":
        return torch.optim.AdamW(groups, fused=True)
    return torch.optim.SGD(groups, momentum=SGD_MOMENTUM, fused=True)


def train_model(run, task, model, member, samples, step_count, seed):
    """Train in place with a new optimizer. ``member`` supplies the loss and the optimizer's step hooks."""
    torch.manual_seed(seed)
    model.train()
    optimizer = create_optimizer(run, task, model)
    member.attach_optimizer(optimizer)
    initial_rates = [group["lr"] for group in optimizer.param_groups]
    for step, indices in enumerate(draw_training_batches(run, samples, step_count, task.batch_size)):
        rate_factor = min((step + 1) / max(task.warm_up_share * step_count, 1), 1 - step / step_count)
        for group, initial_rate in zip(optimizer.param_groups, initial_rates, strict=True):
            group["lr"] = initial_rate * rate_factor
        inputs = samples.inputs[indices].float()
        if task.augment_inputs:
            inputs = task.augment_inputs(inputs)
        with enable_autocast(inputs.device, task.use_bfloat16):
            logits = compute_logits(model, inputs)
        member.compute_loss(logits, samples.labels[indices]).backward()
        optimizer.step()
        optimizer.zero_grad()


def pretrain_backbone(model, samples, step_count, batch_size):
    """Train with plain cross-entropy, and return the state without the classifier."""
    optimizer = torch.optim.AdamW(model.to(memory_format=torch.channels_last).parameters(), fused=True)
    for step, indices in enumerate(draw_batches(samples, step_count, batch_size)):
        optimizer.param_groups[0]["lr"] = PRETRAINING_RATE * (1 - step / step_count)
        with enable_autocast(samples.labels.device):
            loss = torch.nn.functional.cross_entropy(model(samples.inputs[indices]), samples.labels[indices])
        loss.backward()
        optimizer.step()
        optimizer.zero_grad()
    return {name: tensor for name, tensor in model.state_dict().items() if not name.startswith("classifier.")}
