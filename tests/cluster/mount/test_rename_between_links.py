"""A rename between two names of one file changes nothing."""

import os

import pytest

from known_issue import KnownIssue, check_known_issue
from library_support import quorumfs


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="mtime-after-rename-between-links")
def test_rename_between_links_keeps_the_mtime_of_the_directory(shared_cluster, shared_directories):
    """The issue needs the mount's cached attributes, which can expire first."""
    client = quorumfs.FileSystem(shared_cluster.config_path)
    root = shared_directories[0]
    (root / "shot").mkdir()
    (root / "first").touch()
    os.link(root / "first", root / "shot/frame")
    (root / "first").rename(root / "second")
    expected_ns = client.stat(f"{root.name}/shot").mtime_ns
    (root / "shot").stat()
    (root / "shot/frame").rename(root / "second")
    actual_ns = (root / "shot").stat().st_mtime_ns
    assert client.stat(f"{root.name}/shot").mtime_ns == expected_ns
    assert (root / "shot/frame").samefile(root / "second")
    check_known_issue(actual_ns == expected_ns, f"mtime_ns={actual_ns}, expected {expected_ns}")
