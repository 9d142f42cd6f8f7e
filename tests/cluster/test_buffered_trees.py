"""Directory trees with the attribute quorumfs.buffered."""

import errno
import os
import subprocess

import pytest

from mount_support import expect_errno, run_as_user

ATTRIBUTE = "quorumfs.buffered"


def is_buffered(path):
    return {b"0": False, b"1": True}[os.getxattr(path, ATTRIBUTE)]


def test_new_entries_inherit_the_attribute(shared_directories):
    first, second = shared_directories
    (first / "old").touch()
    assert not is_buffered(second)
    os.setxattr(first, ATTRIBUTE, b"1")
    assert is_buffered(second)
    # Some of them are in other partitions than their parents.
    for index in range(8):
        (second / f"{index}/inner").mkdir(parents=True)
        (second / f"{index}/inner/file").touch()
        assert is_buffered(first / f"{index}/inner/file")
    assert not is_buffered(first / "old")

    os.removexattr(first, ATTRIBUTE)
    (second / "new").touch()
    assert not is_buffered(first / "new")
    assert is_buffered(first / "0")


def test_copy_does_not_take_the_attribute(shared_directories):
    source, copy = shared_directories[0] / "source", shared_directories[0] / "copy"
    source.mkdir()
    os.setxattr(source, ATTRIBUTE, b"1")
    (source / "file").touch()
    subprocess.run(["cp", "-a", source, copy], check=True)
    assert not is_buffered(copy) and not is_buffered(copy / "file")


@pytest.mark.parametrize("value", [b"", b"true", b"10", b"1\n"])
def test_other_values_are_refused(shared_directories, value):
    with expect_errno(errno.EINVAL):
        os.setxattr(shared_directories[0], ATTRIBUTE, value)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_only_the_owner_changes_the_attribute(shared_directories):
    directory = shared_directories[0]
    os.chown(directory, 1000, 1000)
    directory.chmod(0o777)

    def expect_refusal():
        with expect_errno(errno.EPERM):
            os.setxattr(directory, ATTRIBUTE, b"1")

    run_as_user(1001, expect_refusal)
    run_as_user(1000, lambda: os.setxattr(directory, ATTRIBUTE, b"1"))
    assert is_buffered(directory)


def test_command_changes_a_directory_or_a_tree(shared_cluster, shared_directories):
    directory = shared_directories[0]
    path = f"/{directory.name}"
    (directory / "inner").mkdir()
    (directory / "inner/file").touch()
    os.mkfifo(directory / "fifo")

    def get_states():
        return [shared_cluster.get_report("stat", path + suffix)["is_buffered"]
                for suffix in ("", "/inner", "/inner/file", "/fifo")]

    shared_cluster.run_command("buffering", "on", path)
    assert get_states() == [True, False, False, False]
    shared_cluster.run_command("buffering", "-r", "on", path)
    assert get_states() == [True, True, True, False]
    shared_cluster.run_command("buffering", "-r", "off", f"{path}/inner")
    assert get_states() == [True, False, False, False]

    for arguments, expected_message in [(("on", f"{path}/fifo"), "not a regular file"),
                                        (("on", f"{path}/absent"), "absent"),
                                        (("yes", path), "yes not in")]:
        result = shared_cluster.run_command("buffering", *arguments, check=False)
        assert result.returncode != 0 and expected_message in result.stderr
