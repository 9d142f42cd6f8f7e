"""The archive of a cluster that was restored. Run this file with an output path to create one."""

import sys

from local_cluster import wait_until
from stored_cluster import CLUSTER_SIZE, run_small_cluster, write_archive


def store_name(cluster, name):
    """Create a file whose contents are its name."""
    cluster.run_command("put", "-", f"/{name}", input=name)


def create_archive(cluster, output_path):
    """The files are `restored` and `later`. Two members that were down still have `discarded`."""
    for name in ["restored", "discarded"]:
        store_name(cluster, name)
        cluster.run_command("backfill", "wait")
        cluster.run_command("admin", "backup", cluster.directory / f"backup.{name}")
    member_names = cluster.get_report("status")["partitions"][0]["members"]
    stale_indexes = [int(name.removeprefix("node.")) for name in member_names[:2]]
    cluster.kill_nodes(stale_indexes)
    cluster.run_command("admin", "restore", cluster.directory / "backup.restored", "--yes")
    wait_until(lambda: all(partition["healthy_voter_count"] >= 7
                           for partition in cluster.get_report("status")["partitions"]))
    store_name(cluster, "later")
    cluster.run_command("admin", "backup", cluster.directory / "backup.later")
    cluster.kill_nodes(set(range(CLUSTER_SIZE)) - set(stale_indexes))
    write_archive(cluster, ["backup.restored", "backup.discarded", "backup.later"], output_path)


if __name__ == "__main__":
    with run_small_cluster() as new_cluster:
        create_archive(new_cluster, sys.argv[1])
