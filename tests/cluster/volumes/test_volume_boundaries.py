"""System calls on a mount that meet a snapshot or the boundary of a new volume."""

import errno
import os
import signal
import subprocess
import uuid

import pytest

from known_issue import KnownIssue, check_known_issue
from library_support import quorumfs
from local_cluster import BINARY, wait_until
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


def test_volume_that_enters_a_tree_during_its_publication_outlasts_the_tree(start_cluster):
    # The request in progress must outlast the pause of the publication.
    cluster = start_cluster(node_count=14, settings={"client.operation_timeout_ms": 60_000})
    root, client = cluster.mounts[0], quorumfs.FileSystem(cluster.config_path)
    deep_path = "d/" * 40
    (root / "tools" / deep_path).mkdir(parents=True)
    tree_name = f".unpublishing-{client.stat('/tools').inode}"
    for index in range(cluster.node_count):
        cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 100)
    with subprocess.Popen([BINARY, "publish", "--yes", "/tools", "--config", cluster.config_path],
                          stderr=subprocess.PIPE, text=True) as publication:
        try:
            wait_until(lambda: client.is_published("/tools"))
            publication.send_signal(signal.SIGSTOP)
            for index in range(cluster.node_count):
                cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 0)
            for name in ["moved", "deleted"]:
                client.create_volume(f"/tools/{deep_path}{name}")
                cluster.run_command("put", "-", f"/tools/{deep_path}{name}/scene", input=name)
        finally:
            publication.send_signal(signal.SIGCONT)
        assert "root of a volume" in publication.communicate()[1]
    assert "is a volume" in cluster.run_command("unpublish", "/tools", check=False).stderr

    path = f"{tree_name}/{deep_path}"
    assert {volume["path"] for volume in cluster.get_report("volume", "list")["volumes"]} == {
        "/", f"/{path}moved", f"/{path}deleted"}
    assert (root / path / "moved/scene").read_text() == "moved"
    cluster.run_command("mv", f"/{path}moved", "/show")
    cluster.run_command("volume", "delete", "-r", f"/{path}deleted")
    cluster.run_command("unpublish", f"/{tree_name}")
    assert client.listdir("/") == ["show"] and (root / "show/scene").read_text() == "moved"
    cluster.run_command("fsck")
