"""Archives of a stopped cluster. Run this file with an output path to create one."""

import contextlib
import hashlib
import itertools
import json
import os
import stat
import sys
import tarfile
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from library_support import quorumfs
from local_cluster import LocalCluster

CLUSTER_SIZE = 14
JOURNAL_BYTES = 1 << 20
OPEN_LOG_LINES = [b"open line %d\n" % index for index in range(20)]
MOVED_NAMES = [f"moved{index:02}" for index in range(32)]


def describe_tree(cluster):
    """Return the attributes and the content hash of every file, by relative path."""
    root = cluster.mounts[0]
    entries = {}
    for path in root.rglob("*"):
        if path.is_relative_to(root / "interrupted"):
            continue
        status = path.lstat()
        entry = {
            name: getattr(status, f"st_{name}")
            for name in ["ino", "mode", "nlink", "uid", "gid", "size", "mtime_ns"]
        }
        # The bits above the stored inode id are the generation of a rewritten file.
        entry["ino"] %= 1 << 60
        if stat.S_ISDIR(status.st_mode):
            # A mount does not show the stored entry count.
            entry["size"] = cluster.get_report("stat", f"/{path.relative_to(root)}")["size"]
        elif stat.S_ISLNK(status.st_mode):
            entry["target"] = os.readlink(path)
        elif stat.S_ISREG(status.st_mode):
            entry["sha256"] = hashlib.sha256(path.read_bytes()).hexdigest()
            entry["attributes"] = {key: os.getxattr(path, key).hex() for key in os.listxattr(path)}
        entries[str(path.relative_to(root))] = entry
    return entries


def write_files(directory):
    """The contents are periodic, so that the archive is small."""
    (directory / "nested/empty").mkdir(parents=True)
    (directory / "frame").write_bytes(b"quorumfs frame\n" * 50_000)
    with open(directory / "log", "ab", buffering=0) as log:
        for index in range(10):
            log.write(b"line %d\n" % index)
    with open(directory / "sparse", "wb", buffering=0) as file:
        os.pwrite(file.fileno(), b"a" * 20_000, 1 << 20)
        os.pwrite(file.fileno(), b"overwritten", (1 << 20) + 5000)
        file.truncate((1 << 20) + 15_000)
    for name in ["replacement", "nested/replaced", "deleted", os.fsdecode(b"name \xff\n")]:
        (directory / name).write_bytes(os.fsencode(name))
    (directory / "replacement").rename(directory / "nested/replaced")
    (directory / "deleted").unlink()
    os.link(directory / "log", directory / "nested/hard_link")
    (directory / "symlink").symlink_to("nested/replaced")
    os.setxattr(directory / "frame", "user.shot", b"010\0")
    (directory / "frame").chmod(0o604)


def force_checkpoints(cluster):
    """Fill every journal, so that earlier changes are in fragment files and RocksDB."""
    path = cluster.mounts[0] / "padding"
    with open(path, "wb", buffering=0) as file:
        for _ in range(300):
            file.write(bytes(50_000))
            os.setxattr(path, "user.padding", bytes(5000))
    path.unlink()
    cluster.run_command("gc", "run")


def kill_during_changes(cluster):
    """Leave an open log, and renames between partitions in all their phases."""
    client = quorumfs.FileSystem(cluster.config_path)
    directories = [f"/interrupted/{index}" for index in range(8)]
    for directory in directories:
        client.makedirs(directory)
    for name in MOVED_NAMES:
        client.open(f"{directories[0]}/{name}", "w").write(name)

    def move_until_failure(name):
        for source, target in itertools.pairwise(itertools.cycle(directories)):
            client.rename(f"{source}/{name}", f"{target}/{name}")

    with ThreadPoolExecutor(len(MOVED_NAMES)) as pool, client.open("/interrupted/log", "ab") as log:
        moves = [pool.submit(move_until_failure, name) for name in MOVED_NAMES]
        time.sleep(0.3)
        log.writelines(OPEN_LOG_LINES)
        assert not any(move.done() for move in moves)
        cluster.kill_nodes(range(CLUSTER_SIZE))


def clear_owner(member):
    member.uid = member.gid = 0
    member.uname = member.gname = ""
    return member


def create_archive(cluster, output_path):
    write_files(cluster.mounts[0] / "checkpointed")
    force_checkpoints(cluster)
    write_files(cluster.mounts[0] / "journaled")
    cluster.run_command("backfill", "wait")
    cluster.run_command("admin", "backup", cluster.directory / "backup")
    # A new mount has no cached directory times.
    cluster.kill_mount(0)
    cluster.start()
    manifest = json.dumps(describe_tree(cluster), indent=1, sort_keys=True)
    (cluster.directory / "manifest.json").write_text(manifest)
    kill_during_changes(cluster)
    write_archive(cluster, ["backup", "manifest.json"], output_path)


def write_archive(cluster, extra_names, output_path):
    """The archive has no keys, which `cluster up` generates, and no logs."""
    paths = [cluster.directory / name for name in [*extra_names, "cluster.toml"]]
    paths += [*cluster.directory.glob("config/*"), *cluster.directory.glob("node.*/**/*")]
    # Adjacent replicas of one file compress best.
    paths.sort(key=lambda path: (path.is_file(), path.parts[len(cluster.directory.parts) + 1:]))
    with tarfile.open(output_path, "x:xz", preset=9) as archive:
        for path in paths:
            if not path.name.startswith("LOG"):
                name = path.relative_to(cluster.directory)
                archive.add(path, name, recursive=False, filter=clear_owner)


@contextlib.contextmanager
def run_small_cluster(partition_count=2):
    with tempfile.TemporaryDirectory() as temporary_directory:
        new_cluster = LocalCluster(
            Path(temporary_directory) / "cluster", CLUSTER_SIZE,
            arguments=["--partitions", partition_count],
            settings={
                "storage.journal_bytes": JOURNAL_BYTES,
                "storage.capacity_bytes": 4 << 30,
                "replication.journal_bytes": JOURNAL_BYTES,
            },
        )
        try:
            new_cluster.start()
            yield new_cluster
        finally:
            new_cluster.stop()


if __name__ == "__main__":
    with run_small_cluster() as small_cluster:
        create_archive(small_cluster, sys.argv[1])
