"""The inode numbers of files that are recreated or rendered again."""

import errno
import os
import subprocess

from library_support import quorumfs
from local_cluster import wait_until
from mount_support import add_mount, expect_errno, open_descriptor
from test_mount_log import read_mount_log
from test_write_once_trees import render_frame


def list_inode_numbers(directory):
    return {entry.name: entry.inode() for entry in os.scandir(directory)}


def test_recreated_file_has_another_inode_number(shared_cluster, shared_directories):
    path = shared_directories[0] / "file"
    path.touch()
    file_system = quorumfs.FileSystem(shared_cluster.config_path)
    numbers = set()
    for _ in range(30):
        (number,) = {(directory / "file").stat().st_ino for directory in shared_directories}
        assert number not in numbers
        numbers.add(number)
        file_system.recreate(f"/{path.parent.name}/file").close()


def test_tail_follows_a_frame_that_is_rendered_again(shared_directories, tmp_path):
    writer, reader = shared_directories
    os.setxattr(writer, "quorumfs.write_once", b"1")
    render_frame(writer / "frame", b"first\n")
    output_path = tmp_path / "output"
    with open(output_path, "wb") as output, subprocess.Popen(
            ["tail", "-F", "-s", "0.05", reader / "frame"], stdout=output) as tail:
        try:
            wait_until(lambda: output_path.read_bytes() == b"first\n")
            render_frame(writer / "frame", b"second\n")
            wait_until(lambda: output_path.read_bytes() == b"first\nsecond\n")
        finally:
            tail.kill()


def test_listings_have_the_inode_numbers_of_stat_in_all_partitions(shared_directories):
    writer, reader = shared_directories
    os.setxattr(writer, "quorumfs.write_once", b"1")
    for index in range(8):
        path = writer / f"shot{index}/frame"
        path.parent.mkdir()
        render_frame(path, b"first")
        render_frame(path, b"second")
        os.link(path, writer / f"frame{index}")
    listed = list_inode_numbers(reader)
    assert listed == {name: (reader / name).stat().st_ino for name in listed}
    assert len({listed[f"frame{index}"] & 0xfff for index in range(8)}) > 1


def test_file_commands_recognize_a_rewritten_frame_on_a_mount(shared_cluster, shared_directories):
    directory = shared_directories[0]
    os.setxattr(directory, "quorumfs.write_once", b"1")
    render_frame(directory / "frame", b"first")
    render_frame(directory / "frame", b"second")
    result = shared_cluster.run_command("get", f"/{directory.name}/frame", directory / "frame",
                                        check=False)
    assert "same file" in result.stderr
    assert (directory / "frame").read_bytes() == b"second"


def test_log_names_the_inode_number_of_a_rewritten_frame(shared_cluster, shared_directories):
    directory = shared_directories[0]
    os.setxattr(directory, "quorumfs.write_once", b"1")
    render_frame(directory / "frame", b"first")
    with add_mount(shared_cluster) as (mount_point, _), open_descriptor(
            mount_point / directory.name / "frame", os.O_WRONLY | os.O_TRUNC | os.O_DSYNC) as frame:
        number = os.fstat(frame).st_ino
        (directory / "frame").unlink()
        with expect_errno(errno.ESTALE):
            os.write(frame, b"second")
        wait_until(lambda: f"inode={number} " in read_mount_log(shared_cluster, mount_point))
