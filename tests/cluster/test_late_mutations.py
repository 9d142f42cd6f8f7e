"""A node that resumes after a pause has the requests of a dead client in its sockets."""

import contextlib
import os
import subprocess
import sys

import pytest

from administration import get_node_address, read_file, start_cluster_with_metadata_nodes
from local_cluster import BUILD_DIRECTORY, wait_until

sys.path.insert(0, str(BUILD_DIRECTORY / "python"))
import quorumfs  # noqa: E402

METADATA_NODES = set(range(14, 23))
# Loses its connections to the ports on its standard input, and stops before the deadline of its
# mutations. As after a power loss of its machine, it sends no abort and closes nothing.
CLIENT_PROGRAM = """
import contextlib, os, signal, socket, sys, time, quorumfs
from concurrent.futures import ThreadPoolExecutor

client = quorumfs.FileSystem(sys.argv[1])
client.open("/unlinked", "wb")
file = client.open("/overwritten", "wb")
file.write(b"first")
executor = ThreadPoolExecutor(16)
# Concurrent reads open connections to the followers.
list(executor.map(client.stat, ["/unlinked"] * 1000))

unreachable_ports = set(map(int, input("connected\\n").split()))
discarding_socket, unread_socket = socket.socketpair()
for descriptor in map(int, os.listdir("/proc/self/fd")):
    with contextlib.suppress(OSError, IndexError):
        connection = socket.fromfd(descriptor, socket.AF_INET, socket.SOCK_STREAM)
        if connection.getpeername()[1] in unreachable_ports:
            os.dup2(discarding_socket.fileno(), descriptor)
        connection.close()
executor.submit(client.unlink, "/unlinked")
executor.submit(file.pwrite, b"stale", 0)
time.sleep(0.8)
os.kill(os.getpid(), signal.SIGSTOP)
"""


@pytest.mark.parametrize("role", ["follower", "leader"])
def test_resumed_voter_applies_no_mutation_of_a_dead_client(start_cluster, role):
    cluster = start_cluster_with_metadata_nodes(
        start_cluster, dead_timeout_ms=3_600_000, settings={"experiment.leader_balancing": False})
    with contextlib.ExitStack() as stack:
        dead_client = stack.enter_context(subprocess.Popen(
            [sys.executable, "-c", CLIENT_PROGRAM, cluster.config_path], text=True,
            stdin=subprocess.PIPE, stdout=subprocess.PIPE,
            env=os.environ | {"PYTHONPATH": str(BUILD_DIRECTORY / "python")}))
        stack.callback(dead_client.kill)
        assert dead_client.stdout.readline() == "connected\n"
        leader_index = cluster.get_leader_indexes()[0]
        paused_index = leader_index if role == "leader" else min(METADATA_NODES - {leader_index})
        cluster.pause_nodes([paused_index])
        print(*(get_node_address(cluster, index)[1] for index in METADATA_NODES - {paused_index}),
              file=dead_client.stdin, flush=True)
        assert os.WIFSTOPPED(os.waitpid(dead_client.pid, os.WUNTRACED)[1])

        wait_until(lambda: cluster.get_leader_indexes()[0] != paused_index)
        client = quorumfs.FileSystem(cluster.config_path)
        for path in ("/overwritten", "/unlinked"):
            with client.open(path, "wb") as file:
                file.write(b"later")
        cluster.resume_nodes([paused_index])
        # Ends once all nine voters have the same log.
        cluster.run_command("backfill", "wait")
        assert read_file(cluster, "/overwritten") == b"later"
        assert read_file(cluster, "/unlinked") == b"later"
