"""The extended attributes of an open file whose generation has ended."""

import os

import pytest

from local_cluster import wait_until
from mount_support import open_descriptor


@pytest.mark.parametrize("change", ["unlink", "rewrite"])
def test_reader_of_a_frozen_file_keeps_its_extended_attributes(shared_directories, change):
    """`cp -a` reads them by descriptor after the data, and ignores an error."""
    path, remote_path = (directory / "frame" for directory in shared_directories)
    os.setxattr(path.parent, "quorumfs.write_once", b"1")
    path.write_bytes(b"old")
    os.setxattr(path, "user.shot", b"010")
    wait_until(lambda: os.getxattr(path, "quorumfs.frozen") == b"1")
    with open_descriptor(path, os.O_RDONLY) as reader:
        if change == "rewrite":
            remote_path.write_bytes(b"new")
            assert os.getxattr(remote_path, "user.shot") == b"010"
        else:
            remote_path.unlink()
        assert os.read(reader, 10) == b"old"
        attributes = {name: os.getxattr(reader, name) for name in os.listxattr(reader)}
    assert attributes == {"user.shot": b"010"}
