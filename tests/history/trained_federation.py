"""A recorded federation whose members train a network that is large enough for 8-bit changes.

It has a catalog, a backbone for reference inputs, and an initial model. Unlike ``FederationLoad``, it runs
each step on request, so that a trial can order uploads, operator actions and faults.
"""

import itertools
import shutil
from contextlib import contextmanager
from functools import partial

import safetensors.numpy
import torch
from torch import nn

import fedmerge
import fedmerge.torch
from fedmerge.client.repeated_changes import RepeatedChanges
from fedmerge.formats.digest import compute_file_digest
from fedmerge.merge.api import OldBase
from tests.history import checker, objective
from tests.history.audit import describe_merge_result, read_final_uploads, read_version
from tests.history.holds import Hold
from tests.history.http_client import HttpClient
from tests.history.record import OPERATOR, History
from tests.support.catalogs import create_class_names
from tests.support.commands import run_json_command
from tests.support.federations import start_federation
from tests.support.waiting import DEFAULT_TIMEOUT_SECONDS, wait_until

CLASS_NAMES = create_class_names(136)
INITIAL_CLASS_COUNT = _WIDTH = 128
MEMBERS = [f"member-{index:02}" for index in range(6)]
QUORUM = 3
_CENTERS = torch.randn(len(CLASS_NAMES), _WIDTH, generator=torch.Generator().manual_seed(0))


def create_network():
    hidden = [layer for _ in range(2) for layer in (nn.Linear(_WIDTH, _WIDTH), nn.ReLU())]
    return nn.Sequential(*hidden, nn.Linear(_WIDTH, INITIAL_CLASS_COUNT))


def draw_samples(class_count, seed):
    labels = torch.arange(6 * class_count) % class_count
    noise = torch.randn(len(labels), _WIDTH, generator=torch.Generator().manual_seed(seed))
    return _CENTERS[labels] + 2 * noise, labels


def train_network(model, inputs, labels):
    optimizer = torch.optim.AdamW(model.parameters(), 1e-3)
    for _ in range(8):
        optimizer.zero_grad()
        nn.functional.cross_entropy(model(inputs), labels).backward()
        optimizer.step()


class TrainedFederation:
    def __init__(self, cluster, directory, **options):
        self._cluster, self._seeds = cluster, itertools.count(1)
        torch.manual_seed(0)
        model, (inputs, labels) = create_network(), draw_samples(INITIAL_CLASS_COUNT, 0)
        train_network(model, inputs, labels)
        spec = fedmerge.torch.derive_spec(model, inputs[:2], class_names=CLASS_NAMES[:INITIAL_CLASS_COUNT])
        fedmerge.torch.save_model(model, path := directory / "initial.safetensors")
        options = {"importance": "kronecker", "max_rounds_per_week": 100, "initial_model": path} | options
        federation = start_federation(cluster, directory, len(MEMBERS), spec=spec, quorum=QUORUM, **options)
        self.name, self.operator, self.clients = federation.name, federation.operator, federation.clients
        self.config_paths, self.directory = federation.config_paths, directory / federation.name
        self.history = History({"name": self.name})
        self._http = HttpClient(self.history, OPERATOR, self.operator.credentials)
        self._updates, self._reference_paths = {}, {None: None}  # By digest.
        self._depths = {0: 0}  # The number of merges in each version's ancestry.
        self.read_version(0)
        self.history.record_fact(
            OPERATOR, "merge_offline", {"model_digest": compute_file_digest(self._get_path(0))}, version=0
        )

    def create_update(self, member, base_version):
        """The update has a row for each class of the current catalog, which its base may lack."""
        client, path = self.clients[member], self._get_path(base_version)
        spec, model = client.get_spec(), create_network()
        names, seed = spec.class_names, next(self._seeds)
        torch.manual_seed(seed)
        fedmerge.torch.load_model(model, path, class_names=names, spec=spec)
        train_network(model, *(samples := draw_samples(len(names), seed)))
        update = fedmerge.torch.create_update(
            model, [samples], base_version=base_version, base_model=path, class_names=names, spec=spec
        ).quantize_changes(spec, path)
        assert len(update.quantized_names) == 3
        return update

    def upload_update(self, member, update, **options):
        """Record the update as the SDK has sent it, which is with noise if it repeats an undone change."""
        client = self.clients[member]
        receipt = self.history.trace_call(member, "sdk_upload", partial(client.upload, update, **options))
        if receipt.digest != update.digest:
            update = RepeatedChanges(client).restore_blinding(update)
        self._updates[update.digest] = update
        self.history.record_fact(member, "create_update", digest=update.digest)
        return receipt

    def upload_updates(self, members, base_version=None):
        """Return the receipts by member."""
        number = self.operator.get_status().latest_version if base_version is None else base_version
        return {member: self.upload_update(member, self.create_update(member, number)) for member in members}

    def set_reference_inputs(self, seed):
        path = self.directory / f"reference-{seed}.safetensors"
        safetensors.numpy.save_file({"inputs": draw_samples(INITIAL_CLASS_COUNT, -seed)[0].numpy()}, path)
        self._reference_paths[digest := compute_file_digest(path)] = path
        self.operator.change_federation(reference_inputs=path)
        return digest

    def end_uploads(self):
        if (status := self.operator.get_status()).missing_members:
            self.operator.change_round(deadline_seconds=0.001, round_number=status.round)

    @contextmanager
    def hold_round(self, phase):
        """End the uploads, and keep the round in ``phase`` until the exit or the yielded function's call."""
        hold = Hold.install(
            self.name, phase, self.operator.get_status().round, self._cluster.control_directory
        )
        try:
            self.end_uploads()
            wait_until(hold.is_entered, f"the phase {phase}")
            yield hold.release
        finally:
            hold.release()

    def wait_for_version(self, receipts):
        """Each member waits and downloads. Return the version, after an offline merge of its inputs."""
        for member, receipt in receipts.items():
            client = self.clients[member]
            wait = partial(client.wait_for_version, receipt, DEFAULT_TIMEOUT_SECONDS)
            version = self.history.trace_call(member, "wait_for_version", wait)
            self.download_model(member, version.number)
        self.read_version(version.number)
        return version

    def run_round(self, members=MEMBERS[:QUORUM]):
        receipts = self.upload_updates(members)
        self.end_uploads()
        return self.wait_for_version(receipts)

    def download_model(self, member, number):
        def download_and_hash():
            return compute_file_digest(self.clients[member].download_model(number))

        self.history.trace_call(member, "sdk_download", download_and_hash, version=number)

    def read_version(self, number):
        """Record the version's files, keep a copy of its model, and compute it from the members' copies."""
        read_version(self._http, number)
        manifest = self.operator.get_version(number).manifest
        self.operator.download_model(number, self._get_path(number))
        if manifest.inputs:
            self._depths[number] = self._depths[manifest.base_version] + 1
            result = self._merge_inputs(manifest)
            self.history.record_fact(OPERATOR, "merge_offline", describe_merge_result(result), version=number)
            assert result.model_objectives == (manifest.objective,), "the objective of the downloaded model"
            self._compute_objective(manifest.model_dump(mode="json"), result.input_reports)
        elif (source := manifest.restores_version) is not None:
            self._depths[number] = self._depths[source]
            result = {"model_digest": compute_file_digest(self._get_path(source))}
            self.history.record_fact(OPERATOR, "merge_offline", result, version=number)

    def replay_version(self, number):
        """Replay it on the cluster, and from an export."""
        replay = partial(self.operator.replay_on_cluster, number)
        self.history.trace_call(OPERATOR, "replay_on_cluster", replay, version=number)
        export = self.operator.export_version(number, self.directory / "export")
        assert run_json_command("replay", "--from-export", export.path)["matches"]
        shutil.rmtree(export.path)

    def check_history(self, rejection_codes=()):
        """Return the violations. ``rejection_codes`` are the reasons that the trial has provoked."""
        read_final_uploads(self._http, self.history)
        checks = {
            "durability": partial(
                checker.check_durability,
                is_rejection_justified=lambda _, upload: upload["reason"]["code"] in rejection_codes,
            ),
            "counted_once": checker.check_counted_once,
            "reproducibility": checker.check_published_versions,
            "monotonic_versions": checker.check_monotonic_versions,
            "objective": checker.check_objective,
        }
        return checker.check_history(self.history, checks)

    def _compute_objective(self, manifest, reports):
        updates = [self._updates[item["digest"]] for item in manifest["inputs"]]
        if objective.is_covered(manifest, updates, reports):
            paths = (self._get_path(manifest[field]) for field in ("base_version", "version"))
            models, spec = (
                map(safetensors.numpy.load_file, paths),
                self.operator.get_spec(manifest["spec_digest"]),
            )
            objective.record_hidden_terms(self.history, manifest, spec, updates, *models, True)

    def _merge_inputs(self, manifest):
        """Every late input has its base, so a merge that has omitted one gets another digest."""
        updates, depth = [self._updates[item.digest] for item in manifest.inputs], self._depths
        old_numbers = {update.base_version for update in updates} - {manifest.base_version}
        return fedmerge.merge_updates(
            self.operator.get_spec(manifest.spec_digest),
            updates,
            base_model=self._get_path(manifest.base_version),
            old_bases={
                number: OldBase(age, self._get_path(number))
                for number in old_numbers
                if (age := depth[manifest.base_version] - depth[number])
            },
            reference_inputs=self._reference_paths[manifest.reference_inputs_digest],
            scored_models=[self._get_path(manifest.version)],
            thread_count=1,
        )

    def _get_path(self, number):
        return self.directory / f"version-{number}.safetensors"
