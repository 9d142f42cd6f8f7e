"""The last write of a killed lock holder, on a route that is slower than that of its unlock."""

import fcntl
import os
import signal
import socket
import time

import pytest

from conftest import run_cluster
from library_support import quorumfs
from link_support import enter_network_namespace, run_mount, run_nft, run_tc
from mount_support import FORK_CONTEXT, open_descriptor, start_process
from test_recovery_inconsistencies import create_directory_in_partition

HOLDER_GROUP_ID = 7000
WRITE_DEADLINE_SECONDS = 2


@pytest.fixture
def cluster():
    with (enter_network_namespace(),
          run_cluster(mount_count=2, arguments=["--partitions", 2]) as cluster):
        yield cluster


def delay_packets_to_partition(cluster, partition_id):
    """The next request takes 0.6 s, and an abort that follows it about 0.1 s more."""
    status = cluster.get_report("status")
    ports = [node["address"].rpartition(":")[2] for node in status["nodes"]
             if node["name"] in status["partitions"][partition_id]["members"]]
    run_tc("class add dev lo parent 1: classid 1:1 htb rate 16kbit burst 1 cburst 1 quantum 9000")
    run_tc("qdisc add dev lo parent 1:1 bfifo limit 64k")
    run_nft(f"add rule inet links faults ct mark {HOLDER_GROUP_ID} "
            f'tcp dport {{ {", ".join(ports)} }} meta priority set "1:1"')
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        sender.bind(("127.0.0.1", 0))
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_PRIORITY, 0x10001)
        sender.sendto(bytes(1200), sender.getsockname())


def write_twice(file, has_written, may_continue):
    file.write(b"first")
    file.seek(0)
    has_written.set()
    assert may_continue.wait(60)
    file.write(b"older")
    time.sleep(60)


@pytest.mark.parametrize("writer", ["library", "other_mount", "child"])
def test_write_of_a_killed_holder_precedes_the_next_holder(cluster, tmp_path, writer):
    def write_under_lock():
        os.setpgid(0, 0)
        os.setgid(HOLDER_GROUP_ID)
        lock_mount = slow_mount if writer == "child" else cluster.mounts[0]
        lock_file = fcntl.lockf if writer == "child" else fcntl.flock
        lock_file(os.open(lock_mount / "lock", os.O_RDWR), fcntl.LOCK_EX)
        if writer == "child" and os.fork() != 0:
            time.sleep(60)
        if writer == "library":
            file = quorumfs.FileSystem(config=cluster.config_path).open("/shot/state", "r+b")
        else:
            file = open(slow_mount / "shot/state", "r+b", buffering=0)
        write_twice(file, has_written, may_continue)

    create_directory_in_partition(cluster, "/shot", 1)
    data_path = cluster.mounts[1] / "shot" / "state"
    has_written, may_continue = FORK_CONTEXT.Event(), FORK_CONTEXT.Event()
    with (run_mount(cluster.config_path, tmp_path / "slow", HOLDER_GROUP_ID) as slow_mount,
          open_descriptor(cluster.mounts[1] / "lock", os.O_RDWR | os.O_CREAT) as lock_descriptor,
          open_descriptor(data_path, os.O_WRONLY | os.O_CREAT) as data_descriptor):
        holder = start_process(write_under_lock)
        try:
            assert has_written.wait(60)
            delay_packets_to_partition(cluster, 1)
            may_continue.set()
            time.sleep(0.1)
        finally:
            os.killpg(holder.pid, signal.SIGKILL)
        (fcntl.lockf if writer == "child" else fcntl.flock)(lock_descriptor, fcntl.LOCK_EX)
        os.write(data_descriptor, b"newer")
        time.sleep(WRITE_DEADLINE_SECONDS)
    holder.join()
    assert data_path.read_bytes() == b"newer"
