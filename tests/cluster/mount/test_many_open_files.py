"""The leases of many watches expire at once."""

import contextlib
import os
import resource
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from mount_support import open_descriptor, pause_mount
from test_cut_off_mounts import SETTINGS, read_kernel_size
from test_file_watches import write_until_acknowledged

NODE_COUNT = 14
FILE_COUNT = 16_000


@contextlib.contextmanager
def open_empty_files(directory):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    if limits[1] < FILE_COUNT + 1000:
        pytest.skip(f"the hard RLIMIT_NOFILE={limits[1]} is too low")
    with contextlib.ExitStack() as stack:
        resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)

        def open_files(path):
            path.mkdir()
            return [stack.enter_context(open_descriptor(path / str(index), os.O_CREAT))
                    for index in range(FILE_COUNT // 16)]

        with ThreadPoolExecutor(16) as executor:
            groups = list(executor.map(open_files, (directory / str(i) for i in range(16))))
        yield sum(groups, [])


def test_changes_are_visible_while_many_sizes_are_restored(start_cluster):
    cluster = start_cluster(node_count=NODE_COUNT, mount_count=2, settings=SETTINGS,
                            arguments=["--partitions", 1])
    local, remote = cluster.mounts
    process_id = cluster.get_pid(0, "client")
    with open_descriptor(remote / "log", os.O_WRONLY | os.O_CREAT) as writer, \
            open_descriptor(local / "log", os.O_RDONLY) as reader, \
            open_empty_files(local) as descriptors:
        with pause_mount(process_id):
            wait_until(lambda: all(map(read_kernel_size, descriptors)))
        deadline = time.monotonic() + 120
        while any(map(read_kernel_size, descriptors)):
            assert time.monotonic() < deadline
            write_until_acknowledged(writer, b"x" * (size := os.fstat(writer).st_size + 1))
            assert read_kernel_size(reader) >= size
            assert os.lseek(reader, 0, os.SEEK_END) == size


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="each size needs one notification")
def test_last_of_many_sizes_is_inflated_before_an_acknowledgement(start_cluster):
    cluster = start_cluster(node_count=NODE_COUNT, mount_count=2, arguments=["--partitions", 1])
    local, remote = cluster.mounts
    with open_descriptor(remote / "log", os.O_WRONLY | os.O_CREAT) as writer, \
            open_empty_files(local), open_descriptor(local / "log", os.O_RDONLY) as reader, \
            pause_mount(cluster.get_pid(0, "client")):
        write_until_acknowledged(writer, b"x")
        size = read_kernel_size(reader)
    check_known_issue(size > 0, "the kernel has the old size")
