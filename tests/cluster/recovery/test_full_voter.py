"""Another program fills the file system of one voter, whose journal still has space."""

import contextlib
import os
import shutil
from concurrent.futures import ThreadPoolExecutor

from administration import check_snapshots_and_mirrors
from disk_support import mount_tmpfs
from library_support import quorumfs
from local_cluster import wait_until
from test_full_disk import fill_file_system
from test_recovery_faults import list_member_indexes

PARTITION_COUNT = 48


@contextlib.contextmanager
def run_on_small_disk(cluster, index, temporary_directory):
    cluster.stop()
    disk = cluster.directory / f"node.{index}"
    contents = shutil.move(disk, temporary_directory / disk.name)
    with mount_tmpfs(disk, 96 << 20), contextlib.ExitStack() as stack:
        shutil.copytree(contents, disk, dirs_exist_ok=True)
        stack.callback(cluster.stop)
        cluster.start()
        yield disk


def create_directory_led_by_node_0(cluster):
    def try_create_directory():
        path = f"/{os.urandom(8).hex()}"
        cluster.run_command("mkdir", path)
        partition_id = cluster.get_report("stat", path)["inode"] % 4096
        partition = cluster.get_report("status")["partitions"][partition_id]
        return partition["leader"] == "node.0" and path

    return wait_until(try_create_directory, timeout=300)


def create_long_symlink(client, directory):
    def try_create_symlink():
        with contextlib.suppress(OSError):
            client.symlink(os.urandom(2000).hex(), f"{directory}/{os.urandom(8).hex()}")
            return True

    wait_until(try_create_symlink)


def test_changes_and_backups_continue_beside_a_full_leader(start_cluster, tmp_path):
    cluster = start_cluster(
        node_count=14, mount_count=0, arguments=["--partitions", PARTITION_COUNT],
        settings={"storage.journal_bytes": 4 << 20, "replication.journal_bytes": 16 << 20,
                  "replication.write_buffer_bytes": 16 << 10})
    with run_on_small_disk(cluster, 0, tmp_path) as disk:
        client = quorumfs.FileSystem(cluster.config_path)
        directory = create_directory_led_by_node_0(cluster)
        fill_file_system(disk)
        # The first checkpoint fails, and the write buffer then reaches its limit.
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda _: create_long_symlink(client, directory), range(2700)))
        wait_until(lambda: "replication/store/" in cluster.read_log(0))
        cluster.run_command("admin", "backup", tmp_path / "backup")
        (disk / "filler").unlink()


def test_controller_is_recovered_although_a_node_cannot_store_the_map(start_cluster, tmp_path):
    cluster = start_cluster(
        node_count=14, mount_count=0, arguments=["--partitions", 1],
        settings={"storage.journal_bytes": 4 << 20, "replication.journal_bytes": 4 << 20})
    member_indexes = list_member_indexes(cluster.get_report("status")["controller"])
    with run_on_small_disk(cluster, min(set(range(14)) - set(member_indexes)), tmp_path) as disk:
        cluster.kill_nodes(member_indexes[:5])

        def try_recover_controller():
            fill_file_system(disk)
            result = cluster.run_command("admin", "recover", "controller", "--yes", check=False)
            return result.returncode == 0

        wait_until(try_recover_controller)
        wait_until(lambda: cluster.get_report("status")["controller"]["leader"])
        (disk / "filler").unlink()
        check_snapshots_and_mirrors(cluster)
