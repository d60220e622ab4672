"""The same federation through ``Member`` and a local cluster of three nodes."""

import tempfile
from pathlib import Path

import fedmerge.torch
from benchmarks.heads.federation import MEMBER_COUNT, train_model
from fedmerge.client import OperatorClient
from fedmerge.cluster.local import LocalCluster


def run_cluster_rounds(federation, round_count):
    """Yield the arrays of each published version."""
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory, "cluster"), 3, thread_count=1) as cluster,
    ):
        operator, model_path = OperatorClient(cluster.operator_config_path), Path(directory, "initial")
        fedmerge.torch.save_model(federation.model, model_path)
        config_paths = operator.create_federation(
            "heads",
            federation.start.spec,
            [f"member-{index}" for index in range(MEMBER_COUNT)],
            quorum=MEMBER_COUNT,
            deadline_seconds=3600,
            output_directory=directory,
            initial_model=model_path,
            importance=federation.importance,
            max_rounds_per_week=round_count,
        )
        for _ in range(round_count):
            for index, path in enumerate(config_paths.values()):
                batches = federation.draw_batches(index)
                member = fedmerge.torch.Member(path, federation.model, batches)
                member.start_round()
                train_model(federation.model, batches, member.compute_loss, member.attach_optimizer)
                receipt = member.finish_round(sample_count=len(federation.samples[index]))
            yield fedmerge.read_model(operator.download_model(member.client.wait_for_version(receipt)))
