"""Replicas and backups that lack records but have valid checksums, as 0.5.0 could write them."""

import collections
import ctypes
import itertools
import os

from administration import check_snapshots_and_mirrors, run_in_threads
from local_cluster import wait_until

FILE_COUNT = 40
# A store key is "S", a data id of 8 bytes, and the partition's key, which starts with a tag.
TAG_OFFSET = 9


def call_rocksdb(name, *arguments, result_type=ctypes.c_void_p):
    function = getattr(ctypes.CDLL("librocksdb.so"), f"rocksdb_{name}")
    function.restype = result_type
    return result_type(function(*arguments))


def erase_last_rows(store_directory, tag, row_count):
    error = ctypes.c_char_p()
    database = call_rocksdb("open", call_rocksdb("options_create"), bytes(store_directory),
                            ctypes.byref(error))
    assert not error.value
    iterator = call_rocksdb("create_iterator", database, call_rocksdb("readoptions_create"))
    call_rocksdb("iter_seek_to_last", iterator)
    # The store may also have the data id of a replaced replica.
    erased_counts = collections.Counter()
    while call_rocksdb("iter_valid", iterator, result_type=ctypes.c_ubyte).value:
        length = ctypes.c_size_t()
        key_pointer = call_rocksdb("iter_key", iterator, ctypes.byref(length))
        key = ctypes.string_at(key_pointer, length.value)
        prefix = key[:TAG_OFFSET]
        if key[:1] == b"S" and key.startswith(prefix + tag) and erased_counts[prefix] < row_count:
            call_rocksdb("delete", database, call_rocksdb("writeoptions_create"), key, length,
                         ctypes.byref(error))
            erased_counts[prefix] += 1
        call_rocksdb("iter_prev", iterator)
    call_rocksdb("iter_destroy", iterator)
    call_rocksdb("flush", database, call_rocksdb("flushoptions_create"), ctypes.byref(error))
    call_rocksdb("close", database)
    assert not error.value


def start_with_truncated_replicas(start_cluster, tmp_path, replica_count, tag):
    """Returns the cluster, and the names of the nodes whose replicas lack 10 rows with `tag`."""
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--partitions", "1"])
    tree = tmp_path / "tree"
    tree.mkdir()
    for index in range(FILE_COUNT):
        (tree / f"frame-{index}").write_text(str(index))
    cluster.run_command("put", "-r", tree, "/tree")
    # A restore moves the rows from the journals to the stores.
    cluster.run_command("admin", "backup", tmp_path / "initial")
    cluster.run_command("admin", "restore", tmp_path / "initial", "--yes")
    wait_for_comparison(cluster)
    names = cluster.get_report("status")["partitions"][0]["members"][:replica_count]
    cluster.kill_nodes([int(name.removeprefix("node.")) for name in names])
    for name in names:
        erase_last_rows(cluster.directory / name / "replication/store", tag, 10)
    cluster.start()
    return cluster, names


def wait_for_comparison(cluster):
    """Returns the result of `admin verify-replicas` once all members have caught up."""
    def compare_replicas():
        result = cluster.run_command("admin", "verify-replicas", check=False)
        return "was not compared" not in result.stdout and result

    return wait_until(compare_replicas)


def test_truncated_replicas_are_found_and_replaced(start_cluster, tmp_path):
    cluster, names = start_with_truncated_replicas(start_cluster, tmp_path, 2, b"D")
    result = wait_for_comparison(cluster)
    assert result.returncode == 1 and "2 of 9 replicas differ" in result.stdout
    assert all(f"{name} differs" in result.stdout for name in names)
    cluster.run_command("admin", "verify-replicas", "--replace")
    assert "partition 0: 9 replicas have the same" in wait_for_comparison(cluster).stdout
    cluster.run_command("get", "-r", "/tree", tmp_path / "copy")
    assert len(os.listdir(tmp_path / "copy")) == FILE_COUNT
    check_snapshots_and_mirrors(cluster)


def test_backups_omit_nothing_that_one_replica_lacks(start_cluster, tmp_path):
    cluster, names = start_with_truncated_replicas(start_cluster, tmp_path, 1, b"D")
    wait_for_comparison(cluster)
    # The source is one of 8 followers, at random.
    for index in range(24):
        path = tmp_path / f"backup-{index}"
        cluster.run_command("admin", "backup", path)
        assert path.read_bytes().count(b"frame-") >= FILE_COUNT


def test_truncated_majority_does_not_replace_complete_replicas(start_cluster, tmp_path):
    cluster, _ = start_with_truncated_replicas(start_cluster, tmp_path, 6, b"D")
    wait_for_comparison(cluster)
    result = cluster.run_command("admin", "verify-replicas", "--replace", check=False)
    assert result.returncode == 1 and "none is replaced" in result.stdout


def test_backup_that_lacks_inodes_is_refused(start_cluster, tmp_path):
    cluster, _ = start_with_truncated_replicas(start_cluster, tmp_path, 9, b"I")
    assert wait_for_comparison(cluster).returncode == 0
    path = tmp_path / "backup"
    cluster.run_command("admin", "backup", path, "--allow-incomplete")
    for arguments in (["backup", tmp_path / "second"], ["restore", path, "--yes"],
                      ["restore-path", path, "/tree", "/restored"]):
        result = cluster.run_command("admin", *arguments, check=False)
        assert result.returncode == 1
        assert "expected 41 inodes in partition 0, actual 31" in result.stderr
    cluster.run_command("admin", "restore", path, "--yes", "--allow-incomplete")
    (tmp_path / "mirror").mkdir()
    result = cluster.run_command("mirror", "/", "--name=check", "--to-directory",
                                 tmp_path / "mirror", check=False)
    assert result.returncode == 1 and "differs from the snapshot in 10 entries" in result.stderr
    assert len(os.listdir(tmp_path / "mirror/tree")) == FILE_COUNT - 10
    problems = cluster.get_report("fsck", check=False)["problems"]
    assert sum(problem["kind"] == "dangling_entry" for problem in problems) == 10


def test_replicas_are_equal_under_load_and_after_a_restart(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=1)

    def change_files(job_index, stop):
        for index in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            directory = cluster.mounts[0] / f"{job_index}-{index}"
            directory.mkdir()
            (directory / "frame").write_bytes(b"pixels")
            (directory / "frame").rename(cluster.mounts[0] / f"latest-{job_index}")

    with run_in_threads(change_files, range(2)):
        wait_until(lambda: (cluster.mounts[0] / "0-20").exists())
        assert wait_for_comparison(cluster).returncode == 0
    cluster.kill_nodes([0, 1, 2])
    cluster.start()
    cluster.run_command("gc", "run")
    assert wait_for_comparison(cluster).returncode == 0
