"""The kernel's size of a file includes the buffered writes that fsync has acknowledged."""

import fcntl
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until
from mount_support import open_descriptor, pause_mount
from test_file_watches import MAX_UPDATE_SECONDS, count_readable_bytes


@pytest.mark.parametrize("attribute", ["quorumfs.write_once", "quorumfs.buffered"])
def test_lock_grant_keeps_the_size_of_buffered_writes(shared_directories, attribute):
    os.setxattr(shared_directories[0], attribute, b"1")
    for index in range(10):
        path = shared_directories[0] / str(index)
        with open_descriptor(path, os.O_RDWR | os.O_CREAT) as writer, \
                open_descriptor(path, os.O_RDONLY) as reader, ThreadPoolExecutor(1) as executor:
            fcntl.flock(writer, fcntl.LOCK_EX)
            os.write(writer, b"h" * 100)
            grant = executor.submit(fcntl.flock, reader, fcntl.LOCK_SH)
            time.sleep(0.05)
            fcntl.flock(writer, fcntl.LOCK_UN)
            os.write(writer, b"b" * 900)
            grant.result(60)
            os.fsync(writer)
            assert count_readable_bytes(reader) == 1000


def test_size_includes_a_buffered_append_that_follows_an_unseen_one(start_cluster):
    """The mount learns the size of the other append before its own one is committed."""
    cluster = start_cluster(node_count=14, mount_count=2, arguments=["--mount-options", "hard"])
    os.setxattr(cluster.mounts[0], "quorumfs.write_once", b"1")
    for index in range(14):
        cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 20)
    for index in range(3):
        local, remote = (mount / str(index) for mount in cluster.mounts)
        with open_descriptor(local, os.O_WRONLY | os.O_CREAT | os.O_APPEND) as appender, \
                open_descriptor(remote, os.O_WRONLY | os.O_APPEND | os.O_SYNC) as other_appender, \
                open_descriptor(local, os.O_RDONLY) as reader:
            os.write(appender, b"l" * 100)
            with pause_mount(cluster.get_pid(0, "client")):
                os.write(other_appender, b"r" * 500)
            os.fsync(appender)
            wait_until(lambda: count_readable_bytes(reader) == 600, MAX_UPDATE_SECONDS)
