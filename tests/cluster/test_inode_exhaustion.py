"""The nodes' file systems run out of inodes before they run out of bytes."""

import contextlib
import os

from disk_support import mount_file_system
from library_support import quorumfs
from local_cluster import LocalCluster, run_quorumfs, wait_until

NODE_COUNT = 14
INODE_COUNT = 128
MAX_FILE_COUNT = 2 * INODE_COUNT


def test_nodes_restart_after_clients_have_used_all_inodes(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster", node_count=NODE_COUNT, mount_count=0,
                           settings={"storage.capacity_bytes": 0})
    source_path = tmp_path / "frame"
    source_path.write_bytes(os.urandom(1 << 20))
    with contextlib.ExitStack() as stack:
        for index in range(NODE_COUNT):
            stack.enter_context(mount_file_system(
                cluster.directory / f"node.{index}", "-t", "tmpfs",
                "-o", f"size=1g,nr_inodes={INODE_COUNT}", "tmpfs"))
        stack.callback(cluster.stop)
        cluster.start()
        for index in range(MAX_FILE_COUNT):
            result = cluster.run_command("put", source_path, f"/{index}", check=False)
            if result.returncode != 0:
                break
        assert "no_space" in result.stderr and index > INODE_COUNT // 4, (index, result.stderr)
        wait_until(
            lambda: cluster.get_report("status", check=False)["capacity"]["writable_bytes"] == 0)
        cluster.stop()
        result = run_quorumfs("cluster", "up", cluster.directory, check=False)
        assert result.returncode == 0, result.stderr
        with quorumfs.FileSystem(cluster.config_path).open("/0", "rb") as file:
            assert file.read() == source_path.read_bytes()
