"""A mount of a user other than root."""

import contextlib
import os
import shutil
import stat
import subprocess

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import BINARY, kill_process
from mount_variants import repeat_in_background

USER_ID = os.geteuid() or 65534


def may_user_mount():
    if os.geteuid() != 0:
        return os.access("/dev/fuse", os.R_OK | os.W_OK)
    return os.path.exists("/dev/fuse") and bool(os.stat("/dev/fuse").st_mode & stat.S_IWOTH)


@pytest.mark.skipif(not may_user_mount(), reason="only root may open /dev/fuse")
@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="fusermount3 cannot cover a dead mount")
def test_unprivileged_replacement_of_a_dead_mount_hides_the_local_directory(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    mount_point, pid_path = cluster.directory / "user", cluster.directory / "user.pid"
    mount_point.mkdir()
    options = {"executable": shutil.copy(BINARY, cluster.directory)}
    if os.geteuid() == 0:
        subprocess.run(["chown", "-Rf", str(USER_ID), cluster.directory], timeout=60)
        options |= {"user": USER_ID, "group": USER_ID, "extra_groups": []}

    def start_mount():
        return cluster.run_command("mount", mount_point, "--pid-file", pid_path, check=False,
                                   **options)

    def create_file():
        with contextlib.suppress(OSError):
            (mount_point / "written-during-remounts").touch()

    result = start_mount()
    if result.returncode == 3:
        pytest.skip(f"user {USER_ID} may not mount: {result.stderr}")
    try:
        with repeat_in_background(create_file):
            for _ in range(3):
                assert result.returncode == 0, result.stderr
                kill_process(int(pid_path.read_text()))
                result = start_mount()
    finally:
        subprocess.run(["fusermount3", "-uz", mount_point], timeout=60)
    check_known_issue(os.listdir(mount_point) == [], "a file was created on the local disk")
