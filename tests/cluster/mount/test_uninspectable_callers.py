"""The mount refuses the callers whose system calls it cannot read."""

import errno
import os

import pytest

from local_cluster import wait_until
from mount_support import expect_errno
from mount_variants import mount_directory


@pytest.mark.parametrize("prefix, expected_remedy", [
    (["unshare", "--pid", "--fork", "--kill-child"], "PID namespace"),
    (["setpriv", "--bounding-set=-sys_ptrace"], "CAP_SYS_PTRACE"),
], ids=["pid_namespace", "no_ptrace"])
def test_uninspectable_caller_is_refused_and_the_log_names_the_remedy(
    shared_cluster, shared_directories, prefix, expected_remedy
):
    (shared_directories[1] / "file").write_bytes(b"data")
    with mount_directory(shared_cluster, shared_directories[0], "rw", prefix) as directory:
        path = directory / "file"
        for call in (
            path.stat, path.read_bytes, path.unlink, lambda: path.write_bytes(b"new"),
            lambda: path.rename(directory / "renamed"), lambda: os.listdir(directory.parent),
        ):
            with expect_errno(errno.EACCES):
                call()
        assert os.statvfs(directory.parent).f_blocks > 0
        log_path = shared_cluster.directory / "log" / f"{directory.parent.name}.log"
        wait_until(lambda: expected_remedy in log_path.read_text())
    assert (shared_directories[1] / "file").read_bytes() == b"data"
