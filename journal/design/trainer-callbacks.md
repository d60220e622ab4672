# Callbacks for `transformers.Trainer` and Lightning

A script numbers its own classes and has its own loss, EMA and checkpoints. A round resizes its classifier to the catalog, so
`compute_metrics` compared catalog rows with the script's labels, and reported 12.8 instead of 49.0.

## The loss

Only the last option was built; the others fail by construction.

| Option | Problem |
| --- | --- |
| The script calls `compute_loss` | It must rewrite its mixup and smoothing, and a loss inside a transformers model is out of reach. |
| Add the prior to the logits in a forward hook | The classes that the member lacks leave the softmax, the margin needs the labels, and the script's training metrics change. |
| Replace `cross_entropy` only | `LabelSmoother` and timm's losses call `log_softmax`. |
| **Read the targets from the gradient of the log-probabilities** | Chosen. That gradient is -(weight) · (target) for every cross-entropy, including accumulation and loss scaling. The backward pass gives those targets to `compute_loss`. |

Uniform smoothing does not combine with the prior. At its optimum, a class without samples gets the balanced logit log(s / K) - log(prior),
which exceeds that of the true class for s = 0.1, 20 labels and 1,000 samples. So the floor of the targets is removed, and becomes the
recipe's smoothing towards the prior.

The hook is on a linear classifier itself, and not on the model: transformers computes its loss inside `forward`, and Lightning modules
often call their layers directly.

## The libraries' hooks

Checked in the source of transformers 5.27.1 and Lightning 2.6.6.

| Fact | Consequence |
| --- | --- |
| `Trainer.train` loads the checkpoint, creates the optimizer and wraps the model before `on_train_begin`. A callback never gets the trainer. | The callback takes the trainer and wraps `train`. `on_init_end` would allow only one round, and has no loader. |
| `Trainer` saves a ViT under the tensor names of version 4, and resumes without converting them. | Checkpoints of a round are saved with `save_original_format=False`. |
| Lightning calls a callback's `setup` before the module's, and its next hook after the model's checkpoint is loaded. | The callback wraps the private `_checkpoint_connector.resume_start`. |
| `WeightAveraging` copies the module in `setup`, and writes its average in `on_train_end`. | Copies are found and reloaded, and the upload is in `on_fit_end`. |
| `WeightAveraging` saves a second state dictionary. | The first version converted only one, and `test(ckpt_path="best")` failed. A script run from the wheel found that. |
| With `max_steps`, Lightning repeats a batch after it resumes at an epoch's end. | The test of exact resumption uses `max_epochs`. The first guess, a fault in the EMA's state, was wrong. |

## Accuracy

docs/member/trainers.md has the table. With its own shuffling, `Trainer` was 2.5, 1.3 and 2.3 points below the plain loop on the first
three seeds, which looked systematic. Its batches differed between epochs, and its update had the same sample and class counts. Eight more
seeds gave differences from -1.3 to +2.9, and the mean of all eleven is 0.0 with a standard error of 0.6.
