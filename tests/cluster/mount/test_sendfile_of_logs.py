"""sendfile(2) reads the kernel's last page of a file while another mount appends."""

import os
import socket
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from known_issue import KnownIssue, check_known_issue
from mount_support import open_descriptor

RECORD = b"x" * 15 + b"\n"
# The mount waits at least this long for the last page before it raises the size.
PAGE_TIMEOUT_SECONDS = 0.15


def append_records(path, record_count):
    """Return the duration of each append."""
    durations = []
    with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
        for _ in range(record_count):
            start_time = time.monotonic()
            os.write(descriptor, RECORD)
            durations.append(time.monotonic() - start_time)
    return durations


def find_zeroed_records(path, appends):
    indexes, offset = set(), 0
    sender, receiver = socket.socketpair()
    with sender, receiver, open_descriptor(path, os.O_RDONLY) as descriptor:
        while not appends.done():
            if length := os.sendfile(sender.fileno(), descriptor, offset, 60000):
                data = receiver.recv(length, socket.MSG_WAITALL)
                if 0 in data:
                    indexes.add((offset + data.index(0)) // len(RECORD))
                offset = max(0, offset + length - 4 * len(RECORD))
            time.sleep(0.001)
    assert offset > 0
    return indexes


def poll_size(path, appends):
    while not appends.done():
        path.stat()
        time.sleep(0.001)


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="sendfile-of-appended-page")
@pytest.mark.parametrize("polls_size", [False, True], ids=["update", "stat"])
def test_sendfile_returns_no_zeros_for_the_appends_of_another_mount(start_cluster, polls_size):
    cluster = start_cluster(node_count=14, mount_count=2)
    local_path, remote_path = (mount / "log" for mount in cluster.mounts)
    local_path.touch()
    for index in range(cluster.node_count):
        cluster.run_command("fault", index, "--network-delay-ms", 12)
    with ThreadPoolExecutor(3) as executor:
        appends = executor.submit(append_records, remote_path, 150)
        reads = [executor.submit(find_zeroed_records, local_path, appends) for _ in range(2)]
        if polls_size:
            poll_size(local_path, appends)
        indexes = set.union(*(read.result() for read in reads))
        durations = appends.result()
    # A late update can also raise the size for the next append.
    assert [index for index in indexes
            if max(durations[max(0, index - 1):index + 1]) < PAGE_TIMEOUT_SECONDS] == []
    check_known_issue(not indexes, f"zeroed_indexes={indexes}")


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="zeros-beside-truncation")
def test_sendfile_returns_no_zeros_beside_the_truncations_of_another_mount(start_cluster):
    def rotate_log():
        for _ in range(60):
            append_records(remote_path, 2)
            os.truncate(remote_path, 0)

    cluster = start_cluster(node_count=14, mount_count=2)
    local_path, remote_path = (mount / "log" for mount in cluster.mounts)
    local_path.touch()
    for index in range(cluster.node_count):
        cluster.run_command("fault", index, "--network-delay-ms", 2)
    sender, receiver = socket.socketpair()
    byte_values = set()
    with sender, receiver, open_descriptor(local_path, os.O_RDONLY) as descriptor, \
            ThreadPoolExecutor(3) as executor:
        changes = [executor.submit(rotate_log) for _ in range(2)]
        executor.submit(poll_size, local_path, changes[0])
        while not changes[0].done():
            if length := os.sendfile(sender.fileno(), descriptor, 0, 60000):
                byte_values.update(receiver.recv(length, socket.MSG_WAITALL))
            time.sleep(0.001)
        for change in changes:
            change.result()
    assert byte_values - {0} == set(RECORD)
    check_known_issue(0 not in byte_values, "sendfile returned zeros that nobody wrote")
