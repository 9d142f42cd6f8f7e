"""A mount that remains only as a bind mount of one of its directories."""

import contextlib
import fcntl
import mmap
import os
import subprocess
import sys

import pytest

from mount_support import open_descriptor
from mount_variants import mount_directory

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="bind mounts need root")

LOCKING_PROGRAM = """
import fcntl, mmap, sys
print(flush=True)
sys.stdin.read()
with open(sys.argv[1], "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
    assert mapping[:] == b"old"
    try:
        fcntl.flock(file, fcntl.LOCK_EX)
    except OSError as error:
        sys.exit(error.errno)
"""


@pytest.fixture
def directory(shared_cluster, shared_directories):
    (shared_directories[1] / "file").write_bytes(b"old")
    with mount_directory(shared_cluster, shared_directories[0], "rw") as directory:
        yield directory


@contextlib.contextmanager
def replace_with_bind_mount(directory, target):
    target.mkdir()
    subprocess.run(["mount", "--bind", directory, target], check=True)
    try:
        subprocess.run(["umount", directory.parent], check=True)
        yield target
    finally:
        subprocess.run(["umount", "--lazy", target], check=True)


@pytest.mark.parametrize("is_locked_before", [False, True])
def test_lock_updates_a_mapping_on_a_bind_mount(
    directory, shared_directories, tmp_path, is_locked_before
):
    def check_mapping(path, expected):
        with open_descriptor(path, os.O_RDWR) as descriptor, mmap.mmap(descriptor, 0) as mapping:
            assert mapping[:] != expected
            (shared_directories[1] / "file").write_bytes(expected)
            fcntl.flock(descriptor, fcntl.LOCK_EX)
            assert mapping[:] == expected

    if is_locked_before:
        check_mapping(directory / "file", b"one")
    with replace_with_bind_mount(directory, tmp_path / "bind \\ mount") as target:
        check_mapping(target / "file", b"two")
        # The refresh must not leave the attributes of the bind mount's root cached.
        shared_directories[1].chmod(0o751)
        assert target.stat().st_mode & 0o777 == 0o751


def test_mapped_file_can_be_locked_in_another_mount_namespace(directory):
    command = ["unshare", "--mount", sys.executable, "-c", LOCKING_PROGRAM, directory / "file"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline()
        subprocess.run(["umount", directory.parent], check=True)
    assert process.returncode == 0
