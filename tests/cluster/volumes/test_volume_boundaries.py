"""System calls on a mount that meet a snapshot or the boundary of a new volume."""

import errno
import os
import uuid

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from mount_support import open_descriptor


@pytest.fixture
def snapshot(shared_cluster):
    """The path on a mount of a snapshot of a volume with a limit of 1 GiB."""
    name = uuid.uuid4().hex
    shared_cluster.run_command("volume", "create", name)
    shared_cluster.run_command("volume", "set", name, "--bytes", "1G")
    shared_cluster.run_command("snapshot", "create", name, "monday")
    return shared_cluster.mounts[0] / name / ".snapshots/monday"


def test_statfs_in_a_snapshot_describes_its_volume(snapshot):
    wait_until(lambda: os.statvfs(snapshot).f_blocks * os.statvfs(snapshot).f_frsize == 1 << 30)


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="writable-access-in-snapshot")
def test_access_denies_writes_in_a_snapshot(snapshot):
    assert os.access(snapshot, os.R_OK)
    check_known_issue(not os.access(snapshot, os.W_OK), "access(W_OK) succeeds")


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="tmpfile-exdev-after-conversion")
def test_unnamed_file_is_linked_after_the_conversion_of_its_directory(start_cluster):
    cluster = start_cluster(node_count=14)
    directory = cluster.mounts[0] / "show"
    directory.mkdir()
    with open_descriptor(directory, os.O_TMPFILE | os.O_WRONLY) as descriptor:
        cluster.run_command("volume", "create", "--existing", "show")
        try:
            os.link(f"/proc/self/fd/{descriptor}", directory / "named", src_dir_fd=descriptor)
        except OSError as error:
            assert error.errno == errno.EXDEV
    check_known_issue((directory / "named").exists(), "linkat gives EXDEV")
