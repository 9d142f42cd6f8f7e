"""A file system of a node blocks all writes, without an error."""

import contextlib
import os
import re
import select
import shutil
import signal
import subprocess

from disk_support import freeze_file_system, mount_ext4_image
from local_cluster import BINARY, run_quorumfs, wait_until


def wait_for_exit(process_descriptor):
    assert select.select([process_descriptor], [], [], 60)[0]
    os.close(process_descriptor)


def test_hung_disk_is_named_and_does_not_block_a_restart_without_it(start_cluster, tmp_path):
    journal_sizes = {"storage.journal_bytes": 4 << 20, "replication.journal_bytes": 4 << 20}
    cluster = start_cluster(
        node_count=14, mount_count=0, settings=journal_sizes, arguments=["--disks", 2]
    )
    cluster.stop()
    disk = cluster.directory / "node.0/disk.1"
    contents = shutil.move(disk, tmp_path / "contents")
    config_path = cluster.directory / "config/node.0.toml"

    def get_node_report():
        return cluster.get_report("status", check=False)["nodes"][0]

    with contextlib.ExitStack() as stack:
        stack.enter_context(mount_ext4_image(disk, tmp_path / "image", 64 << 20))
        shutil.copytree(contents, disk, dirs_exist_ok=True)
        stack.callback(cluster.stop)
        cluster.start()
        stack.callback(wait_for_exit, os.pidfd_open(cluster.get_pid(0)))
        stack.enter_context(freeze_file_system(disk))

        problems = cluster.get_report("status", check=False)["problems"]
        assert any("hung disk" in text and text.endswith("node.0/disk.1") for text in problems)
        assert get_node_report()["round_trip_ms"] > 0

        cluster.signal_nodes([0], signal.SIGTERM)
        wait_until(
            lambda: "disk.1 is locked"
            in run_quorumfs("node", "--config", config_path, check=False).stderr
        )

        reduced_config_path = config_path.with_name("reduced.toml")
        reduced_config_path.write_text(
            re.sub(r""",\s*['"]../node.0/disk.1['"]""", "", config_path.read_text())
        )
        node = subprocess.Popen([BINARY, "node", "--config", reduced_config_path])
        stack.enter_context(node)
        stack.callback(node.terminate)
        wait_until(lambda: len(get_node_report()["disks"]) == 1)
