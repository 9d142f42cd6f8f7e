"""A restore can undo a freeze, after which the kernel's pages of that file are not final."""

import errno
import os

from administration import check_snapshots_and_mirrors
from local_cluster import wait_until
from mount_support import open_descriptor
from test_kernel_cache_limits import get_errno
from test_write_once_trees import is_frozen


def test_open_descriptor_returns_no_page_that_a_restore_has_undone(start_cluster):
    cluster = start_cluster(mount_count=1)
    kept_path, undone_path = (cluster.mounts[0] / name for name in ("kept", "undone"))
    backup_path = cluster.directory / "backup"
    cluster.run_command("write-once", "on", "/")
    kept_path.write_bytes(b"kept")
    wait_until(lambda: is_frozen(kept_path))
    with open_descriptor(undone_path, os.O_WRONLY | os.O_CREAT | os.O_DSYNC) as writer:
        os.write(writer, b"old")
        cluster.run_command("admin", "backup", backup_path)
        os.pwrite(writer, b"new", 0)
    wait_until(lambda: is_frozen(undone_path))
    with open_descriptor(kept_path, os.O_RDONLY) as kept, \
            open_descriptor(undone_path, os.O_RDONLY) as undone:
        assert (os.pread(kept, 4, 0), os.pread(undone, 3, 0)) == (b"kept", b"new")
        cluster.run_command("admin", "restore", backup_path, "--yes")
        wait_until(lambda: get_errno(os.pread, undone, 3, 0) == errno.ESTALE, timeout=30)
        assert os.pread(kept, 4, 0) == b"kept"
    assert undone_path.read_bytes() == b"old"
    check_snapshots_and_mirrors(cluster)
