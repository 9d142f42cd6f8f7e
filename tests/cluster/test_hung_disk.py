"""A file system of a node blocks all writes, without an error."""

import contextlib
import fcntl
import os
import select
import shutil
import signal
import socket
import subprocess

from administration import find_node, get_node_address, read_file, write_file
from disk_support import freeze_file_system, mount_ext4_image
from local_cluster import BINARY, wait_until


def wait_for_exit(process_descriptor):
    assert select.select([process_descriptor], [], [], 60)[0]
    os.close(process_descriptor)


def accepts_connections(cluster, index):
    with socket.socket() as connection:
        connection.settimeout(5)
        return connection.connect_ex(get_node_address(cluster, index)) == 0


def is_locked(directory):
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return True
    finally:
        os.close(descriptor)
    return False


def test_node_keeps_answering_while_it_deletes_a_replica_on_a_hung_disk(start_cluster, tmp_path):
    journal_sizes = {"storage.journal_bytes": 4 << 20, "replication.journal_bytes": 4 << 20}
    cluster = start_cluster(node_count=15, mount_count=0, settings=journal_sizes,
                            arguments=["--disks", 2])
    # With 10 metadata nodes, each group has exactly one possible target of a move.
    cluster.stop()
    for disk in cluster.directory.glob("node.*/disk.*"):
        shutil.rmtree(disk)
        disk.mkdir()
    for index in range(10, cluster.node_count):
        path = cluster.directory / f"config/node.{index}.toml"
        path.write_text(f"roles = ['storage']\n{path.read_text()}")
    cluster.start()
    nodes = sorted((find_node(cluster, f"node.{index}") for index in range(10)),
                   key=lambda node: node["replica_count"])
    name = nodes[0]["name"]
    index = int(name.removeprefix("node."))
    cluster.stop()
    disk = cluster.directory / name / "disk.0"
    contents = shutil.move(disk, tmp_path / "contents")

    with contextlib.ExitStack() as stack:
        stack.enter_context(mount_ext4_image(disk, tmp_path / "image", 128 << 20))
        shutil.copytree(contents, disk, dirs_exist_ok=True)
        stack.callback(cluster.stop)
        cluster.start()
        replica_count = find_node(cluster, name)["replica_count"]
        stack.enter_context(freeze_file_system(disk))

        cluster.run_command("admin", "drain", nodes[-1]["name"], "--no-wait")
        wait_until(lambda: (find_node(cluster, name)["replica_count"] or 0) > replica_count)
        # This reverses the move without the minute after which the disk counts as failed.
        cluster.run_command("admin", "drain", nodes[-1]["name"], "--cancel")
        cluster.run_command("admin", "drain", name, "--no-wait")
        wait_until(lambda: "deleting the replica" in cluster.read_log(index), timeout=120)
        wait_until(lambda: find_node(cluster, name)["replica_count"] == 0, timeout=120)
        wait_until(lambda: cluster.read_log(index).count("deleting the replica") > replica_count)
        wait_until(lambda: find_node(cluster, name)["is_responding"], timeout=20)


@contextlib.contextmanager
def run_cluster_with_hung_disk(start_cluster, tmp_path):
    """Yield the cluster, the hung disk of node 0, and the stacks that end before and after it."""
    journal_sizes = {"storage.journal_bytes": 4 << 20, "replication.journal_bytes": 4 << 20}
    cluster = start_cluster(
        node_count=14, mount_count=0, settings=journal_sizes, arguments=["--disks", 2]
    )
    cluster.stop()
    disk = cluster.directory / "node.0/disk.1"
    contents = shutil.move(disk, tmp_path / "contents")
    with contextlib.ExitStack() as stack:
        stack.enter_context(mount_ext4_image(disk, tmp_path / "image", 64 << 20))
        shutil.copytree(contents, disk, dirs_exist_ok=True)
        stack.callback(cluster.stop)
        cluster.start()
        after_unfreeze = stack.enter_context(contextlib.ExitStack())
        after_unfreeze.callback(wait_for_exit, os.pidfd_open(cluster.get_pid(0)))
        stack.enter_context(freeze_file_system(disk))
        yield cluster, disk, stack, after_unfreeze


def test_stopped_node_unlocks_a_slow_disk_beside_a_hung_one(start_cluster, tmp_path):
    with run_cluster_with_hung_disk(start_cluster, tmp_path) as (cluster, disk, _, _):
        # Its probe blocks a thread, which keeps the process from exiting.
        cluster.get_report("status", check=False)
        cluster.run_command("fault", "node.0", "--disk-delay-ms", 600)
        cluster.signal_nodes([0], signal.SIGTERM)
        wait_until(lambda: not is_locked(disk.with_name("disk.0")))
        assert is_locked(disk)


def test_hung_disk_is_named_and_does_not_block_a_restart(start_cluster, tmp_path):
    def get_node_report():
        return cluster.get_report("status", check=False)["nodes"][0]

    with run_cluster_with_hung_disk(start_cluster, tmp_path) as (
        cluster, disk, stack, after_unfreeze
    ):
        config_path = cluster.directory / "config/node.0.toml"
        problems = cluster.get_report("status", check=False)["problems"]
        assert any("hung disk" in text and text.endswith("node.0/disk.1") for text in problems)
        assert get_node_report()["round_trip_ms"] > 0

        cluster.signal_nodes([0], signal.SIGTERM)
        wait_until(lambda: not is_locked(disk.with_name("disk.0")))
        assert is_locked(disk)

        node = subprocess.Popen([BINARY, "node", "--config", config_path])
        # The process can exit only after the file system is unfrozen.
        after_unfreeze.enter_context(node)
        stack.callback(node.terminate)
        disks = wait_until(lambda: get_node_report().get("disks"), timeout=90)
        assert not disks[0]["error"] and "test write within 60 s" in disks[1]["error"]

        # A write now needs a shard on node 0.
        cluster.kill_nodes([1, 2])
        wait_until(lambda: get_node_report()["state"] == "up")
        contents = write_file(cluster, "/file")
        assert read_file(cluster, "/file") == contents
        node.terminate()
        wait_until(lambda: not is_locked(disk.with_name("disk.0")))


def test_node_starts_without_a_disk_that_hangs_during_its_recovery(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--disks", 2])
    paths = ["disk.1/storage/index/CURRENT", "disk.0/replication/store/CURRENT"]
    cluster.kill_nodes(range(len(paths)))
    with contextlib.ExitStack() as stack:
        processes = []
        for index, path in enumerate(paths):
            # Opening a FIFO blocks like a hung disk, but only after the node's test write.
            (cluster.directory / f"node.{index}" / path).unlink()
            os.mkfifo(cluster.directory / f"node.{index}" / path)
            processes.append(stack.enter_context(subprocess.Popen(
                [BINARY, "node", "--config", cluster.directory / f"config/node.{index}.toml"])))
            stack.callback(processes[-1].kill)
        for index, path in enumerate(paths):
            wait_until(lambda: accepts_connections(cluster, index), timeout=180)
            disks = wait_until(lambda: find_node(cluster, f"node.{index}")["disks"])
            (failed_disk,) = (disk for disk in disks if disk["error"])
            assert failed_disk["directory"].endswith(path.split("/")[0])
            wait_until(lambda: find_node(cluster, f"node.{index}")["state"] == "up")
            processes[index].terminate()
            assert processes[index].wait(timeout=60) == 0
