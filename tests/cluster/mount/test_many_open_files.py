"""The leases of many watches expire at once."""

import os
import time

from local_cluster import wait_until
from mount_support import open_descriptor, pause_mount
from test_cut_off_mounts import (
    SETTINGS, open_empty_files, read_kernel_size, requires_many_descriptors,
)
from test_file_watches import write_until_acknowledged

NODE_COUNT = 14


@requires_many_descriptors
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
        is_restored = False
        while not is_restored:
            assert time.monotonic() < deadline
            write_until_acknowledged(writer, b"x" * (size := os.fstat(writer).st_size + 1))
            assert read_kernel_size(reader) >= size
            assert os.lseek(reader, 0, os.SEEK_END) == size
            is_restored = not any(map(read_kernel_size, descriptors))
