"""Rolling upgrades. `max_feature_version = 1` makes a process act as an earlier release."""

import errno
import json
import os
import re
import signal
import subprocess
import time

import pytest

from administration import check_snapshots_and_mirrors
from conftest import run_cluster
from disk_support import mount_tmpfs
from library_support import quorumfs
from local_cluster import BINARY, LocalCluster, kill_process, run_quorumfs, wait_until

MAX_VERSION = 4
START_DELAY_SECONDS = 2
OLD_CLIENT = {"client.max_feature_version": 1}
FINALIZE = ["admin", "upgrade", "finalize", "--yes"]


@pytest.fixture
def cluster(tmp_path):
    """A cluster at version 1, whose start() leaves the configuration files unchanged.

    It is in memory, because a stall of the host's disk would be a fault of all 14 nodes.
    """
    with (mount_tmpfs(tmp_path / "memory", 16 << 30) as directory,
          run_cluster(directory, node_count=14, mount_count=0,
                      settings={"max_feature_version": 1}) as old_cluster):
        yield LocalCluster(old_cluster.directory, node_count=14, mount_count=0)


def set_max_version(config_path, version):
    config_path.write_text(re.sub(r"max_feature_version = \d+", f"max_feature_version = {version}",
                                  config_path.read_text()))


def get_node_config(cluster, index):
    return cluster.directory / f"config/node.{index}.toml"


def get_versions(cluster):
    """Return the cluster version, and the set of the partitions' format versions."""
    report = cluster.get_report("admin", "upgrade", "status")
    return report["cluster_version"], {entry["format_version"] for entry in report["partitions"]}


def has_node_rejoined(cluster, index, version):
    status = cluster.get_report("status")
    node = status["nodes"][index]
    return (node["state"] == "up" and node["version"]["max_feature_version"] == version
            and all(group["healthy_voter_count"] == 9
                    for group in [status["controller"], *status["partitions"]]))


def restart_node(cluster, index, version):
    kill_process(cluster.get_pid(index), signal.SIGTERM)
    set_max_version(get_node_config(cluster, index), version)
    cluster.start()
    wait_until(lambda: has_node_rejoined(cluster, index, version))


def get_error(cluster, *arguments):
    result = cluster.run_command(*arguments, check=False, timeout=60)
    assert result.returncode == 1
    return result.stderr


def run_steps_during_nights(cluster, client_version, steps):
    """Run verified nights until the generator `steps` has ended. No operation may fail."""
    are_steps_finished = False
    while not are_steps_finished:
        report_path = cluster.directory / "night.json"
        command = [BINARY, "bench", "night", "--config", cluster.config_path, "--duration", "10",
                   "--warmup", "0", "--rate", "100", "--clients", "4", "--directories", "8",
                   "--read-fraction", "0.5", "--no-metrics", "--quiet", "--wait-for-start",
                   "--set", f"client.max_feature_version={client_version}", "--report", report_path]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE,
                              text=True) as night:
            assert night.stdout.readline() == "ready\n"
            # The benchmark refuses a start time that has passed when it reads it.
            start_time = time.time() + START_DELAY_SECONDS
            print(start_time, file=night.stdin, flush=True)
            time.sleep(START_DELAY_SECONDS + 0.3)
            while not are_steps_finished and time.time() < start_time + 8:
                are_steps_finished = next(steps, True)
            night.communicate(timeout=120)
        assert night.returncode == 0
        report = json.loads(report_path.read_text())
        operations = report["summary"]["night"]["operations"]
        assert operations["write"]["latency"]["count"] > 0 and report["verification"]["bytes"] > 0
        # The night deletes scratch files while they are written.
        assert {name for operation in operations.values() for name in operation["errors"]} <= {
            "file_gone"}


def test_downgrade_upgrade_and_finalization_fail_no_operation_of_the_night(cluster):
    def upgrade_nodes():
        for index in range(cluster.node_count):
            yield restart_node(cluster, index, MAX_VERSION)
        assert "busy: 1 connected clients" in get_error(cluster, *FINALIZE)

    def downgrade_leaders_and_finalize():
        for index in cluster.get_leader_indexes()[:2]:
            yield restart_node(cluster, index, 1)
            error = get_error(cluster, *FINALIZE, "--force")
            assert "unsupported_version" in error and error.endswith(f": node.{index}\n")
            yield restart_node(cluster, index, MAX_VERSION)
        assert get_versions(cluster) == (1, {1})
        cluster.run_command(*FINALIZE)

    run_steps_during_nights(cluster, 1, upgrade_nodes())
    run_steps_during_nights(cluster, MAX_VERSION, downgrade_leaders_and_finalize())
    assert get_versions(cluster) == (MAX_VERSION, {MAX_VERSION})
    cluster.run_command("backfill", "wait")
    cluster.run_command("fsck")


def test_finalization_refuses_older_programs_and_outlasts_a_restore(cluster):
    cluster.run_command("put", "-", "/file", input="data")
    backup_path = cluster.directory / "backup"
    cluster.run_command("admin", "backup", backup_path)
    cluster.stop()
    for index in range(cluster.node_count):
        set_max_version(get_node_config(cluster, index), MAX_VERSION)
    cluster.start()
    old_client = quorumfs.FileSystem(cluster.config_path, OLD_CLIENT)
    log = old_client.open("/log", "ab")
    log.write(b"before")
    assert "--yes" in get_error(cluster, "admin", "upgrade", "finalize")
    assert re.search(f"busy: .*:{os.getpid()} at 127", get_error(cluster, *FINALIZE))
    assert re.search(rf"clients +\S+/1-1 +1 +\S+:{os.getpid()}",
                     cluster.run_command("admin", "upgrade", "status").stdout)

    # This node misses the finalization, and the old client must search for its successor.
    stale_index = cluster.get_leader_indexes()[0]
    cluster.kill_nodes([stale_index])
    cluster.run_command(*FINALIZE, "--force")
    for operation in [lambda: log.write(b"after"), lambda: log.write(bytes(4 << 20)),
                      lambda: old_client.stat("/file"),
                      lambda: quorumfs.FileSystem(cluster.config_path, OLD_CLIENT)]:
        with pytest.raises(OSError, match=f"has feature version {MAX_VERSION}") as refusal:
            operation()
        assert refusal.value.errno == errno.EPROTO
    assert cluster.run_command("get", "/log", "-").stdout == "before"
    finalized_index = (stale_index + 1) % cluster.node_count
    cluster.kill_nodes([finalized_index])
    for index in [stale_index, finalized_index]:
        config_path = get_node_config(cluster, index)
        set_max_version(config_path, 1)
        assert "unsupported_version" in get_error(cluster, "node", "--config", config_path)
        set_max_version(config_path, MAX_VERSION + 1)
        assert (f"expected 1 to {MAX_VERSION}, actual {MAX_VERSION + 1}"
                in get_error(cluster, "node", "--config", config_path))
        set_max_version(config_path, MAX_VERSION)

    cluster.start()
    cluster.run_command("admin", "restore", backup_path, "--yes")
    wait_until(lambda: get_versions(cluster) == (MAX_VERSION, {MAX_VERSION}))
    assert cluster.run_command("get", "/file", "-").stdout == "data"
    cluster.run_command(*FINALIZE)
    check_snapshots_and_mirrors(cluster)


def test_older_mount_fails_its_calls_warns_once_and_can_be_stopped(shared_cluster, tmp_path):
    config_path, mount_point = tmp_path / "client.toml", tmp_path / "mount"
    config_path.write_text(
        "client.max_feature_version = 1\n" + shared_cluster.config_path.read_text())
    (tmp_path / "client.key").symlink_to(shared_cluster.directory / "client.key")
    mount_point.mkdir()
    command = [BINARY, "mount", "--foreground", "-o", "hard", "--config", config_path, mount_point]
    # A pipe bounds the output of a mount that logs in a loop.
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as mount:
        try:
            assert any("unusable" in line and f"feature version {MAX_VERSION}" in line
                       for line in mount.stderr)
            listing = subprocess.Popen(["ls", mount_point], stderr=subprocess.PIPE, text=True)
            assert os.strerror(errno.EPROTO) in listing.communicate(timeout=15)[1]
            mount.terminate()
            assert mount.wait(timeout=15) == 0
            assert "unusable" not in mount.stderr.read()
        finally:
            mount.kill()
            subprocess.run(["fusermount3", "-uzq", mount_point])


def test_new_cluster_has_the_newest_version(shared_cluster, tmp_path):
    wait_until(lambda: get_versions(shared_cluster) == (MAX_VERSION, {MAX_VERSION}))
    assert shared_cluster.get_report("admin", "upgrade", "status")["is_finalized"]
    release = run_quorumfs("--version").stdout.split()[1]
    status = shared_cluster.run_command("status").stdout
    assert f"feature version {MAX_VERSION}" in status
    assert status.count(f"{release}/1-{MAX_VERSION}") == shared_cluster.node_count

    config_path = tmp_path / "client.toml"
    config_path.write_text(shared_cluster.config_path.read_text().replace("node.key", "client.key"))
    (tmp_path / "client.key").symlink_to(shared_cluster.directory / "client.key")
    assert "unauthenticated" in get_error(shared_cluster, *FINALIZE, "--config", config_path)
