"""put, get, ls, stat, mkdir, mv and rm."""

import os
import random
import subprocess
import uuid

import pytest

from local_cluster import BINARY
from tree_samples import create_sample_tree, describe_tree


@pytest.fixture
def directory(shared_cluster):
    path = f"/commands-{uuid.uuid4().hex}"
    shared_cluster.run_command("mkdir", path)
    return path


def read_tree(root):
    """Map each relative path to a symlink's target, or to the mode and contents."""
    return {
        path.relative_to(root): os.readlink(path) if path.is_symlink()
        else (path.stat().st_mode, path.read_bytes() if path.is_file() else None)
        for path in root.rglob("*")
    }


@pytest.mark.parametrize("size", [0, 1, 13_000, (4 << 20) - 1, 4 << 20, (36 << 20) + 5])
def test_get_returns_what_put_stored(shared_cluster, directory, tmp_path, size):
    data = random.randbytes(size)
    (tmp_path / "source").write_bytes(data)
    shared_cluster.run_command("put", tmp_path / "source", directory)
    assert shared_cluster.get_report("stat", f"{directory}/source")["size"] == size
    shared_cluster.run_command("get", f"{directory}/source", tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == data


def test_put_and_get_stream_through_pipes(shared_cluster, directory):
    data = random.randbytes(9_000_000)
    options = ["--config", shared_cluster.config_path]
    subprocess.run([BINARY, "put", *options, "-", f"{directory}/piped"], input=data, check=True)
    assert subprocess.check_output([BINARY, "get", *options, f"{directory}/piped", "-"]) == data


def test_failed_put_keeps_the_old_file_and_leaves_nothing(shared_cluster, directory):
    path = f"{directory}/file"
    shared_cluster.run_command("put", "-", path, input="first version")
    shared_cluster.run_command("put", "-", path, input="second")
    with open(os.devnull, "w") as unreadable_input:
        result = shared_cluster.run_command("put", "-", path, stdin=unreadable_input, check=False)
    assert result.returncode == 1 and "read -" in result.stderr
    assert shared_cluster.run_command("get", path, "-").stdout == "second"
    assert shared_cluster.run_command("ls", directory).stdout == "file\n"


def test_tree_survives_recursive_put_and_get_and_is_removed(shared_cluster, directory, tmp_path):
    source = tmp_path / "source"
    (source / "shots" / "empty").mkdir(parents=True)
    for index in range(1200):
        (source / "shots" / f"frame{index}").write_bytes(random.randbytes(index))
    (source / "render.sh").write_text("#!/bin/sh\n")
    (source / "render.sh").chmod(0o700)
    (source / os.fsdecode(b"name\xff\n\x1b")).write_text("bytes")
    (source / "latest").symlink_to("shots")
    (source / "dangling").symlink_to("absent")

    # The second round replaces every file on both sides.
    (tmp_path / "output").mkdir()
    for _ in range(2):
        shared_cluster.run_command("put", "-r", source, directory)
        shared_cluster.run_command("get", "-r", f"{directory}/source", tmp_path / "output")
        assert read_tree(tmp_path / "output" / "source") == read_tree(source)
    assert "name\\xff\\n\\x1b\n" in shared_cluster.run_command("ls", f"{directory}/source").stdout
    assert len(shared_cluster.get_report("ls", f"{directory}/source/shots")) == 1201

    shared_cluster.run_command("rm", "-r", f"{directory}/source/latest")
    assert shared_cluster.get_report("stat", f"{directory}/source/shots/frame7")["size"] == 7
    shared_cluster.run_command("rm", "-r", f"{directory}/source")
    assert shared_cluster.get_report("ls", directory) == []


def test_recursive_copies_keep_metadata_links_and_holes(shared_cluster, directory, tmp_path):
    create_sample_tree(tmp_path / "source")
    atime_ns = (tmp_path / "source/tool").stat().st_atime_ns
    (tmp_path / "output").mkdir()
    for round_index in range(2):
        shared_cluster.run_command("put", "-r", tmp_path / "source", directory)
        shared_cluster.run_command("get", "-r", f"{directory}/source", tmp_path / "output")
        if round_index == 0:
            assert (tmp_path / "output/source/tool").stat().st_atime_ns == atime_ns
        expected = describe_tree(tmp_path / "source")
        assert describe_tree(shared_cluster.mounts[0] / directory[1:] / "source") == expected
        assert describe_tree(tmp_path / "output/source") == expected


def test_holes_become_zeros_on_standard_output(shared_cluster, directory, tmp_path):
    with open(tmp_path / "sparse", "wb") as file:
        file.seek(5 << 20)
        file.write(b"data")
        file.truncate(11 << 20)
    shared_cluster.run_command("put", tmp_path / "sparse", directory)
    for local_path in ("-", "/dev/stdout"):
        result = shared_cluster.run_command("get", f"{directory}/sparse", local_path)
        assert result.stdout.encode() == (tmp_path / "sparse").read_bytes()


def test_copy_of_contents_keeps_the_destination_directory(shared_cluster, directory, tmp_path):
    (tmp_path / "source").mkdir(0o700)
    (tmp_path / "source/file").write_text("new")
    mode = (shared_cluster.mounts[0] / directory[1:]).stat().st_mode
    shared_cluster.run_command("put", "-r", f"{tmp_path}/source/.", directory)
    assert (shared_cluster.mounts[0] / directory[1:]).stat().st_mode == mode

    (tmp_path / "output").mkdir(0o710)
    (tmp_path / "outside").write_text("old")
    os.link(tmp_path / "outside", tmp_path / "output/file")
    shared_cluster.run_command("get", "-r", f"{directory}/.", tmp_path / "output")
    assert (tmp_path / "output").stat().st_mode & 0o777 == 0o710
    assert (tmp_path / "output/file").read_text() == "new"
    assert (tmp_path / "outside").read_text() == "old"


def test_recursive_put_reports_a_fifo_and_copies_the_rest(shared_cluster, directory, tmp_path):
    os.mkfifo(tmp_path / "fifo")
    (tmp_path / "file").write_text("kept")
    result = shared_cluster.run_command("put", "-r", f"{tmp_path}/.", directory, check=False)
    assert result.returncode == 1 and "fifo" in result.stderr
    assert shared_cluster.run_command("ls", directory).stdout == "file\n"


def test_mv_renames_and_moves_into_directories(shared_cluster, directory):
    shared_cluster.run_command("mkdir", "-p", f"{directory}/a/b")
    shared_cluster.run_command("put", "-", f"{directory}/old", input="text")
    shared_cluster.run_command("mv", f"{directory}/old", f"{directory}/new")
    shared_cluster.run_command("mv", f"{directory}/new", f"{directory}/a/b")
    assert shared_cluster.run_command("ls", directory).stdout == "a\n"
    listing = shared_cluster.run_command("ls", "-l", f"{directory}/a/b").stdout.split()
    assert (listing[0][:3], listing[4], listing[-1]) == ("-rw", "4", "new")


@pytest.mark.parametrize("arguments, expected_error", [
    (["get", "{}/absent", "-"], "not_found"),
    (["get", "{}", "-"], "is_directory"),
    (["put", "/nonexistent", "{}"], "not_found"),
    (["put", "-", "{}/absent/file"], "not_found"),
    (["put", "-", "{}/" + "n" * 256], "name_too_long"),
    (["ls", "{}/file/"], "not_directory"),
    (["mkdir", "{}/file"], "already_exists"),
    (["mkdir", "-p", "{}/file/below"], "not_directory"),
    (["mv", "{}", "{}/below"], "invalid_argument"),
    (["rm", "{}"], "is_directory"),
    (["rm", "-r", "/"], "invalid_argument"),
    (["rm", "{}/absent"], "not_found"),
])
def test_error_names_its_cause(shared_cluster, directory, arguments, expected_error):
    shared_cluster.run_command("put", "-", f"{directory}/file", input="")
    arguments = [argument.format(directory) for argument in arguments]
    result = shared_cluster.run_command(*arguments, input="", check=False)
    assert result.returncode == 1
    assert result.stderr.splitlines()[-1].startswith(f"quorumfs: {expected_error}: ")
    assert shared_cluster.run_command("ls", directory).stdout == "file\n"
