"""Backfill, repair, reclamation and their commands, with real processes."""

import errno
import os
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import wait_until

MEBIBYTE = 1 << 20
SHORT_RECLAMATION_DELAYS = {
    "controller.epoch_interval_ms": 2000,
    "maintenance.check_interval_ms": 500,
    "maintenance.commit_grace_period_ms": 1500,
    "maintenance.reclamation_interval_ms": 500,
    "maintenance.compaction_delay_ms": 500,
}


def put_file(cluster, name, data):
    local_path = cluster.directory.parent / "upload"
    local_path.write_bytes(data)
    cluster.run_command("put", local_path, name)


def get_file(cluster, name):
    local_path = cluster.directory.parent / "download"
    cluster.run_command("get", name, local_path)
    return local_path.read_bytes()


def get_shard_nodes(cluster, name):
    """Return the indexes of the nodes that hold the file's first segment."""
    locations = cluster.get_report("inspect", name)["segments"][0]["locations"]
    return [
        int(location["node"].removeprefix("node."))
        for location in locations if location["missing_bytes"] == 0
    ]


def get_fragment_bytes(cluster):
    """Return the disk space that the fragment files of all nodes occupy."""
    total_bytes = 0
    for path in cluster.directory.glob("node.*/**/fragments/**/*"):
        try:
            total_bytes += path.stat().st_blocks * 512 if path.is_file() else 0
        except FileNotFoundError:
            continue
    return total_bytes


def write_interleaved_files(directory, file_count, block_count):
    """Write files that share their segments, and return their contents by path."""
    contents = {directory / f"file{index}": b"" for index in range(file_count)}
    for _ in range(block_count):
        for path in contents:
            block = os.urandom(MEBIBYTE // 2)
            with open(path, "ab", buffering=0) as file:
                file.write(block)
            contents[path] += block
    return contents


def test_backfill_wait_relocates_shards_of_lost_nodes(start_cluster):
    cluster = start_cluster(mount_count=0)
    data = os.urandom(3 * MEBIBYTE)
    put_file(cluster, "/file", data)
    cluster.run_command("backfill", "wait", "--timeout", 60)
    lost_nodes = get_shard_nodes(cluster, "/file")[:2]
    cluster.kill_nodes(lost_nodes)
    assert cluster.get_report("inspect", "/file")["shard_count"] == 12
    assert cluster.get_report("fsck")["degraded_segment_count"] == 1

    cluster.run_command("backfill", "wait", "--timeout", 120)
    assert cluster.get_report("inspect", "/file")["shard_count"] == 14

    new_nodes = get_shard_nodes(cluster, "/file")
    assert not set(new_nodes) & set(lost_nodes)
    cluster.kill_nodes(new_nodes[:2])
    assert get_file(cluster, "/file") == data


def test_commands_fail_and_name_the_cause_while_shards_are_missing(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--partitions", 1])
    put_file(cluster, "/file", b"contents")
    cluster.run_command("backfill", "wait", "--timeout", 60)
    node = get_shard_nodes(cluster, "/file")[0]
    cluster.kill_nodes([node])
    result = cluster.run_command("backfill", "wait", "--timeout", 4, check=False)
    assert result.returncode != 0
    assert f"on node.{node}, which does not answer" in result.stderr

    cluster.start()
    cluster.run_command("backfill", "wait", "--timeout", 60)
    for arguments, cause in [
        (["inspect", "/absent"], "not_found"),
        (["inspect", "/"], "not a regular file"),
        (["backfill", "wait", "--timeout", "-1"], "--timeout"),
    ]:
        result = cluster.run_command(*arguments, check=False)
        assert result.returncode != 0 and cause in result.stderr


def test_garbage_is_reclaimed_without_an_operator(start_cluster):
    cluster = start_cluster(settings=SHORT_RECLAMATION_DELAYS)
    contents = write_interleaved_files(cluster.mounts[0], file_count=4, block_count=16)
    wait_until(lambda: get_fragment_bytes(cluster) > 32 * MEBIBYTE)
    kept_path, truncated_path, *removed_paths = contents
    for path in removed_paths:
        path.unlink()
    os.truncate(truncated_path, MEBIBYTE)
    cluster.kill_mount(0)

    live_bytes = len(contents[kept_path]) + MEBIBYTE
    wait_until(lambda: get_fragment_bytes(cluster) <= 1.5 * live_bytes, timeout=120)
    assert get_file(cluster, kept_path.name) == contents[kept_path]
    assert get_file(cluster, truncated_path.name) == contents[truncated_path][:MEBIBYTE]
    assert cluster.get_report("fsck")["problems"] == []


def test_gc_run_and_fsck_are_safe_under_load(start_cluster):
    cluster = start_cluster(mount_count=2)
    is_stopping = threading.Event()

    def overwrite_and_verify(name):
        generator = random.Random(name)
        expected = bytearray(generator.randbytes(MEBIBYTE))
        with open(cluster.mounts[0] / name, "wb", buffering=0) as writer:
            writer.write(expected)
            while not is_stopping.is_set():
                for _ in range(20):
                    offset = generator.randrange(MEBIBYTE - 8192)
                    expected[offset:offset + 8192] = block = generator.randbytes(8192)
                    os.pwrite(writer.fileno(), block, offset)
                assert (cluster.mounts[1] / name).read_bytes() == expected
        return expected

    def move_and_remove_files():
        while not is_stopping.is_set():
            source, target = cluster.mounts[1] / "source", cluster.mounts[1] / "target"
            source.mkdir()
            target.mkdir()
            (source / "file").write_bytes(b"contents")
            (source / "file").rename(target / "file")
            (target / "file").unlink()
            source.rmdir()
            target.rmdir()

    with ThreadPoolExecutor() as executor:
        writers = {name: executor.submit(overwrite_and_verify, name) for name in ("a", "b")}
        mover = executor.submit(move_and_remove_files)
        try:
            rewritten_bytes = 0
            for _ in range(3):
                rewritten_bytes += cluster.get_report("gc", "run")["rewritten_bytes"]
                assert cluster.get_report("fsck")["problems"] == []
        finally:
            is_stopping.set()
    mover.result()
    assert rewritten_bytes > 0

    cluster.run_command("gc", "run")
    for name, writer in writers.items():
        assert get_file(cluster, name) == writer.result()
        assert len(cluster.get_report("inspect", name)["extents"]) < 16
    assert get_fragment_bytes(cluster) <= 1.5 * 2 * MEBIBYTE + MEBIBYTE // 2


def test_full_cluster_accepts_writes_again_after_deletes(start_cluster):
    cluster = start_cluster(node_count=14, settings={"storage.capacity_bytes": 16 * MEBIBYTE})
    paths = [cluster.mounts[0] / f"file{index}" for index in range(2)]
    blocks = {path: [] for path in paths}
    error_number = None
    while error_number is None:
        for path in paths:
            block = os.urandom(MEBIBYTE // 2)
            try:
                with open(path, "ab", buffering=0) as file:
                    file.write(block)
                blocks[path].append(block)
            except OSError as error:
                error_number = error.errno
    assert error_number == errno.ENOSPC

    def get_free_bytes():
        usage = os.statvfs(cluster.mounts[0])
        return usage.f_bavail * usage.f_frsize

    wait_until(lambda: get_free_bytes() < MEBIBYTE)
    usage = os.statvfs(cluster.mounts[0])
    assert usage.f_blocks * usage.f_frsize == pytest.approx(
        sum(map(len, blocks.values())) * MEBIBYTE // 2, rel=0.06)
    cluster.stop()
    cluster.start()
    assert paths[0].read_bytes() == b"".join(blocks[paths[0]])

    # Every segment stays half full, so only compaction from the reserve can free space.
    paths[0].unlink()
    cluster.run_command("gc", "run")
    assert paths[1].read_bytes() == b"".join(blocks[paths[1]])

    def is_writable():
        try:
            return paths[0].write_bytes(os.urandom(8 * MEBIBYTE))
        except OSError as error:
            assert error.errno == errno.ENOSPC
            return False

    wait_until(lambda: get_free_bytes() == pytest.approx(
        len(blocks[paths[0]]) * MEBIBYTE // 2, rel=0.1))
    wait_until(is_writable)
