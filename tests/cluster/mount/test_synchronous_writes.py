"""Writes that ask for durability, on files whose other writes are buffered."""

import contextlib
import errno
import fcntl
import os

from local_cluster import wait_until
from mount_support import add_mount, expect_errno, open_descriptor

CREATE_FLAGS = os.O_RDWR | os.O_CREAT


def test_o_direct_from_fcntl_is_not_buffered(shared_cluster, shared_directories):
    relative_path = f"{shared_directories[0].name}/file"
    with add_mount(shared_cluster, "-o", "writeback") as (mount_point, _), \
            open_descriptor(mount_point / relative_path, CREATE_FLAGS) as file:
        fcntl.fcntl(file, fcntl.F_SETFL, os.O_DIRECT)
        (shared_directories[0] / "file").unlink()
        with expect_errno(errno.ESTALE):
            os.write(file, b"data")


def test_copy_file_range_on_a_synchronous_mount_is_not_buffered(shared_cluster, shared_directories):
    (shared_directories[0] / "source").write_bytes(b"data")
    with add_mount(shared_cluster, "-o", "writeback,sync") as (mount_point, _):
        directory = mount_point / shared_directories[0].name
        with open_descriptor(directory / "source", os.O_RDONLY) as source, \
                open_descriptor(directory / "target", CREATE_FLAGS) as target:
            (shared_directories[0] / "target").unlink()
            with expect_errno(errno.ESTALE):
                os.copy_file_range(source, target, 4)


def test_rwf_dsync_fails_after_buffered_writes_were_dropped(start_cluster):
    cluster = start_cluster(node_count=14)

    def is_writable(path):
        with contextlib.suppress(OSError), open_descriptor(path, CREATE_FLAGS | os.O_SYNC) as file:
            return os.write(file, b"data")

    with add_mount(cluster, "-o", "writeback") as (mount_point, _):
        descriptor = os.open(mount_point / "file", CREATE_FLAGS)
        try:
            cluster.pause_nodes(range(11, 14))
            os.write(descriptor, b"dropped")
            with expect_errno(errno.EIO):
                os.fsync(descriptor)
            cluster.resume_nodes(range(11, 14))
            wait_until(lambda: is_writable(mount_point / "probe"))
            with expect_errno(errno.EIO):
                os.pwritev(descriptor, [b"later"], -1, os.RWF_DSYNC)
        finally:
            with expect_errno(errno.EIO):
                os.close(descriptor)
    assert (cluster.mounts[0] / "file").read_bytes() == b""
