"""One member's local training, with a switch for each idea."""

from types import SimpleNamespace

import torch
from torch.nn import functional

from benchmarks.quality import discriminant, metrics, training

DEFAULTS = {
    "margin": None, "prior_power": 1.0, "frozen": "no", "temperature": 1.0, "local_fit": 0, "jitter": 1.0,
    "tone": 0.0, "sam": 0.0, "dropout": 0.0, "final_rate": 0.0, "decay": 0.01, "muon": 0.0, "balance": 0.0,
    "feature_noise": 0.0, "head_rate": 1.0, "late_rate": 1.0, "absent_prior": 0.1,
    "anchor": 0.0, "gap": 0.0, "invariant": 1, "weight": 0.0, "shift": 0, "beta1": 0.9,
    "decorrelation": 0.0, "replay": 0, "replay_source": "inversion", "views": 0, "foof": 0.0, "damping": 0.1,
}  # fmt: skip


def run_model(model, inputs, transform=None):
    features = []

    def record_features(_, arguments):
        features.append(arguments[0])
        return transform(arguments[0]) if transform else None

    with model.classifier.register_forward_pre_hook(record_features):
        logits = model(inputs)
    return features[0], logits


def augment_images(options, images):
    if options.shift:
        x, y = torch.randint(2 * options.shift + 1, (2,)).tolist()
        size = images.shape[-1]
        images = functional.pad(images, 4 * [options.shift], "replicate")[..., y : y + size, x : x + size]
    flat = images.permute(0, 2, 3, 1).flatten(1)
    mean = flat.mean(dim=1)[:, None, None, None]
    deviation = (flat.square().mean(dim=1)[:, None, None, None] - mean**2).sqrt()
    if options.tone:
        saturation, curve = options.tone * torch.randn(2, len(images), 1, 1, 1, device=images.device)
        images = torch.lerp(images.mean(dim=1, keepdim=True).expand_as(images), images, saturation.exp())
        images = images + 0.5 * curve * ((images - mean).square() / deviation - deviation).clamp(
            max=3 * deviation
        )
    draws = options.jitter * torch.randn(2, len(images), 4, 1, 1, device=images.device)
    gain_draws, offset_draws = draws[:, :, :1] + draws[:, :, 1:]
    gain = (0.15 * gain_draws).exp()
    return (images * gain + (mean * (1 - gain) + 0.3 * offset_draws * deviation)).contiguous(
        memory_format=torch.channels_last
    )


def prepare_round(options, model, data, round_index, logit_scale):
    replay = None
    if options.replay and options.replay_source == "real":  # An upper bound: one private image per class.
        pooled = data.pool_members()
        labels = pooled.labels.unique()
        replay = pooled.inputs[[int((pooled.labels == label).nonzero()[0]) for label in labels]], labels
    elif options.replay and round_index:
        replay = invert_model(model, data.members[0].inputs, logit_scale)
    return SimpleNamespace(round_index=round_index, logit_scale=logit_scale, replay=replay)


def invert_model(model, images, logit_scale, count=6, step_count=25):
    """Return ``count`` images per class: the nearest ``images``, optimised toward that class."""
    model.eval()
    with torch.no_grad():
        indices = model(images.float()).log_softmax(dim=1).topk(count, dim=0).indices
    labels = torch.arange(indices.shape[1]).repeat(count)
    inputs = images[indices.flatten()].float()
    change = torch.zeros_like(inputs, requires_grad=True)
    optimizer = torch.optim.Adam([change], 0.03)
    for _ in range(step_count):
        loss = functional.cross_entropy(model(inputs + change) * logit_scale / 2, labels, reduction="sum")
        (change.grad,) = torch.autograd.grad(loss + 0.02 * change.square().sum(), change)
        optimizer.step()
    return inputs + change.detach(), labels


class InputWhitening:
    """Multiplies each layer's step by the damped inverse square root of its inputs' second moment."""

    def __init__(self, model, inputs, power, damping):
        self.matrices, handles = {}, []

        def record_inputs(layer, arguments):
            rows = arguments[0].detach()
            if isinstance(layer, torch.nn.Conv2d):
                rows = functional.unfold(rows, layer.kernel_size, 1, layer.padding, layer.stride).mT
            rows = rows.flatten(0, -2)
            values, vectors = torch.linalg.eigh(rows.T @ rows / len(rows))
            factors = (values / values.mean() + damping) ** -power
            self.matrices[layer.weight] = vectors * (factors / factors.square().mean().sqrt()) @ vectors.T

        for layer in model.modules():
            if isinstance(layer, torch.nn.Linear | torch.nn.Conv2d) and layer is not model.classifier:
                handles.append(layer.register_forward_pre_hook(record_inputs))
        with torch.no_grad():
            model.eval()(inputs)
        for handle in handles:
            handle.remove()

    def whiten_gradients(self):
        for weight, matrix in self.matrices.items():
            weight.grad.copy_((weight.grad.flatten(1) @ matrix).view(weight.shape))


@torch.no_grad()
def fit_local_classifier(model, samples, scale):
    """Replace the untrained rows of the member's classes by its own discriminant."""
    statistics = discriminant.measure_statistics(model, samples, False)
    whitening = discriminant.compute_whitening(statistics.scatter / (statistics.counts - 1).sum())
    center = statistics.means.mean(dim=0)
    means = (statistics.means - center) @ whitening * statistics.counts / (statistics.counts + 2)
    rows = means @ whitening.T
    feature_norm = (
        statistics.means.var(dim=0).sum() + statistics.scatter.trace() / statistics.counts.sum()
    ) ** 0.5
    scale = scale * feature_norm / rows.square().sum(dim=1).mean().sqrt()
    rows = scale * rows
    model.classifier.weight.zero_()[statistics.classes] = rows
    model.classifier.bias.zero_()[statistics.classes] = -rows @ center - scale * means.square().sum(dim=1) / 2


def create_optimizers(options, model, rate):
    head = list(model.classifier.parameters())
    body = [p for name, p in model.named_parameters() if not name.startswith("classifier.")]
    early, late = body[: len(body) * 3 // 5], body[len(body) * 3 // 5 :]
    groups = [{"params": early}, {"params": late, "lr": rate * options.late_rate}]
    groups.append({"params": head, "lr": rate * options.head_rate})
    return torch.optim.AdamW(groups, rate, (options.beta1, 0.999), weight_decay=options.decay, fused=True)


def orthogonalize_matrix(matrix):
    result = matrix / (matrix.norm() + 1e-12)
    for _ in range(4):
        gram = result @ result.T
        result = 3.4445 * result + (-4.775 * gram + 2.0315 * gram @ gram) @ result
    return result


def train_member(options, model, samples, context, corrections, step_count):
    is_fitted = context.round_index > 0
    if options.local_fit and not is_fitted:
        fit_local_classifier(model, samples, options.local_fit)
    counts = samples.labels.bincount(minlength=model.classifier.out_features)
    replay_count = options.replay if context.replay else 0
    if replay_count:
        replay_weights = 1 / (counts[context.replay[1]] + 1.0)
        replay_counts = context.replay[1].bincount(replay_weights / replay_weights.sum(), len(counts))
        counts = counts + replay_counts * len(samples) * replay_count / options.batch
    if options.foof:
        inputs = augment_images(options, samples.inputs[torch.randperm(len(samples))[:1024]].float())
        input_whitening = InputWhitening(model, inputs, options.foof, options.damping)
    if options.balance:
        weights = counts.clamp(min=1)[samples.labels] ** -options.balance
        batches = torch.multinomial(weights, step_count * options.batch, True).view(step_count, -1)
        log_prior = metrics.compute_log_prior(counts ** (1 - options.balance), 0.1)
    else:
        batches = training.draw_batches(samples, step_count, options.batch)
        log_prior = metrics.compute_log_prior(counts, options.absent_prior)
    class_weights = (counts + 1.0) ** -options.weight
    if options.weight:
        class_weights *= counts.sum() / (counts * class_weights).sum()
        log_prior = metrics.compute_log_prior(counts * (counts + 1.0) ** -options.weight, 0.1)
    if is_fitted:
        log_prior = log_prior * options.prior_power
    rate = options.rate * options.rate_growth**context.round_index
    optimizer = create_optimizers(options, model, rate)
    initial_rates = [group["lr"] for group in optimizer.param_groups]
    parameters = dict(model.named_parameters())
    corrected, changes = [parameters[name] for name in corrections], list(corrections.values())
    factors = [
        min((step + 1) / (0.03 * step_count), 1 - (1 - options.final_rate) * step / step_count)
        for step in range(step_count)
    ]
    matrices = [p for name, p in parameters.items() if p.ndim > 1 and not name.startswith("classifier.")]
    momenta = [torch.zeros_like(p) for p in matrices]
    if options.anchor and is_fitted:
        order = torch.randperm(len(samples))[:4096]
        with torch.no_grad():  # In training mode, BatchNorm changes the features.
            features = torch.cat(
                [run_model(model.train(), x.float())[0] for x in samples.inputs[order].split(512)]
            )
        statistics = discriminant.summarize_features(features, samples.labels[order])
        anchors = torch.zeros_like(model.classifier.weight).index_copy(
            0, statistics.classes, statistics.means
        )
        errors = torch.zeros_like(anchors)
        whitening = discriminant.compute_whitening(statistics.scatter / (statistics.counts - 1).sum())
        metric = whitening @ whitening.T / len(whitening)
    if options.views:
        view_head = torch.nn.Linear(model.classifier.in_features, 3 * len(counts))
        optimizer.add_param_group({"params": list(view_head.parameters())})
        initial_rates.append(rate)
    model.train()

    def transform_features(features):
        if options.dropout:
            features = functional.dropout(features, options.dropout)
        if options.feature_noise:
            features = features + options.feature_noise * features.detach().std(dim=0) * torch.randn_like(
                features
            )
        return features

    def compute_loss(inputs, labels):
        features, logits = run_model(model, inputs, transform_features)
        if options.anchor and is_fitted:  # A running mean of each class's features stays at the base's.
            with torch.no_grad():
                errors[labels] = errors[labels].lerp(features - anchors[labels], 0.1)
            penalty = options.anchor * ((errors[labels] @ metric) * features).sum(dim=1).mean()
        else:
            penalty = 0
        if options.decorrelation:
            penalty += options.decorrelation * torch.corrcoef(features.T).square().mean() * features.shape[1]
        if options.views:  # A second head predicts the class and the transformation.
            view = int(torch.randint(1, 4, ()))
            view_features, _ = run_model(model, inputs.roll(view, 1).rot90(view, (2, 3)))
            penalty += 0.5 * functional.cross_entropy(view_head(view_features), labels * 3 + view - 1)
        logits = logits * (context.logit_scale / options.temperature)
        if options.gap:  # Limits the mean difference between the two largest logits.
            first, second = logits.detach()[:, counts > 0].topk(2).values.T
            factor = options.gap / (first - second).mean()
            if factor < 1:
                deviation = (logits - logits.mean(dim=1, keepdim=True)).square().mean().sqrt()
                logits = logits * (factor * (deviation.detach() / deviation if options.invariant else 1))
        logits = logits + log_prior
        if options.margin:
            logits = logits.scatter_add(1, labels[:, None], torch.full_like(logits[:, :1], -options.margin))
        return (
            functional.cross_entropy(logits, labels, reduction="none") * class_weights[labels]
        ).mean() + penalty

    for factor, indices in zip(factors, batches, strict=True):
        for group, initial_rate in zip(optimizer.param_groups, initial_rates, strict=True):
            group["lr"] = initial_rate * factor
        inputs, labels = samples.inputs[indices].float(), samples.labels[indices]
        if replay_count:
            picks = torch.multinomial(replay_weights, replay_count, True)
            inputs = torch.cat([inputs, context.replay[0][picks]])
            labels = torch.cat([labels, context.replay[1][picks]])
        inputs = augment_images(options, inputs)
        compute_loss(inputs, labels).backward()
        if options.sam:
            values = list(parameters.values())
            offsets = [p.grad * p.detach().square().mean() for p in values]
            norm = sum((p.grad * offset).sum() for p, offset in zip(values, offsets, strict=True)).sqrt()
            torch._foreach_add_([p.data for p in values], offsets, alpha=options.sam / float(norm))
            optimizer.zero_grad()
            compute_loss(inputs, labels).backward()
            torch._foreach_add_([p.data for p in values], offsets, alpha=-options.sam / float(norm))
        with torch.no_grad():
            if is_fitted and options.frozen == "all":
                model.classifier.zero_grad()
            elif is_fitted and options.frozen == "absent":
                model.classifier.weight.grad *= counts[:, None] >= 5
                model.classifier.bias.grad *= counts >= 5
            torch.nn.utils.clip_grad_norm_(parameters.values(), 2.0, foreach=True)
            if options.foof:
                input_whitening.whiten_gradients()
            if options.muon:
                for parameter, momentum in zip(matrices, momenta, strict=True):
                    momentum.lerp_(parameter.grad, 0.1)
                    matrix = parameter.grad.lerp(momentum, 0.9).flatten(1)
                    is_tall = len(matrix) > matrix.shape[1]
                    update = orthogonalize_matrix(matrix.T).T if is_tall else orthogonalize_matrix(matrix)
                    parameter -= (
                        options.muon
                        * rate
                        * factor
                        * max(matrix.shape) ** 0.5
                        * update.reshape(parameter.shape)
                    )
                    parameter.grad = None
            optimizer.step()
            optimizer.zero_grad()
            if corrected:
                torch._foreach_add_(corrected, changes, alpha=factor / sum(factors))
