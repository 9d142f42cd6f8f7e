"""The last write of a killed lock holder, on a route that is slower than that of its unlock."""

import fcntl
import os
import time

import pytest

from conftest import run_cluster
from known_issue import KnownIssue, check_known_issue
from library_support import quorumfs
from link_support import enter_network_namespace, mark_connections, run_nft
from mount_support import FORK_CONTEXT, open_descriptor, start_process
from test_recovery_inconsistencies import create_directory_in_partition

HOLDER_GROUP_ID = 7000
WRITE_DEADLINE_SECONDS = 2


@pytest.fixture
def cluster():
    with (enter_network_namespace(),
          run_cluster(mount_count=2, arguments=["--partitions", 2]) as cluster):
        yield cluster


def drop_packets_to_partition(cluster, partition_id):
    status = cluster.get_report("status")
    ports = [node["address"].rpartition(":")[2] for node in status["nodes"]
             if node["name"] in status["partitions"][partition_id]["members"]]
    run_nft(f"add rule inet links faults ct mark {HOLDER_GROUP_ID} "
            f"tcp dport {{ {', '.join(ports)} }} drop")


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="late-write-of-killed-holder")
def test_library_write_of_a_killed_holder_precedes_the_next_holder(cluster):
    def write_under_lock():
        os.setgid(HOLDER_GROUP_ID)
        fcntl.flock(os.open(cluster.mounts[0] / "lock", os.O_RDWR), fcntl.LOCK_EX)
        file = quorumfs.FileSystem(config=cluster.config_path).open("/shot/state", "r+b")
        file.write(b"first")
        file.seek(0)
        has_written.set()
        assert may_continue.wait(60)
        file.write(b"older")
        time.sleep(60)

    create_directory_in_partition(cluster, "/shot", 1)
    mark_connections(HOLDER_GROUP_ID)
    data_path = cluster.mounts[1] / "shot" / "state"
    has_written, may_continue = FORK_CONTEXT.Event(), FORK_CONTEXT.Event()
    with (open_descriptor(cluster.mounts[1] / "lock", os.O_RDWR | os.O_CREAT) as lock_descriptor,
          open_descriptor(data_path, os.O_WRONLY | os.O_CREAT) as data_descriptor):
        holder = start_process(write_under_lock)
        try:
            assert has_written.wait(60)
            drop_packets_to_partition(cluster, 1)
            may_continue.set()
            time.sleep(0.1)
        finally:
            holder.kill()
        fcntl.flock(lock_descriptor, fcntl.LOCK_EX)
        os.write(data_descriptor, b"newer")
        run_nft("flush chain inet links faults")
        time.sleep(WRITE_DEADLINE_SECONDS)
    holder.join()
    contents = data_path.read_bytes()
    assert contents in (b"older", b"newer")
    check_known_issue(contents == b"newer", "the killed holder's write replaced a later one")
