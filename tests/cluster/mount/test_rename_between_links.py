"""A rename between two names of one file changes nothing."""

import os

from library_support import quorumfs


def test_rename_between_links_keeps_the_mtime_of_the_directory(shared_cluster, shared_directories):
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
    assert actual_ns == expected_ns
