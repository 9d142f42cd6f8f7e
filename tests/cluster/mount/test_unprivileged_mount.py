"""The mount command of a user other than root."""

import errno
import os
import shutil
import subprocess

from local_cluster import BINARY
from mount_support import expect_errno
from test_kernel_attributes import requires_root

USER_ID = 65534


@requires_root
def test_user_cannot_replace_a_dead_mount(start_cluster):
    cluster = start_cluster(node_count=14)
    cluster.kill_mount(0)
    subprocess.run(["chown", "-Rf", str(USER_ID), cluster.directory], timeout=60)
    result = cluster.run_command(
        "mount", cluster.mounts[0], check=False, executable=shutil.copy(BINARY, cluster.directory),
        user=USER_ID, group=USER_ID, extra_groups=[])
    assert result.returncode == 1 and f"fusermount3 -u {cluster.mounts[0]}" in result.stderr
    with expect_errno(errno.ENOTCONN):
        os.listdir(cluster.mounts[0])
