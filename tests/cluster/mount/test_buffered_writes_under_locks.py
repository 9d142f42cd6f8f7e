"""Writes to a buffered file while a lock on another file protects it."""

import errno
import fcntl
import os

from mount_support import add_mount, expect_errno, open_descriptor


def test_write_under_a_lock_on_another_file_is_not_buffered(start_cluster):
    cluster = start_cluster(node_count=14)
    flags = os.O_WRONLY | os.O_CREAT
    with add_mount(cluster, "-o", "writeback") as (mount_point, _), \
            open_descriptor(mount_point / "lock", flags) as lock, \
            open_descriptor(mount_point / "data", flags) as data:
        fcntl.flock(lock, fcntl.LOCK_EX)
        # The metadata keeps its majority, so a check of the lock succeeds.
        for index in range(11, 14):
            cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 5000)
        with expect_errno(errno.EIO, errno.ETIMEDOUT):
            os.write(data, b"old")
        for index in range(11, 14):
            cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 0)
