"""The archive of a cluster that was killed with write leases and read leases on files.

To create one, run this file with an output path and the QUORUMFS_BUILD_DIRECTORY of version 0.5.0.
"""

import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from library_support import quorumfs
from stored_cluster import CLUSTER_SIZE, run_small_cluster, write_archive

# The lengths of each file's acknowledged appends. The directories are in different partitions.
APPEND_LENGTHS = {
    "/a/checkpointed": [100] * 20, "/b/checkpointed": [100] * 20, "/a/renewed": [30] * 300,
    "/b/large": [700_000, 50] * 4, "/a/reopened": [100] * 20, "/a/recalled": [100] * 20,
    "/b/empty": [], "/a/read_leased": [100], "/a/eleven_shards": [100] * 5,
    "/a/nine_shards": [100] * 5,
    **{f"/{'ab'[index % 2]}/log{index}": [1 + 97 * index] * 3 for index in range(80)},
}
UNACKNOWLEDGED_RECORD = b"unacknowledged"


def make_records(path):
    return [(f"{path} {index}\n".encode() * length)[:length]
            for index, length in enumerate(APPEND_LENGTHS[path])]


def write_files(holder, other):
    """Return the open files of holder, by path."""
    files = {}

    def append_records(path, records):
        files[path] = holder.open(path, "ab")
        for record in records:
            files[path].write(record)

    for directory in ["/a", "/b"]:
        other.mkdir(directory)
    # The leases then name the holder's segments for small and large writes.
    append_records("/padding", [b"small", bytes(700_000)] * 3)
    files.pop("/padding").close()
    for path in ["/a/checkpointed", "/b/checkpointed"]:
        append_records(path, make_records(path))
    other.open("/a/reopened", "wb").close()
    other.open("/a/read_leased", "wb").write(*make_records("/a/read_leased"))
    # These fill every Raft journal, so that the leases above are in RocksDB.
    for index in range(600):
        other.symlink("t" * 4000, f"/{'ab'[index % 2]}/padding")
        other.unlink(f"/{'ab'[index % 2]}/padding")
    for _ in range(3):
        holder.open("/a/read_leased", "rb").read()
    *leased_records, last_record = make_records("/a/recalled")
    append_records("/a/recalled", leased_records)
    other.open("/a/recalled", "ab").write(last_record)
    for path in APPEND_LENGTHS:
        if path not in [*files, "/a/read_leased"]:
            append_records(path, make_records(path))
    return files


def create_archive(cluster, output_path):
    holder = quorumfs.FileSystem(
        cluster.config_path, {"client.use_write_leases": True, "client.use_file_read_leases": True})
    files = write_files(holder, quorumfs.FileSystem(cluster.config_path))
    # A new leader would make the holder commit its writes.
    lacking_indexes = sorted(set(range(CLUSTER_SIZE)) - set(cluster.get_leader_indexes()))[-5:]
    pool = ThreadPoolExecutor()
    for path, paused_count in [("/a/eleven_shards", 3), ("/a/nine_shards", 5)]:
        cluster.pause_nodes(lacking_indexes[:paused_count])
        pool.submit(files[path].write, UNACKNOWLEDGED_RECORD)
        time.sleep(0.1)
    cluster.kill_nodes(range(CLUSTER_SIZE))
    (cluster.directory / "lacking_nodes.json").write_text(json.dumps(lacking_indexes))
    write_archive(cluster, ["lacking_nodes.json"], output_path)


if __name__ == "__main__":
    with run_small_cluster() as new_cluster:
        create_archive(new_cluster, sys.argv[1])
    # The holder would wait for the release of its leases.
    os._exit(0)
