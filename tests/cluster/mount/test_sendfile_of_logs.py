"""The kernel splices the last page of a file while another mount appends to it or truncates it."""

import mmap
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


def start_log_cluster(start_cluster, delay_ms, contents=b""):
    """Return the log's path on each of two mounts."""
    cluster = start_cluster(node_count=14, mount_count=2)
    (cluster.mounts[0] / "log").write_bytes(contents)
    for index in range(cluster.node_count if delay_ms else 0):
        cluster.run_command("fault", index, "--network-delay-ms", delay_ms)
    return [mount / "log" for mount in cluster.mounts]


def append_records(path, record_count):
    """Return the duration of each append."""
    durations = []
    with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
        for _ in range(record_count):
            start_time = time.monotonic()
            os.write(descriptor, RECORD)
            durations.append(time.monotonic() - start_time)
    return durations


def rotate_log(path):
    for _ in range(60):
        append_records(path, 2)
        os.truncate(path, 0)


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


def store_to_last_record(path, appends):
    with open_descriptor(path, os.O_RDWR) as descriptor:
        while not appends.done():
            with mmap.mmap(descriptor, 0) as mapping:
                mapping[-len(RECORD)] = ord("y")
                mapping.flush()


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="sendfile-of-appended-page")
@pytest.mark.parametrize("polls_size", [False, True], ids=["update", "stat"])
def test_sendfile_returns_no_zeros_for_the_appends_of_another_mount(start_cluster, polls_size):
    local_path, remote_path = start_log_cluster(start_cluster, 12)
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


def test_sendfile_returns_no_zeros_for_an_append_to_a_dirty_page(start_cluster):
    def store_and_append():
        with open_descriptor(local_path, os.O_RDWR) as descriptor, \
                mmap.mmap(descriptor, 1) as mapping:
            for value in range(1, 11):
                mapping[0] = value
                append_records(remote_path, 1)

    local_path, remote_path = start_log_cluster(start_cluster, 12, RECORD)
    with ThreadPoolExecutor(1) as executor:
        appends = executor.submit(store_and_append)
        assert find_zeroed_records(local_path, appends) == set()
        appends.result()


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="sendfile-of-appended-page")
def test_sendfile_returns_no_zeros_beside_stores_to_the_last_page(start_cluster):
    local_path, remote_path = start_log_cluster(start_cluster, 0, RECORD)
    with ThreadPoolExecutor(2) as executor:
        appends = executor.submit(append_records, remote_path, 1500)
        read = executor.submit(find_zeroed_records, local_path, appends)
        store_to_last_record(local_path, appends)
        indexes = read.result()
        appends.result()
    check_known_issue(not indexes, f"zeroed_indexes={indexes}")


def test_sendfile_returns_no_zeros_beside_the_truncations_of_another_mount(start_cluster):
    local_path, remote_path = start_log_cluster(start_cluster, 2)
    sender, receiver = socket.socketpair()
    byte_values = set()
    with sender, receiver, open_descriptor(local_path, os.O_RDONLY) as descriptor, \
            ThreadPoolExecutor(3) as executor:
        changes = [executor.submit(rotate_log, remote_path) for _ in range(2)]
        executor.submit(poll_size, local_path, changes[0])
        while not changes[0].done():
            if length := os.sendfile(sender.fileno(), descriptor, 0, 60000):
                byte_values.update(receiver.recv(length, socket.MSG_WAITALL))
            time.sleep(0.001)
        for change in changes:
            change.result()
    assert byte_values == set(RECORD)


def test_small_copy_stores_no_zeros_beside_the_truncations_of_another_mount(start_cluster):
    def list_copied_values(target_path):
        byte_values = set()
        with open_descriptor(local_path, os.O_RDONLY) as source, \
                open_descriptor(target_path, os.O_RDWR | os.O_CREAT) as target:
            while not changes[0].done():
                length = os.copy_file_range(source, target, 60000, 0, 1)
                byte_values.update(os.pread(target, length, 1))
        return byte_values

    local_path, remote_path = start_log_cluster(start_cluster, 2)
    with ThreadPoolExecutor(6) as executor:
        changes = [executor.submit(rotate_log, remote_path) for _ in range(2)]
        copies = [executor.submit(list_copied_values, local_path.with_name(f"copy{index}"))
                  for index in range(4)]
        for change in changes:
            change.result()
    assert set.union(*(copy.result() for copy in copies)) == set(RECORD)
