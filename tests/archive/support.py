"""Runs the archive's commands, and reads its files as an operator with access to the storage would."""

import time
from datetime import datetime
from pathlib import Path
from urllib.parse import unquote

from fedmerge.archive.backend import DirectoryBackend
from fedmerge.archive.s3 import S3Backend
from fedmerge.client import OperatorClient
from fedmerge.client.archive import load_settings
from fedmerge.client.monitoring import MonitoringClient
from tests.support.commands import run_json_command
from tests.support.restores import delete_commit_logs
from tests.support.waiting import wait_until


def create_arguments(cluster, *arguments):
    return "cluster", "archive", *arguments, "--config", cluster.operator_config_path


def run_archive_command(cluster, *arguments):
    return run_json_command(*create_arguments(cluster, *arguments))


def wait_until_archived(cluster):
    start_time = time.time()

    def is_archived():
        complete_until = run_archive_command(cluster, "status")["complete_until"]
        return complete_until and datetime.fromisoformat(complete_until).timestamp() > start_time

    wait_until(is_archived, "the archive to catch up")


def wait_for_archive_error(cluster):
    return wait_until(lambda: run_archive_command(cluster, "status")["error"], "the archive's error")


def open_backend(cluster, url):
    settings = load_settings(url, cluster.operator_config_path.with_name("archive.key"))
    if settings.s3:
        return S3Backend(url, settings.s3)
    return DirectoryBackend(Path(unquote(url.removeprefix("file://"))))


def list_files(backend):
    directories = ["log", *(f"objects/{name}" for name in backend.list_directory("objects"))]
    return [f"{directory}/{name}" for directory in directories for name in backend.list_directory(directory)]


def destroy_all_disks(cluster):
    delete_commit_logs(cluster)
    for name in cluster.nodes:
        cluster.delete_disk(name)
        cluster.nodes[name].config_path.with_name("known-voters.json").unlink(missing_ok=True)


def list_alert_messages(cluster, name="archive_lagging"):
    alerts = MonitoringClient(OperatorClient(cluster.operator_config_path)).get_report().alerts
    return [alert.message for alert in alerts if alert.name == name]
