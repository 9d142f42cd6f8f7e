"""Calls on extended attributes by path, while another client replaces the file."""

import concurrent.futures
import errno
import os
import time

import pytest

from library_support import run_python_program
from mount_support import expect_errno, open_descriptor
from mount_variants import repeat_in_background


@pytest.mark.parametrize("flags", [0, os.XATTR_CREATE], ids=["unconditional", "XATTR_CREATE"])
def test_setxattr_by_path_succeeds_during_put(shared_cluster, shared_directories, tmp_path, flags):
    path, source_path = shared_directories[0] / "file", tmp_path / "source"
    source_path.write_bytes(b"data")

    def put_file():
        # Concurrent replacements may fence each other.
        shared_cluster.run_command("put", source_path, f"/{path.parent.name}/file", check=False)

    put_file()
    stale_count = 0
    with repeat_in_background(put_file, process_count=6):
        deadline = time.monotonic() + 8
        while time.monotonic() < deadline:
            try:
                os.setxattr(path, "user.tag", b"1", flags)
            except FileExistsError:
                assert flags == os.XATTR_CREATE
            except OSError as error:
                assert error.errno == errno.ESTALE
                stale_count += 1
    assert stale_count == 0


def test_setxattr_by_descriptor_fails_after_a_replacement(shared_directories):
    with open_descriptor(shared_directories[0] / "file", os.O_RDWR | os.O_CREAT) as descriptor:
        (shared_directories[1] / "new").touch()
        (shared_directories[1] / "new").rename(shared_directories[1] / "file")
        with expect_errno(errno.ESTALE):
            os.setxattr(descriptor, "user.tag", b"1")


def test_removexattr_through_proc_does_not_change_the_replacement(shared_directories):
    local, remote = shared_directories
    (remote / "file").touch()
    (remote / "new").touch()
    os.setxattr(remote / "new", "user.tag", b"1")
    with open_descriptor(local / "file", os.O_RDONLY) as descriptor:
        (remote / "new").rename(remote / "file")
        with expect_errno(errno.ESTALE):
            os.removexattr(f"/proc/self/fd/{descriptor}", "user.tag")
    assert os.getxattr(remote / "file", "user.tag") == b"1"


def test_calls_by_path_succeed_during_recreations(shared_cluster, shared_directories):
    path = shared_directories[0] / "file"
    path.touch()
    program = """
import sys, quorumfs
file_system = quorumfs.FileSystem(sys.argv[1])
for _ in range(500):
    file_system.recreate(sys.argv[2]).close()
"""
    with concurrent.futures.ThreadPoolExecutor(1) as executor:
        recreations = executor.submit(run_python_program, shared_cluster, program,
                                      shared_cluster.config_path, f"/{path.parent.name}/file")
        while not recreations.done():
            os.setxattr(path, "user.tag", b"1", os.XATTR_CREATE)
            assert os.getxattr(path, "user.tag") == b"1"
            assert os.listxattr(path) == ["user.tag"]
            os.removexattr(path, "user.tag")
        recreations.result()
