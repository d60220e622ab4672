"""A repeated list option contributes the items of every occurrence."""

import pytest

from tests.end_to_end.test_catalog import SPEC, get_options
from tests.support.commands import run_json_command
from tests.support.federations import SMALL_SPEC


def repeat_option(option, *values):
    return [argument for value in values for argument in (option, value)]


def write_list_files(directory, *contents):
    paths = [directory / f"list-{index}.txt" for index in range(len(contents))]
    for path, content in zip(paths, contents, strict=True):
        path.write_text(content)
    return paths


def test_repeated_hosts_option_provisions_every_host(tmp_path):
    options = repeat_option("--hosts", "127.0.0.1", "127.0.0.2,127.0.0.3,127.0.0.4")
    nodes = run_json_command("cluster", "init", *options, "--output-dir", tmp_path / "cluster")["nodes"]
    assert [(node["name"], node["is_voter"]) for node in nodes] == [
        (f"127.0.0.{index}", index <= 3) for index in range(1, 5)
    ]


@pytest.mark.parametrize("option", ["--members", "--members-file"])
def test_repeated_members_option_creates_every_member(start_cluster, tmp_path, option):
    cluster = start_cluster(node_count=2)
    values = ("a", "b,c,d") if option == "--members" else write_list_files(tmp_path, "a\n", "b\nc\nd\n")
    SMALL_SPEC.save(tmp_path / "spec.json")
    result = run_json_command(
        *("federation", "create", f"repeated{option[1:]}", *repeat_option(option, *values)),
        *("--spec", tmp_path / "spec.json", "--quorum=3", "--deadline=36h", "--importance=diagonal"),
        *("--output-dir", tmp_path / "members", "--config", cluster.operator_config_path),
    )
    assert [item["member"] for item in result["credentials"]] == ["a", "b", "c", "d"]


def test_repeated_events_option_subscribes_to_every_event(start_cluster):
    cluster = start_cluster(node_count=2)
    config, expected = ("--config", cluster.operator_config_path), ["round_delayed", "version_published"]
    url = cluster.nodes["node-1"].config.url
    run_json_command("webhook", "add", "events", url, *repeat_option("--events", *expected), *config)
    assert [item["events"] for item in run_json_command("webhook", "list", *config)["webhooks"]] == [expected]


def test_repeated_file_option_adds_the_classes_of_every_file(create_federation, tmp_path):
    options = get_options(create_federation(spec=SPEC))
    paths = write_list_files(tmp_path, "4006381333931\n", "4011\n")
    run_json_command("catalog", "add", *repeat_option("--file", *paths), *options)
    assert run_json_command("catalog", "show", *options)["class_names"][-2:] == ["4006381333931", "4011"]
