"""A member's training program: the README's loop around ``Member``, with checkpoints and mistakes."""

import itertools
import logging
import os
import secrets
import signal
import sys
import traceback
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import torch
import torch._dynamo  # The first optimizer imports it, which would take a second in every process.

from fedmerge import Client
from fedmerge.errors import FedmergeError
from fedmerge.formats.update_schema import NOISE_VARIANCE_KEY
from fedmerge.torch import Member
from tests.history.record import History
from tests.scenario import task
from tests.scenario.losses import LOSS_FUNCTIONS
from tests.scenario.plan import INITIAL_CLASS_COUNT, QUANTIZED_WIDTH, Behaviour, MemberProfile, Plan
from tests.scenario.recording import EventFile, record_change_downloads, record_requests
from tests.scenario.training_stacks import prepare_training
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS

_RAW_MEAN, _RAW_DEVIATION = 128, 40
_MIXUP_WEIGHT = 0.2
_CHECKPOINT_STEP = 15
_LEARNING_RATE = 0.01
_WIDE_MODEL_LEARNING_RATE = 0.002  # A matrix that changes by over half its norm is not quantised.
_VALIDATION_SAMPLE_COUNT = 256


@dataclass(frozen=True)
class Job:
    """One round of one member. With a catalog, its label i is the class ``class_indices[i]``."""

    plan: Plan
    profile: MemberProfile
    behaviour: Behaviour
    config_path: Path
    update_directory: Path
    class_indices: tuple[int, ...]
    seed: int


def serve_calls(connection, directory, rank, rank_count):
    """Run each received method of ``MemberProgram``, and send back its error code or its traceback."""
    logging.basicConfig(filename=directory / "member.log", format="%(asctime)s %(process)d %(message)s")
    torch.set_num_threads(1)
    if rank_count > 1:
        os.environ["GLOO_SOCKET_IFNAME"] = "lo" if sys.platform == "linux" else "lo0"
        store_url = (directory / "store").as_uri()
        torch.distributed.init_process_group("gloo", store_url, rank=rank, world_size=rank_count)
    program = None
    while True:  # Until the process is killed.
        method_name, job, options = connection.recv()
        try:
            program = program or MemberProgram(job, rank)
            program.job = job
            getattr(program, method_name)(**options)
            connection.send((None, None))
        except FedmergeError as error:
            connection.send((error.code, error.message))
        except Exception:
            connection.send(("exception", traceback.format_exc()))


class MemberProgram:
    """A process serves jobs with the same classes and samples."""

    def __init__(self, job, rank):
        self.job, self._rank, profile = job, rank, job.profile
        secrets.randbits = job.plan.create_generator("noise_seed", job.seed).getrandbits
        self._history = History({}, [] if rank else EventFile(job.config_path.with_name("events.jsonl")))
        self._checkpoint_path = job.config_path.with_name(f"checkpoint-{rank}.pt")
        self._name = job.config_path.stem
        record_change_downloads(self._history, self._name)
        label_count = len(job.class_indices) if job.plan.has_catalog else INITIAL_CLASS_COUNT
        class_count = label_count if profile.has_label_order else INITIAL_CLASS_COUNT
        self._model = task.Recognizer(job.plan, class_count)
        self._tuned_parameters = [item for item in self._model.backbone.parameters() if item.requires_grad]
        inputs, labels = self._draw_samples(job.seed, profile.sample_count, job.behaviour.omits_class)
        self._loader = task.create_loader(profile.loader_kind, inputs, labels, rank, profile.rank_count)
        self._loss_function, options = LOSS_FUNCTIONS.get(job.plan.task_kind), {}
        if profile.loader_kind != "data_loader":
            options["sharding"] = "disjoint"
        if profile.has_validation_loader:
            held_out = self._draw_samples(job.seed + 1, _VALIDATION_SAMPLE_COUNT, omits_class=False)
            options["validation_loader"] = task.split_batches(*held_out)
        if job.plan.has_catalog:
            options["class_names"] = [task.CLASS_NAMES[index] for index in job.class_indices]
        if self._loss_function:
            options["loss_function"] = self._compute_loss
            options["score_function"] = self._measure_accuracy if job.plan.has_score_function else None
        else:
            options["unpack_batch"] = (
                self._normalize_batch if profile.loop_variant == "normalization" else None
            )
            if profile.loader_kind == "endless_stream":
                options["class_counts"] = labels.bincount(minlength=label_count)
        self._member = Member(self._create_client(), self._model, self._loader, **options)

    def _draw_samples(self, seed, sample_count, omits_class):
        job, class_indices = self.job, self.job.class_indices[: -1 if omits_class else None]
        inputs, labels = task.draw_samples(seed, job.profile.index, class_indices, sample_count)
        if job.profile.loop_variant == "normalization":
            inputs = _RAW_MEAN + _RAW_DEVIATION * inputs
        return inputs, labels if job.plan.has_catalog else torch.tensor(class_indices)[labels]

    def _normalize_batch(self, batch):
        is_raw = self.job.profile.loop_variant == "normalization"
        return (batch[0] - _RAW_MEAN) / _RAW_DEVIATION if is_raw else batch[0], batch[1]

    def _measure_accuracy(self, model, loader):
        inputs, labels = map(torch.cat, zip(*map(self._normalize_batch, loader), strict=True))
        is_correct = task.compute_class_scores(model, inputs).argmax(1) == labels
        return (labels.bincount(is_correct.float()) / labels.bincount()).nanmean().item()

    def _compute_logits(self, model, inputs, labels):
        return model(inputs, labels) if self.job.plan.head_kind == "arcface" else model(inputs)

    def _compute_loss(self, model, batch):
        (inputs, labels), variant = self._normalize_batch(batch), self.job.profile.loop_variant
        if self._loss_function:
            return self._loss_function(model, (inputs, labels))
        if variant == "mixup":
            mixed = inputs.lerp(inputs.roll(1, 0), _MIXUP_WEIGHT)
            logits = self._compute_logits(model, mixed, labels)
            losses = [self._member.compute_loss(logits, item) for item in (labels, labels.roll(1))]
            return torch.lerp(*losses, _MIXUP_WEIGHT)
        logits = self._compute_logits(model, inputs, labels)
        if variant == "masked_logits":
            is_stocked = torch.isin(torch.arange(logits.shape[1]), torch.tensor(self.job.class_indices))
            logits = logits.masked_fill(~is_stocked, -torch.inf)
        return self._member.compute_loss(logits, labels)

    def train_model(self, resumes=False):
        behaviour, profile, member = self.job.behaviour, self.job.profile, self._member
        torch.manual_seed(self.job.seed)
        for parameter in self._tuned_parameters:
            parameter.requires_grad_(not behaviour.freezes_backbone)
        base_version = member.start_round().number
        self._history.record_fact(self._name, "start_round", base_version=base_version, resumes=resumes)
        is_wide = self.job.plan.hidden_width >= QUANTIZED_WIDTH and self.job.plan.tuning_method != "adapters"
        learning_rate = _WIDE_MODEL_LEARNING_RATE if is_wide else _LEARNING_RATE
        learning_rate *= 30 if behaviour.accident == "learning_rate" else 1
        model, optimizer = prepare_training(profile, self._model, learning_rate)
        member.attach_optimizer(optimizer)
        first_step = 0
        if resumes:
            checkpoint = torch.load(self._checkpoint_path, weights_only=False)
            if base_version == checkpoint["base"]:
                model.load_state_dict(checkpoint["model"])
                optimizer.load_state_dict(checkpoint["optimizer"])
                first_step = _CHECKPOINT_STEP
        model.train()
        if profile.optimizer == "schedule_free":
            optimizer.train()
        batches = itertools.chain.from_iterable(itertools.repeat(self._loader))
        for step, (inputs, labels) in zip(range(first_step, profile.step_count), batches, strict=False):
            if step == _CHECKPOINT_STEP and behaviour.crash_point == "training":
                states = {"model": model.state_dict(), "optimizer": optimizer.state_dict()}
                torch.save(states | {"base": base_version}, self._checkpoint_path)
            if step == _CHECKPOINT_STEP + 3 and self._rank == profile.rank_count - 1:
                self._crash_at("training")
            if behaviour.accident == "shuffled_labels":
                labels = labels[torch.randperm(len(labels))]
            optimizer.zero_grad()
            self._compute_loss(model, (inputs, labels)).backward()
            optimizer.step()
        if profile.optimizer == "schedule_free":
            optimizer.eval()
        self._damage_weights(behaviour.accident)

    def finish_round(self):
        self._member.finish_round()

    def deploy_model(self, personalize):
        def load_and_evaluate():
            version = self._member.load_version(personalize=personalize)
            scores = task.evaluate_model(self._model, self._member.row_names)
            return {
                "version": version.number,
                "status": version.status,
                "is_refitted": version.is_refitted,
                **scores,
            }

        own_classes = [task.CLASS_NAMES[index] for index in self.job.class_indices]
        self._history.trace_call(
            self._name, "load_version", load_and_evaluate, personalize=personalize, own_classes=own_classes
        )

    @torch.no_grad()
    def _damage_weights(self, accident):
        for parameter in self._model.parameters():
            if accident == "scaled_weights":
                parameter.mul_(1000)
            elif accident == "random_weights":
                parameter.normal_(std=0.2)
            elif accident == "nan_weights":
                parameter.fill_(torch.nan)

    def _crash_at(self, crash_point):
        if self.job.behaviour.crash_point == crash_point:
            os.kill(os.getpid(), signal.SIGKILL)

    def _create_client(self):
        client = Client(self.job.config_path, retry_timeout_seconds=DEFAULT_TIMEOUT_SECONDS)
        record_requests(client, self._history, self._name)
        upload, fetch_document = client._send_update, client.transport.fetch_document

        def copy_and_upload(update, *arguments):
            update.save(self.job.update_directory / update.digest)
            self._history.record_fact(
                self._name,
                "create_update",
                digest=update.digest,
                sample_count=update.sample_count,
                base_version=update.base_version,
                is_blinded=NOISE_VARIANCE_KEY in update.arrays,
                is_quantized=bool(update.quantized_names),
                accident=self.job.behaviour.accident,
                member_index=self.job.profile.index,
            )
            self._crash_at("before_upload")
            send = partial(upload, update, *arguments)
            return self._history.trace_call(self._name, "sdk_upload", send, digest=update.digest)

        def fetch_or_crash(route_name, *arguments, **options):
            if route_name == "commit_upload":
                self._crash_at("before_commit")
            document = fetch_document(route_name, *arguments, **options)
            if route_name == "commit_upload":
                self._crash_at("after_commit")
            return document

        client._max_single_request_bytes = 0  # The crash points need a separate commit request.
        client._send_update, client.transport.fetch_document = copy_and_upload, fetch_or_crash
        return client
