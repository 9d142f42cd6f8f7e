"""A cluster whose nodes have no space at all, as the merging of 0.6.0 could leave it."""

import contextlib
import os

from administration import find_node, run_node
from local_cluster import wait_until

NODE_COUNT = 14
CAPACITY_BYTES = 1 << 30


def count_allocated_bytes(cluster):
    return sum(path.stat().st_blocks * 512
               for path in cluster.directory.glob("node.*/**/fragments/*/*"))


def test_deleted_data_is_freed_without_space_for_compaction(start_cluster):
    cluster = start_cluster(node_count=NODE_COUNT, settings={
        "storage.capacity_bytes": CAPACITY_BYTES, "maintenance.compaction": False})
    contents = {cluster.mounts[0] / str(index): os.urandom(700_000) for index in range(30)}
    for path, data in contents.items():
        path.write_bytes(data)
    cluster.run_command("backfill", "wait")
    used_bytes = find_node(cluster, "node.0")["used_bytes"]
    cluster.kill_nodes(range(NODE_COUNT))
    with contextlib.ExitStack() as stack:
        for path in cluster.directory.glob("config/node.*.toml"):
            path.write_text(path.read_text().replace(
                f"capacity_bytes = {CAPACITY_BYTES}", f"capacity_bytes = {used_bytes}"))
            stack.enter_context(run_node(path))
        wait_until(lambda: cluster.run_command("backfill", "wait", check=False).returncode == 0)
        wait_until(lambda: all(node["is_full"] for node in cluster.get_report("status")["nodes"]))
        allocated_bytes = count_allocated_bytes(cluster)
        for path in list(contents)[::3]:
            cluster.run_command("rm", f"/{path.name}")
            del contents[path]
        cluster.run_command("gc", "run")

        assert count_allocated_bytes(cluster) < 0.75 * allocated_bytes
        wait_until(lambda: cluster.get_report("status")["capacity"]["writable_bytes"] > 0)
        cluster.run_command("fsck")
        for path, data in contents.items():
            assert path.read_bytes() == data
