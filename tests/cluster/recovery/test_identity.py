"""Nodes with the wrong disk or the wrong key."""

import shutil
import socket
import subprocess

import pytest

from administration import (
    assert_files_equal, find_node, get_node_address, is_healthy, run_node, write_tree,
)
from local_cluster import BINARY, run_quorumfs, wait_until


def get_config_path(cluster, index):
    return cluster.directory / f"config/node.{index}.toml"


def has_problem(cluster, text):
    return any(text in problem for problem in cluster.get_report("status")["problems"])


def test_seed_of_an_earlier_cluster_is_ignored_and_reported(start_cluster, tmp_path, capfd):
    cluster = start_cluster(node_count=16, mount_count=0)
    cluster.stop()
    for index in range(16):
        shutil.move(cluster.directory / f"node.{index}", tmp_path)
    cluster.start()
    cluster.kill_nodes([0, 1])
    for index in (0, 1):
        shutil.rmtree(cluster.directory / f"node.{index}")
        shutil.move(tmp_path / f"node.{index}", cluster.directory)
    shutil.rmtree(tmp_path)

    with run_node(get_config_path(cluster, 0)), run_node(get_config_path(cluster, 1)):
        for _ in range(60):
            cluster.run_command("ls", "/")
        wait_until(lambda: all(has_problem(cluster, f"seed node.{i} at") for i in (0, 1)))
        result = cluster.run_command("cluster", "bootstrap", "--partitions", 4, check=False)
        assert "seed node.0 at" in result.stderr
        wait_until(lambda: "they are from an earlier cluster" in capfd.readouterr().err)


def test_data_disk_of_an_earlier_cluster_does_not_join(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--disks", 2])
    write_tree(cluster, "/tree")
    cluster.run_command("backfill", "wait")
    fragment_path = wait_until(
        lambda: next(cluster.directory.glob("node.*/disk.1/storage/fragments/*/*"), None))
    cluster.stop()
    root = cluster.directory / "added"
    (root / "disk.0").mkdir(parents=True)
    shutil.copytree(fragment_path.parents[3], root / "disk.1")
    for disk in cluster.directory.glob("node.*/disk.*"):
        shutil.rmtree(disk)
        disk.mkdir()
    cluster.start()
    host, _ = get_node_address(cluster, 0)
    lines = get_config_path(cluster, 0).read_text().replace("../node.0", "../added").splitlines()
    config_path = cluster.directory / "config/added.toml"
    config_path.write_text("\n".join([f"listen_address = '{host}:19000'"] + [
        line for line in lines if not line.startswith(("listen_address", "metrics_address"))]))

    def assert_refused():
        with (open(root / "log", "w") as log_file, subprocess.Popen(
                [BINARY, "node", "--config", config_path], stderr=log_file) as process):
            try:
                wait_until(lambda: "belongs to another cluster" in (root / "log").read_text()
                           or len(cluster.get_report("status")["nodes"]) > 14)
                assert len(cluster.get_report("status")["nodes"]) == 14
            finally:
                process.kill()

    assert_refused()
    result = run_quorumfs("node", "--config", config_path, "--check", check=False)
    assert result.returncode == 1 and "belongs to another cluster" in result.stderr
    # Otherwise it could join first, and mount the disk afterwards.
    (root / "disk.1").rename(root / "unmounted")
    assert_refused()


@pytest.mark.parametrize("advertises_original_address", [False, True])
def test_clone_stops_serving_and_is_reported(start_cluster, capfd, advertises_original_address):
    cluster = start_cluster(node_count=14, mount_count=0)
    cluster.kill_nodes([0])
    shutil.copytree(cluster.directory / "node.0", cluster.directory / "clone")
    cluster.start()
    files = write_tree(cluster, "/tree", 2)
    host, port = get_node_address(cluster, 0)
    text = get_config_path(cluster, 0).read_text().replace("../node.0", "../clone")
    lines = [line for line in text.splitlines()
             if not line.startswith(("listen_address", "metrics_address"))]
    advertised_port = port if advertises_original_address else 19000
    clone_config_path = cluster.directory / "config/clone.toml"
    clone_config_path.write_text("\n".join([
        f"listen_address = '{host}:19000'", f"advertised_address = '{host}:{advertised_port}'",
        *lines]))

    with run_node(clone_config_path) as clone:
        wait_until(lambda: has_problem(cluster, f"process {clone.pid} on"))
        assert has_problem(cluster, "copy of the directories of node.0")
        assert "these directories are a copy" in capfd.readouterr().err
        with pytest.raises(ConnectionRefusedError):
            socket.create_connection((host, 19000))
        cluster.kill_nodes([0])
        wait_until(lambda: find_node(cluster, "node.0")["state"] == "down")
        cluster.start()
        assert find_node(cluster, "node.0")["address"] == f"{host}:{port}"
    wait_until(lambda: is_healthy(cluster))
    assert_files_equal(cluster, files)


def test_clone_that_replaces_its_stopped_original_loses_nothing(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    cluster.kill_nodes([0])
    shutil.copytree(cluster.directory / "node.0", cluster.directory / "clone")
    cluster.start()
    files = write_tree(cluster, "/before", 2)
    cluster.run_command("backfill", "wait")
    cluster.kill_nodes([0])
    clone_config_path = cluster.directory / "clone.config/node.toml"
    clone_config_path.parent.mkdir()
    clone_config_path.write_text(
        get_config_path(cluster, 0).read_text().replace("../node.0", "../clone"))

    with run_node(clone_config_path):
        files |= write_tree(cluster, "/during", 2)
        cluster.run_command("backfill", "wait")
    cluster.start()
    cluster.run_command("backfill", "wait")
    wait_until(lambda: is_healthy(cluster))
    cluster.kill_nodes(range(1, 5))
    cluster.get_leader_indexes()
    assert_files_equal(cluster, files)


def test_directory_of_an_unmounted_disk_is_not_created(start_cluster, capfd):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--disks", 2])
    cluster.kill_nodes([0])
    root = cluster.directory / "node.0"
    (root / "disk.1").rename(cluster.directory / "disk.1")
    with run_node(get_config_path(cluster, 0)):
        wait_until(lambda: find_node(cluster, "node.0")["is_responding"])
        assert find_node(cluster, "node.0")["failed_disk_count"] == 1
    assert "disk.1 does not exist; mount its disk" in capfd.readouterr().err

    (root / "disk.0").rename(cluster.directory / "disk.0")
    for options in ([], ["--check"]):
        result = run_quorumfs(
            "node", "--config", get_config_path(cluster, 0), *options, check=False, timeout=30)
        assert result.returncode == 1 and "disk.0 does not exist" in result.stderr
    assert not list(root.iterdir())


def test_node_check_finds_a_missing_or_wrong_key(shared_cluster, tmp_path):
    key_path, config_path = tmp_path / "node.key", tmp_path / "node.toml"
    host, port = get_node_address(shared_cluster, 0)
    config_path.write_text(f"seeds = ['{host}:{port}']\nlisten_address = '{host}:19000'\n"
                           "key_file = 'node.key'\ndirectories = ['data']\n")

    def assert_refused(message):
        result = run_quorumfs("node", "--config", config_path, "--check", check=False)
        assert result.returncode == 1 and message in result.stderr

    assert_refused("not_found")
    key_path.touch(0o600)
    assert_refused("hexadecimal digits")
    shutil.copyfile(shared_cluster.directory / "client.key", key_path)
    assert_refused("is a client key")
    key_path.write_text("quorumfs-node-key-v1 " + "0" * 64)
    assert_refused(f"the seed {host}:{port} refuses")
    shutil.copyfile(shared_cluster.directory / "node.key", key_path)
    run_quorumfs("node", "--config", config_path, "--check")
    assert not (tmp_path / "data").exists()
