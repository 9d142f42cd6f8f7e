"""Which calls report the loss of buffered writes and of stores to mappings."""

import errno
import mmap
import os

import pytest

from access.test_samba import run_samba
from local_cluster import wait_until
from mount_support import expect_errno, open_descriptor
from nfs_support import REQUIRES_GANESHA, add_gateway
from test_file_watches import read_with_sendfile
from test_kernel_cache_limits import get_errno
from test_page_writes import pytestmark as needs_shared_mappings


@pytest.fixture
def appender():
    """full_volume redirects it before the volume is full, because a later open gets no buffer."""
    with open(os.devnull, "wb", buffering=0) as file:
        yield file


@pytest.fixture
def full_volume(shared_cluster, shared_directories, appender):
    """Yield a buffered file with the contents "old", in a volume that refuses all writes."""
    directory = shared_directories[0] / "volume"
    volume_path = f"/{shared_directories[0].name}/volume"
    shared_cluster.run_command("volume", "create", volume_path)
    with open_descriptor(directory / "filler", os.O_WRONLY | os.O_CREAT) as filler:
        os.write(filler, bytes(2 << 20))
        os.setxattr(directory, "quorumfs.buffered", b"1")
        (directory / "file").write_bytes(b"old")
        with open_descriptor(directory / "file", os.O_WRONLY | os.O_APPEND) as descriptor:
            os.dup2(descriptor, appender.fileno(), inheritable=False)
        shared_cluster.run_command("volume", "set", volume_path, "--bytes", "1M")
        wait_until(lambda: get_errno(os.write, filler, b"x") == errno.EDQUOT)
    return directory / "file"


def raise_quota(cluster, path):
    cluster.run_command("volume", "set", f"/{path.parent.relative_to(cluster.mounts[0])}",
                        "--bytes", "1G")
    with open_descriptor(path.with_name("filler"), os.O_WRONLY | os.O_APPEND) as filler:
        wait_until(lambda: get_errno(os.write, filler, b"x") == 0)


def lose_buffered_write(appender):
    appender.write(b"lost")
    with expect_errno(errno.EDQUOT):
        appender.close()


@pytest.mark.parametrize("flags", [os.O_RDWR, os.O_RDONLY])
def test_next_fsync_reports_a_loss_from_before_its_open(full_volume, appender, flags):
    lose_buffered_write(appender)
    assert full_volume.read_bytes() == b"old"
    with open_descriptor(full_volume, flags) as descriptor:
        with expect_errno(errno.EDQUOT):
            os.fsync(descriptor)
        os.fsync(descriptor)


def test_truncation_ends_the_report_of_a_loss(shared_cluster, full_volume, appender):
    lose_buffered_write(appender)
    raise_quota(shared_cluster, full_volume)
    wait_until(lambda: get_errno(lambda: open(full_volume, "wb").close()) == 0)
    with open_descriptor(full_volume, os.O_WRONLY) as descriptor:
        os.fsync(descriptor)


def test_unbuffered_descriptor_reports_the_loss_of_another_descriptor(
    shared_cluster, full_volume, appender
):
    descriptors = [os.open(full_volume, os.O_WRONLY | flag) for flag in (os.O_SYNC, os.O_DIRECT)]
    lose_buffered_write(appender)
    raise_quota(shared_cluster, full_volume)
    for descriptor in descriptors:
        for call in (lambda _: os.pwrite(descriptor, b"trailer", 7), os.fsync, os.close):
            with expect_errno(errno.EDQUOT):
                call(descriptor)
    assert full_volume.read_bytes() == b"old"


@needs_shared_mappings
def test_refused_store_fails_no_reader_and_leaves_the_page_cache(full_volume):
    with open_descriptor(full_volume, os.O_RDONLY) as reader:
        writer = os.open(full_volume, os.O_RDWR)
        with mmap.mmap(writer, 0) as mapping:
            mapping[:] = b"new"
            assert os.pread(reader, 3, 0) == b"old"
            with expect_errno(errno.EDQUOT):
                mapping.flush()
            assert read_with_sendfile(reader) in (None, b"old")
            assert mapping[:] == b"old"
            mapping[:] = b"new"
        with expect_errno(errno.EDQUOT):
            os.close(writer)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_samba_reports_a_refused_write_to_a_buffered_tree(full_volume):
    for directory in full_volume.parents[:2]:
        directory.chmod(0o777)
    with run_samba(full_volume.parent) as server:
        assert server.get_error("artist", "put smb.conf frame") == "DISK_FULL"


@REQUIRES_GANESHA
def test_nfs_gateway_buffers_no_write(shared_cluster, shared_directories, tmp_path):
    """A write-once tree would delay the commit of a buffered write."""
    directory = shared_directories[0]
    directory.chmod(0o777)
    os.setxattr(directory, "quorumfs.write_once", b"1")
    with add_gateway(shared_cluster, tmp_path) as gateway:
        client = gateway.connect_client(1000, version=4)
        for index in range(3):
            client.write_bytes(client.create_file(f"/{directory.name}/{index}"), 0, b"new")
            assert (directory / str(index)).stat().st_size == 3
