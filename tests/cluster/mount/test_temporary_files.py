"""O_TMPFILE, and the trees in which a mount can write a file that it has unlinked."""

import errno
import os
import subprocess
import sys
import tempfile

import pytest

from mount_support import expect_errno, open_descriptor

VACUUM_PROGRAM = """
import sqlite3
database = sqlite3.connect("database", isolation_level=None)
database.executescript(
    "PRAGMA temp_store = FILE; PRAGMA cache_size = 2;"
    "CREATE TABLE blobs AS SELECT zeroblob(200000) AS data; VACUUM")
print(*database.execute("SELECT length(data) FROM blobs").fetchone())
"""


def link_descriptor(descriptor, path):
    with open_descriptor("/proc/self/fd", os.O_PATH) as directory:
        os.link(str(descriptor), path, src_dir_fd=directory, follow_symlinks=True)


@pytest.mark.parametrize("access_mode", [os.O_WRONLY, os.O_RDWR])
def test_unnamed_file_gets_a_name_and_is_then_fenced_as_usual(shared_directories, access_mode):
    first, second = shared_directories
    with open_descriptor(first, os.O_TMPFILE | access_mode, 0o600) as descriptor:
        os.write(descriptor, b"one")
        assert (os.fstat(descriptor).st_nlink, os.listdir(second)) == (0, [])
        link_descriptor(descriptor, first / "named")
        os.write(descriptor, b"two")
        assert (second / "named").read_bytes() == b"onetwo"
        assert (second / "named").stat().st_nlink == 1
        (first / "named").unlink()
        with expect_errno(errno.ESTALE):
            os.write(descriptor, b"three")


def test_temporary_file_of_python_works_in_any_directory(shared_directories):
    with tempfile.TemporaryFile(dir=shared_directories[0], buffering=0) as file:
        file.write(b"contents")
        shared_directories[1].rmdir()
        file.truncate(4)
        assert os.pread(file.fileno(), 9, 0) == b"cont"


def test_only_the_unlinking_mount_keeps_writing(shared_cluster, shared_directories):
    shared_cluster.run_command("temporary-files", "on", f"/{shared_directories[0].name}")
    first, second = (directory / "file" for directory in shared_directories)
    with open_descriptor(first, os.O_RDWR | os.O_CREAT) as own_descriptor, \
            open_descriptor(second, os.O_WRONLY) as other_descriptor:
        first.unlink()
        with expect_errno(errno.ESTALE):
            os.write(other_descriptor, b"other")
        os.write(own_descriptor, b"own")
        assert os.pread(own_descriptor, 9, 0) == b"own"
        with expect_errno(errno.ENOENT):
            link_descriptor(own_descriptor, first)


def test_programs_that_unlink_their_temporary_files_work(shared_directories):
    directory = shared_directories[0]
    os.setxattr(directory, "quorumfs.temporary_files", b"1")
    options = {"env": os.environ | {"TMPDIR": directory}, "cwd": directory, "text": True}
    assert subprocess.check_output(["tac"], input="1\n2\n", **options) == "2\n1\n"
    assert subprocess.check_output([sys.executable, "-c", VACUUM_PROGRAM], **options) == "200000\n"


def test_file_that_has_left_the_tree_is_fenced(shared_directories):
    directory, moved_path = shared_directories[0] / "temporary", shared_directories[0] / "moved"
    directory.mkdir()
    os.setxattr(directory, "quorumfs.temporary_files", b"1")
    with open_descriptor(directory / "file", os.O_RDWR | os.O_CREAT) as descriptor:
        (directory / "file").rename(moved_path)
        moved_path.unlink()
        with expect_errno(errno.ESTALE):
            os.write(descriptor, b"x")


def test_attribute_applies_at_once_to_a_cached_directory(shared_directories):
    for index in range(20):
        directory = shared_directories[0] / str(index)
        directory.mkdir()
        for _ in range(20):
            assert not (directory / "file").exists()
        os.setxattr(directory, "quorumfs.temporary_files", b"1")
        with open_descriptor(directory / "file", os.O_RDWR | os.O_CREAT) as descriptor:
            (directory / "file").unlink()
            assert os.write(descriptor, b"own") == 3
