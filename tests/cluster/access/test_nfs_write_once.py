"""Write-once trees through an NFS gateway."""

import errno
import os

import pytest

from local_cluster import wait_until
from mount_support import expect_errno
from nfs_support import REQUIRES_GANESHA, add_gateway

pytestmark = REQUIRES_GANESHA


@pytest.fixture
def directory(shared_directories):
    shared_directories[0].chmod(0o777)
    os.setxattr(shared_directories[0], "quorumfs.write_once", b"1")
    return shared_directories[0]


def test_refused_write_does_not_fail_the_read_of_another_user(shared_cluster, directory, tmp_path):
    (directory / "frame").write_bytes(b"frame")
    (directory / "frame").chmod(0o666)
    wait_until(lambda: os.getxattr(directory / "frame", "quorumfs.frozen") == b"1")
    path = f"/{directory.name}/frame"
    with add_gateway(shared_cluster, tmp_path) as gateway:
        writer, reader = gateway.connect_client(5001), gateway.connect_client(5002)
        with expect_errno(errno.EPERM):
            writer.write_bytes(writer.open_file(path, os.O_WRONLY), 0, b"x")
        assert reader.read_file(path) == b"frame"


def test_file_does_not_freeze_when_the_gateway_closes_it(shared_cluster, directory, tmp_path):
    with add_gateway(shared_cluster, tmp_path) as gateway:
        # With version 4, the gateway closes its descriptor when the workstation does.
        writer = gateway.connect_client(5001, version=4)
        file = writer.create_file(f"/{directory.name}/frame")
        writer.write_bytes(file, 0, b"part")
        writer.call_function("close", file)
    assert (directory / "frame").read_bytes() == b"part"
    assert os.getxattr(directory / "frame", "quorumfs.frozen") == b"0"
