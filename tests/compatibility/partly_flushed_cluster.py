"""The archive of a cluster in which only some replicas have flushed the commands of write leases.

To create one, run this file with an output path and the QUORUMFS_BUILD_DIRECTORY of version 0.5.0.
"""

import multiprocessing
import os
import sys

from library_support import quorumfs
from stored_cluster import CLUSTER_SIZE, run_small_cluster, write_archive

LEASED_PATHS = [f"/directory{index}/log" for index in range(12)]
LEASED_RECORDS = [b"record"] * 10


def append_records_and_exit(config_path):
    holder = quorumfs.FileSystem(config_path, {"client.use_write_leases": True})
    files = []
    for path in LEASED_PATHS:
        holder.mkdir(os.path.dirname(path))
        files.append(holder.open(path, "ab"))
        for record in LEASED_RECORDS:
            files[-1].write(record)
    os._exit(0)


def create_archive(cluster, output_path):
    holder = multiprocessing.Process(target=append_records_and_exit, args=[cluster.config_path])
    holder.start()
    holder.join()
    client = quorumfs.FileSystem(cluster.config_path)
    # The leaders recover these leases, and keep their final sizes.
    for path in LEASED_PATHS[:8]:
        client.stat(path)
    # Only the nodes of partition 0 fill their Raft journals, and flush all of their replicas.
    for _ in range(1200):
        client.symlink("t" * 4000, "/padding")
        client.unlink("/padding")
    cluster.kill_nodes(range(CLUSTER_SIZE))
    write_archive(cluster, [], output_path)


if __name__ == "__main__":
    with run_small_cluster(partition_count=4) as new_cluster:
        create_archive(new_cluster, sys.argv[1])
