"""A node that resumes after a pause has the requests of a dead client in its sockets."""

import contextlib
import os
import subprocess
import sys

from administration import read_file, run_node, start_cluster_with_metadata_nodes
from local_cluster import BUILD_DIRECTORY, wait_until

sys.path.insert(0, str(BUILD_DIRECTORY / "python"))
import quorumfs  # noqa: E402

# Exits before the deadline of its mutations, so it sends no abort.
CLIENT_PROGRAM = """
import os, sys, time, quorumfs
from concurrent.futures import ThreadPoolExecutor

client = quorumfs.FileSystem(sys.argv[1])
client.open("/unlinked", "wb").write(b"kept")
file = client.open("/overwritten", "wb")
file.write(b"first")
executor = ThreadPoolExecutor(16)
# Concurrent reads open connections to the followers.
list(executor.map(client.stat, ["/unlinked"] * 1000))
input("connected\\n")
unlink = executor.submit(client.unlink, "/unlinked")
executor.submit(file.pwrite, b"stale", 0)
time.sleep(1)
os._exit(unlink.done())
"""


def test_resumed_leader_and_follower_apply_no_mutation_of_a_dead_client(start_cluster):
    cluster = start_cluster_with_metadata_nodes(
        start_cluster, dead_timeout_ms=3_600_000, settings={"replication.leader_balancing": False})
    with subprocess.Popen(
            [sys.executable, "-c", CLIENT_PROGRAM, cluster.config_path], text=True,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            env=os.environ | {"PYTHONPATH": str(BUILD_DIRECTORY / "python")}) as client:
        assert client.stdout.readline() == "connected\n"
        leader_index = cluster.get_leader_indexes()[0]
        follower_index, *restarted_indexes = set(range(14, 23)) - {leader_index}
        cluster.pause_nodes(range(14, 23))
        cluster.kill_nodes(restarted_indexes)
        client.communicate("\n")
    assert client.returncode == 0

    with contextlib.ExitStack() as stack:
        for index in restarted_indexes:
            stack.enter_context(run_node(cluster.directory / f"config/node.{index}.toml"))
        wait_until(lambda: cluster.run_command("stat", "/overwritten", check=False).returncode == 0)
        with quorumfs.FileSystem(cluster.config_path).open("/overwritten", "r+b") as file:
            file.pwrite(b"later", 0)

        cluster.resume_nodes([leader_index, follower_index])
        # Ends once all nine voters have the same log.
        cluster.run_command("backfill", "wait")
        assert read_file(cluster, "/overwritten") == b"later"
        assert read_file(cluster, "/unlinked") == b"kept"
