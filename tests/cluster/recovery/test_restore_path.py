"""`admin restore-path`."""

import errno
import itertools
import os
import random

import pytest

from administration import read_file, run_in_threads, run_verified_writers, write_file, write_tree
from tree_samples import create_sample_tree, describe_tree


def test_deleted_tree_returns_as_new_inodes_while_others_write(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14)
    show = cluster.mounts[0] / "show"
    create_sample_tree(show)
    expected = describe_tree(show)
    old_inode_ids = {path.lstat().st_ino for path in show.rglob("*")}
    os.mkfifo(cluster.mounts[0] / "fifo")
    cluster.run_command("admin", "backup", tmp_path / "backup")

    with open(show / "empty", "ab", buffering=0) as old_file:
        cluster.run_command("rm", "-r", "/show")
        later_contents = write_file(cluster, "/later")
        cluster.run_command("gc", "run")
        with run_verified_writers(cluster.mounts[0]):
            cluster.run_command("admin", "restore-path", tmp_path / "backup", "/show", "/show")
        with pytest.raises(OSError) as raised:
            old_file.write(b"x")
        assert raised.value.errno == errno.ESTALE
    cluster.run_command("admin", "restore-path", tmp_path / "backup", "/fifo", "/new_fifo")
    cluster.run_command("admin", "backup", "--release-all")
    cluster.run_command("gc", "run")
    assert describe_tree(show) == expected
    assert not old_inode_ids & {path.lstat().st_ino for path in show.rglob("*")}
    assert (cluster.mounts[0] / "new_fifo").is_fifo()
    assert read_file(cluster, "/later") == later_contents
    cluster.run_command("fsck")


def test_entries_and_extents_of_many_backup_pages_are_restored(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, settings={"experiment.reclamation": False})
    names = [f"{index:0240}" for index in range(2500)]
    (tmp_path / "tree").mkdir()
    for name in names:
        (tmp_path / "tree" / name).write_text(name)
    cluster.run_command("put", "-r", tmp_path / "tree", "/")
    contents = bytearray(100_000)
    with open(cluster.mounts[0] / "tree/log", "wb", buffering=0) as file:
        file.write(contents)
        for offset in random.sample(range(len(contents) - 10), 2000):
            contents[offset:offset + 10] = random.randbytes(10)
            os.pwrite(file.fileno(), contents[offset:offset + 10], offset)
        cluster.run_command("admin", "backup", tmp_path / "backup")
        file.truncate(0)
    cluster.run_command("admin", "restore-path", tmp_path / "backup", "/", "/all")
    cluster.run_command("get", "-r", "/all/tree", tmp_path / "copy")
    expected = {name: name.encode() for name in names} | {"log": contents}
    assert {path.name: path.read_bytes() for path in (tmp_path / "copy").iterdir()} == expected


def test_file_that_was_being_renamed_is_restored_once(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14)
    tree = cluster.mounts[0] / "tree"
    names = [f"file.{index}" for index in range(8)]
    for index, name in enumerate(names):
        (tree / str(index)).mkdir(parents=True)
        (tree / str(index) / name).touch()

    def move_file(index, stop):
        for step in itertools.takewhile(lambda _: not stop.is_set(), itertools.count(index)):
            os.rename(tree / str(step % 8) / names[index],
                      tree / str((step + 1) % 8) / names[index])

    with run_in_threads(move_file, range(8)):
        for index in range(12):
            cluster.run_command("admin", "backup", tmp_path / str(index))
    for index in range(12):
        cluster.run_command("admin", "restore-path", tmp_path / str(index), "/tree", f"/{index}")
        assert sorted(path.name for path in cluster.mounts[0].glob(f"{index}/*/*")) == names


def test_file_that_was_being_linked_is_restored_as_one_inode(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14)
    tree = cluster.mounts[0] / "tree"
    for index in range(16):
        (tree / f"source.{index}").mkdir(parents=True)
        (tree / f"source.{index}/file").touch()
        (tree / f"link.{index}").mkdir()

    def link_file(index, stop):
        while not stop.is_set():
            os.link(tree / f"source.{index}/file", tree / f"link.{index}/file")
            os.unlink(tree / f"link.{index}/file")

    with run_in_threads(link_file, range(16)):
        for index in range(12):
            cluster.run_command("admin", "backup", tmp_path / str(index))
    for index in range(12):
        cluster.run_command("admin", "restore-path", tmp_path / str(index), "/tree", f"/{index}")
    links = list(cluster.mounts[0].glob("*/link.*/file"))
    assert links
    for link in links:
        assert link.samefile(link.parent.with_stem("source") / "file")


def test_failed_restore_does_not_create_the_new_path(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)
    files = write_tree(cluster, "/tree", 1)
    backup = tmp_path / "backup"
    cluster.run_command("admin", "backup", backup)
    cluster.run_command("rm", "/tree/0/file")
    cluster.run_command("admin", "restore-path", backup, "tree/0/file", "/file")
    assert read_file(cluster, "/file") == files["/tree/0/file"]

    def assert_refused(message, *arguments):
        result = cluster.run_command("admin", "restore-path", *arguments, check=False)
        assert result.returncode == 1 and message in result.stderr
        assert "new" not in cluster.run_command("ls", "/").stdout.split()

    (tmp_path / "truncated").write_bytes(backup.read_bytes()[:-1])
    assert_refused("truncated", tmp_path / "truncated", "/tree", "/new")
    assert_refused("/tree exists", backup, "/tree", "/tree")
    assert_refused("not_found: /absent in the backup", backup, "/absent", "/new")
    assert_refused("not_directory", backup, "/tree/0/file/below", "/new")
    assert_refused("not_found", backup, "/tree", "/new/below")
    cluster.run_command("admin", "backup", "--release-all")
    cluster.run_command("gc", "run")
    assert_refused("--allow-expired", backup, "/tree", "/new")
    assert_refused("segment_reclaimed", backup, "/tree/0/file", "/new", "--allow-expired")
    assert cluster.run_command("ls", "/").stdout == "file\ntree\n"
    assert_refused("is in /quorumfs-restore-", backup, "/tree", "/new", "--allow-expired")


def test_copy_keeps_buffering_instead_of_inheriting_it(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)
    write_tree(cluster, "/shot", directory_count=2)
    cluster.run_command("buffering", "-r", "on", "/shot")
    cluster.run_command("buffering", "-r", "off", "/shot/0")
    cluster.run_command("admin", "backup", tmp_path / "backup")
    for copy in ["/copy", "/shot/copy"]:
        cluster.run_command("admin", "restore-path", tmp_path / "backup", "/shot", copy)
        assert [cluster.get_report("stat", f"{copy}/{name}")["is_buffered"]
                for name in ["0", "0/file", "1", "1/file"]] == [False, False, True, True]


def test_paths_can_start_with_a_mount_point(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14)
    path, new_path = cluster.mounts[0] / "file", cluster.mounts[0] / "restored"
    path.write_bytes(b"old")
    cluster.run_command("admin", "backup", tmp_path / "backup")
    path.unlink()
    cluster.run_command("admin", "restore-path", tmp_path / "backup", path, new_path)
    assert new_path.read_bytes() == b"old"
