"""Directory trees with the attribute quorumfs.buffered."""

import contextlib
import errno
import os
import random
import subprocess
from pathlib import Path

import pytest

from local_cluster import wait_until
from mount_support import expect_errno, open_descriptor, run_as_user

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


@pytest.fixture
def buffered_cluster(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2)
    os.setxattr(cluster.mounts[0], ATTRIBUTE, b"1")
    return cluster


def is_stopped(pid):
    return all(path.read_text().rpartition(")")[2].split()[0] == "T"
               for path in Path(f"/proc/{pid}/task").glob("*/stat"))


def test_only_files_with_the_attribute_accept_writes_during_an_outage(buffered_cluster):
    first, second = buffered_cluster.mounts
    (first / "durable").mkdir()
    os.removexattr(first / "durable", ATTRIBUTE)
    flags = os.O_WRONLY | os.O_CREAT
    with (open_descriptor(first / "frame", flags) as buffered,
          open_descriptor(first / "synchronous", flags | os.O_DSYNC) as synchronous,
          open_descriptor(first / "durable/log", flags) as durable):
        for descriptor in (buffered, synchronous, durable) * 3:
            os.write(descriptor, b"a")
        buffered_cluster.pause_nodes([11, 12, 13])
        wait_until(lambda: all(is_stopped(buffered_cluster.get_pid(i)) for i in (11, 12, 13)))
        os.write(buffered, b"b")
        for descriptor in (synchronous, durable):
            with pytest.raises(OSError):
                os.write(descriptor, b"b")
        buffered_cluster.resume_nodes([11, 12, 13])
    buffered_cluster.kill_mount(0)
    assert (second / "frame").read_bytes() == b"aaab"


def test_writer_sees_its_buffered_appends_and_another_mount_does_after_fsync(buffered_cluster):
    first, second = buffered_cluster.mounts
    observers = [lambda path: path.stat().st_size, lambda path: len(path.read_bytes()),
                 lambda path: path.rename(path.with_suffix(".moved")).stat().st_size]
    for index, get_size in enumerate(observers * 4):
        with open_descriptor(first / str(index), os.O_WRONLY | os.O_CREAT) as descriptor:
            for _ in range(200):
                os.write(descriptor, bytes(8191))
            if index % 2:
                os.fsync(descriptor)
            assert get_size((second if index % 2 else first) / str(index)) == 200 * 8191


def test_close_reports_the_delete_of_a_buffered_file(buffered_cluster):
    first, second = buffered_cluster.mounts
    descriptor = os.open(first / "deleted", os.O_WRONLY | os.O_CREAT)
    (second / "deleted").unlink()
    os.write(descriptor, b"late")
    with expect_errno(errno.ESTALE):
        os.close(descriptor)
    assert not (first / "deleted").exists()


def test_random_calls_on_two_mounts_match_a_local_file(buffered_cluster):
    generator = random.Random(1)
    for index in range(25):
        path, other_path = (mount / str(index % 20) for mount in buffered_cluster.mounts)
        model = bytearray()
        with open_descriptor(path, os.O_RDWR | os.O_CREAT | os.O_TRUNC) as descriptor:
            for _ in range(30):
                data = generator.randbytes(generator.choices([7, 8191, 5 << 20], [20, 20, 1])[0])
                offset = generator.randint(0, len(model))
                match generator.randrange(20):
                    case 0:
                        os.fsync(descriptor)
                        assert other_path.read_bytes() == model
                    case 1:
                        assert os.pread(descriptor, 9000, offset) == model[offset:offset + 9000]
                    case 2:
                        os.pwrite(descriptor, data, offset)
                        model[offset:offset + len(data)] = data
                    case 3:
                        truncated_path = generator.choice([path, other_path])
                        if truncated_path == other_path:
                            os.fsync(descriptor)
                        os.truncate(truncated_path, offset)
                        del model[offset:]
                    case choice:
                        os.pwritev(descriptor, [data], len(model), os.RWF_APPEND * (choice == 4))
                        model += data
            os.fsync(descriptor)
            assert other_path.read_bytes() == model


def test_kill_of_the_mount_leaves_a_prefix_with_all_synced_writes(buffered_cluster):
    first, second = buffered_cluster.mounts
    records = [os.urandom(length) for length in [100, 8191, 1_000_000] * 40]
    with contextlib.suppress(OSError), open(first / "frame", "wb", buffering=0) as file:
        file.writelines(records[:30])
        os.fsync(file.fileno())
        file.writelines(records[30:])
        buffered_cluster.kill_mount(0)
    contents = (second / "frame").read_bytes()
    assert len(contents) >= sum(map(len, records[:30]))
    assert b"".join(records).startswith(contents)
