"""`cluster up`, `cluster down`, `status` and `fault`."""

import os
import re
import resource
import shutil
import signal
import socket
import subprocess
import time
import tomllib
import urllib.request
from pathlib import Path

from administration import (
    find_node, get_node_address, is_healthy, is_running, read_file, read_node_config, write_file,
)
from local_cluster import run_quorumfs, wait_until


def test_up_starts_only_what_is_not_running(start_cluster):
    cluster = start_cluster(node_count=14)
    (cluster.mounts[0] / "file").write_bytes(b"contents")
    pids = [cluster.get_pid(index) for index in range(14)]
    cluster.kill_nodes([2, 3])
    cluster.kill_mount(0)
    cluster.pause_nodes([4])

    run_quorumfs("cluster", "up", cluster.directory)
    changed_indexes = [index for index in range(14) if cluster.get_pid(index) != pids[index]]
    assert changed_indexes == [2, 3]
    assert (cluster.mounts[0] / "file").read_bytes() == b"contents"


def test_down_stops_paused_processes_and_keeps_the_data(start_cluster):
    cluster = start_cluster(node_count=14)
    (cluster.mounts[0] / "file").write_bytes(b"contents")
    pids = [cluster.get_pid(index) for index in range(14)] + [cluster.get_pid(0, role="client")]
    cluster.pause_nodes([0, 1, 2])
    os.kill(pids[-1], signal.SIGSTOP)

    cluster.stop()
    assert not any(is_running(pid) for pid in pids)
    assert not os.path.ismount(cluster.mounts[0])
    cluster.start()
    assert (cluster.mounts[0] / "file").read_bytes() == b"contents"


def test_stale_pid_file_never_selects_a_foreign_process(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    with subprocess.Popen(["sleep", "120"]) as bystander:
        try:
            for restart in (cluster.start, cluster.stop):
                cluster.kill_nodes([0])
                (cluster.directory / "run/node.0.pid").write_text(f"{bystander.pid}\n")
                restart()
            assert bystander.poll() is None
        finally:
            bystander.kill()


def test_erased_node_joins_as_a_new_node(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    contents = write_file(cluster, "/file")
    old_id = find_node(cluster, "node.5")["id"]
    cluster.kill_nodes([5])
    shutil.rmtree(cluster.directory / "node.5")

    cluster.start()
    cluster.run_command("admin", "remove", old_id)
    assert find_node(cluster, "node.5")["id"] != old_id
    wait_until(lambda: is_healthy(cluster), timeout=120)
    cluster.run_command("backfill", "wait", "--timeout", 120)
    cluster.kill_nodes([0, 1, 2, 3])
    assert read_file(cluster, "/file") == contents


def test_up_names_a_port_that_is_in_use(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    cluster.kill_nodes([1])
    with socket.create_server(get_node_address(cluster, 1)):
        result = run_quorumfs("cluster", "up", cluster.directory, check=False)
    assert result.returncode == 1
    assert "node.1" in result.stderr and "in use" in result.stderr
    cluster.start()


def test_invalid_setting_changes_no_file(start_cluster):
    cluster = start_cluster(
        node_count=14, mount_count=0, settings={"client.read_cache_bytes": 0, "encrypt": False}
    )
    assert tomllib.loads(cluster.config_path.read_text())["client"] == {"read_cache_bytes": 0}
    original = read_node_config(cluster, 0)
    assert original["encrypt"] is False
    result = run_quorumfs(
        "cluster", "up", cluster.directory, "--set", "rack=a", "--set", "client.cache=1",
        check=False,
    )
    assert result.returncode == 1 and "client.cache: unknown key" in result.stderr
    assert read_node_config(cluster, 0) == original


def test_directory_of_another_cluster_is_refused(start_cluster):
    cluster, other_cluster = (start_cluster(node_count=14, mount_count=0) for _ in range(2))
    other_cluster.stop()
    cluster.kill_nodes([0])
    shutil.rmtree(cluster.directory / "node.0")
    shutil.move(other_cluster.directory / "node.0", cluster.directory / "node.0")
    result = run_quorumfs("cluster", "up", cluster.directory, check=False)
    assert result.returncode == 1 and "belongs to the cluster" in result.stderr


def test_status_names_slow_nodes_until_the_fault_is_cleared(start_cluster):
    cluster = start_cluster(mount_count=0)
    cluster.run_command("fault", "node.3", "--disk-delay-ms", 2000)
    cluster.run_command("fault", 7, "--network-delay-ms", 2000)
    assert {"node.3", "node.7"} <= set(cluster.get_report("status")["slow_nodes"])
    for node in ("node.3", 7):
        cluster.run_command("fault", node, "--clear")
    wait_until(lambda: is_healthy(cluster))


def test_status_answers_without_any_quorum(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    cluster.pause_nodes(range(5))
    cluster.kill_nodes(range(5, 13))
    time.sleep(1)
    report = cluster.get_report("status", timeout=20)
    assert [node["name"] for node in report["nodes"] if node["is_responding"]] == ["node.13"]
    assert "controller has no leader" in report["problems"]
    assert report["backfill"]["unknown_partition_count"] == 4
    assert "degraded" in cluster.run_command("status").stdout


def test_fault_is_refused_unless_configured(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0, settings={"allow_fault_injection": False})
    result = cluster.run_command("fault", 0, "--disk-delay-ms", 1, check=False)
    assert result.returncode == 1 and "allow_fault_injection" in result.stderr


def test_node_serves_prometheus_metrics(shared_cluster):
    address = read_node_config(shared_cluster, 0)["metrics_address"]
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(f"http://{address}/metrics", timeout=30) as response:
        lines = response.read().decode().splitlines()
    values = dict(line.rsplit(" ", 1) for line in lines if not line.startswith("#"))
    assert float(values["quorumfs_process_cpu_seconds_total"]) > 0
    assert "quorumfs_raft_replicas" in values


def test_nodes_reserve_their_descriptor_table(shared_cluster):
    status = Path(f"/proc/{shared_cluster.get_pid(0)}/status").read_text()
    table_size = int(re.search(r"FDSize:\s+(\d+)", status)[1])
    assert table_size >= min(16384, resource.getrlimit(resource.RLIMIT_NOFILE)[1])


def test_cluster_up_refuses_another_partition_count(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--partitions", 2])
    result = cluster.run_command("cluster", "up", cluster.directory, "--partitions", 3, check=False)
    assert result.returncode == 1 and "--partitions is 3, but the cluster has 2" in result.stderr
    cluster.run_command("cluster", "up", cluster.directory)
