"""Changes of a file's size that no reply passes to the kernel of their own mount."""

import os
import time

import pytest

from library_support import quorumfs
from local_cluster import wait_until
from mount_support import open_descriptor, pause_mount, start_process
from test_file_watches import MAX_UPDATE_SECONDS, count_readable_bytes

BLOCK_BYTES = 4096


@pytest.mark.parametrize("outcome", ["acknowledged", "killed"])
def test_kernel_size_includes_an_applied_append_of_the_same_mount(start_cluster, outcome):
    """The paused second mount delays the response to an append that is already applied."""
    cluster = start_cluster(node_count=14, mount_count=2)
    file_system = quorumfs.FileSystem(cluster.config_path)
    path, remote_path = (mount / "log" for mount in cluster.mounts)
    path.write_bytes(b"a" * BLOCK_BYTES)

    def append_block():
        with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as writer:
            os.write(writer, b"b" * BLOCK_BYTES)

    with open_descriptor(path, os.O_RDONLY) as reader, \
            open_descriptor(remote_path, os.O_RDONLY):
        with pause_mount(cluster.get_pid(1, role="client")):
            if outcome == "killed":
                process = start_process(append_block)
                while process.is_alive() and file_system.stat("/log").size == BLOCK_BYTES:
                    pass
                process.kill()
                # The mount polls for a fatal signal every 50 ms.
                time.sleep(0.2)
            else:
                append_block()
        # The child's exit closes an inherited descriptor of the second mount.
        if outcome == "killed":
            process.join(10)
        wait_until(lambda: len(os.pread(reader, 3 * BLOCK_BYTES, 0)) == 2 * BLOCK_BYTES)
        wait_until(lambda: count_readable_bytes(reader) == 2 * BLOCK_BYTES, MAX_UPDATE_SECONDS)
