"""`admin recover` from lagging members undoes one partition's half of a transaction."""

import contextlib
import errno
import os
import random
import select
import stat
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from administration import check_snapshots_and_mirrors, read_file, run_in_threads, write_file
from library_support import quorumfs
from local_cluster import BINARY, BUILD_DIRECTORY, wait_until
from test_group_diagnosis import run_nodes
from test_recovery_faults import list_member_indexes

RENAME_PROGRAM = """
import random, sys, threading, time, quorumfs
client = quorumfs.FileSystem(sys.argv[1])

def rename_repeatedly(index):
    paths = [f"/shot/link{index}", f"/link{index}"]
    while True:
        try:
            client.rename(*paths)
        except OSError:
            pass
        paths.reverse()
        # Without jitter, batching keeps all renames in the same phase.
        time.sleep(random.random() * 0.01)

for index in range(32):
    threading.Thread(target=rename_repeatedly, args=[index], daemon=True).start()
time.sleep(0.5)
print(flush=True)
time.sleep(120)
"""


@pytest.fixture
def cluster(start_cluster):
    """Its two partitions and its controller have no node in common."""
    return start_cluster(node_count=27, mount_count=0, arguments=["--partitions", 2])


def create_directory_in_partition(cluster, path, partition_id):
    def try_create_directory():
        cluster.run_command("mkdir", path)
        if cluster.get_report("stat", path)["inode"] % 4096 == partition_id:
            return True
        cluster.run_command("rm", "-r", path)

    wait_until(try_create_directory)


def create_directory_in_partition_1(cluster, path):
    create_directory_in_partition(cluster, path, 1)


def lose_changes_of_partition_1(cluster, apply_changes, prepare_recovery=lambda: None):
    lose_changes_of_partition(cluster, 1, apply_changes, prepare_recovery)


def lose_changes_of_partition(cluster, partition_id, apply_changes, prepare_recovery=lambda: None,
                              options=()):
    member_indexes = list_member_indexes(cluster.get_report("status")["partitions"][partition_id])
    cluster.run_command("backfill", "wait")
    cluster.kill_nodes(member_indexes[:4])
    apply_changes()
    cluster.kill_nodes(member_indexes[4:])
    prepare_recovery()
    with run_nodes(cluster, member_indexes[:4]):
        wait_until(lambda: cluster.run_command(
            "admin", "recover", partition_id, "--yes", *options, check=False).returncode == 0)
    cluster.start()


def test_entries_of_lost_inodes_can_be_removed(cluster):
    def create_directories():
        for path in ["/removed", "/replaced"]:
            create_directory_in_partition_1(cluster, path)

    lose_changes_of_partition_1(cluster, create_directories)
    problems = cluster.get_report("fsck", check=False)["problems"]
    assert [problem["kind"] for problem in problems] == ["dangling_entry"] * 2
    assert "does not exist; run" in cluster.run_command("stat", "/removed", check=False).stderr
    for arguments in [("ls", "-l", "/"), ("buffering", "-r", "on", "/")]:
        assert cluster.run_command(*arguments, check=False).returncode == 1
    cluster.run_command("rm", "-r", "/removed", "/replaced")
    cluster.run_command("mkdir", "/replaced")
    check_snapshots_and_mirrors(cluster)
    assert cluster.run_command("ls", "/").stdout.split() == ["replaced"]


def test_file_of_a_half_undone_rename_survives_the_removal_of_its_old_name(cluster):
    create_directory_in_partition_1(cluster, "/shot")
    contents = {"local": write_file(cluster, "/shot/local", 5000),
                "remote": write_file(cluster, "/remote", 5000)}
    # Its inode stays in partition 0.
    cluster.run_command("mv", "/remote", "/shot/remote")

    def rename_files():
        for name in contents:
            cluster.run_command("mv", f"/shot/{name}", f"/{name}")

    lose_changes_of_partition_1(cluster, rename_files)
    for name in contents:
        cluster.run_command("rm", f"/shot/{name}")
        assert read_file(cluster, f"/{name}") == contents[name]
    check_snapshots_and_mirrors(cluster)


@contextlib.contextmanager
def run_renames(cluster):
    for index in range(32):
        write_file(cluster, f"/shot/link{index}", 1)
    environment = os.environ | {"PYTHONPATH": str(BUILD_DIRECTORY / "python")}
    with subprocess.Popen([sys.executable, "-c", RENAME_PROGRAM, cluster.config_path],
                          env=environment, stdout=subprocess.PIPE) as process:
        try:
            assert select.select([process.stdout], [], [], 60)[0] and process.stdout.readline()
            yield
        finally:
            process.kill()


def recover_group(cluster, group):
    def try_recover_group():
        result = cluster.run_command("admin", "recover", group, "--yes", check=False)
        print(f"admin recover {group}: {result.stderr}")
        return result.returncode == 0

    wait_until(try_recover_group)


def test_recovery_releases_the_locks_of_interrupted_renames(cluster):
    create_directory_in_partition_1(cluster, "/shot")
    contents = write_file(cluster, "/shot/frame", 5000)
    member_indexes = list_member_indexes(cluster.get_report("status")["partitions"][1])
    cluster.run_command("backfill", "wait")
    # Stopping only followers keeps the renames running until the second loss.
    leader_indexes = cluster.get_leader_indexes()
    member_indexes.sort(key=lambda index: index in leader_indexes)
    with run_renames(cluster):
        cluster.kill_nodes(member_indexes[:4])
        cluster.run_command("mv", "/shot/frame", "/frame")
        cluster.kill_nodes(member_indexes[4:])
    with run_nodes(cluster, member_indexes[:4]):
        recover_group(cluster, 1)
        for path in ["/", "/shot"]:
            assert "frame" in cluster.run_command("ls", path).stdout.split()
        cluster.run_command("rm", "/shot/frame")
    cluster.start()
    assert read_file(cluster, "/frame") == contents
    check_snapshots_and_mirrors(cluster)


def test_read_only_recovery_fails_and_its_repetition_corrects_link_counts(cluster):
    create_directory_in_partition_1(cluster, "/shot")
    write_file(cluster, "/shot/frame", 5000)
    cluster.run_command("backfill", "wait")
    members = [list_member_indexes(group) for group in cluster.get_report("status")["partitions"]]
    cluster.kill_nodes(members[1][:2])
    # The 5 remaining members of partition 0 all store the rename.
    cluster.kill_nodes(members[0][5:])
    for path in ["/", "/shot"]:
        wait_until(lambda: cluster.run_command("ls", path, check=False).returncode == 0)
    cluster.run_command("mv", "/shot/frame", "/frame")
    cluster.kill_nodes(set(range(27)) - {*members[0][:2], *members[0][5:], *members[1][:2]})

    def try_recover_partition_1():
        result = cluster.run_command("admin", "recover", 1, "--yes", check=False)
        return result if "link counts are not corrected" in result.stderr else None

    with run_nodes(cluster, members[1][:2]):
        for group in ["controller", 0]:
            recover_group(cluster, group)
        result = wait_until(try_recover_partition_1)
        assert result.returncode == 1, result.stderr
        with run_nodes(cluster, members[0][2:5] + members[1][2:5]):
            # Partition 1 has the inode, so no command succeeds before it is writable.
            for group in [1, 0]:
                recover_group(cluster, group)
            cluster.run_command("rm", "/shot/frame")
            assert cluster.get_report("stat", "/frame")["size"] == 5000
    cluster.start()
    check_snapshots_and_mirrors(cluster)


def list_orphan_paths(cluster):
    (name,) = set(cluster.run_command("ls", "/").stdout.split()) - {"shot"}
    assert name.startswith("lost+found.")
    return [f"/{name}/{entry}" for entry in cluster.run_command("ls", f"/{name}").stdout.split()]


def test_file_keeps_a_name_if_a_recovery_undoes_its_new_name(cluster):
    create_directory_in_partition_1(cluster, "/shot")
    contents = write_file(cluster, "/frame", 5000)
    lose_changes_of_partition_1(cluster, lambda: cluster.run_command("mv", "/frame", "/shot/frame"))
    (path,) = list_orphan_paths(cluster)
    cluster.run_command("fsck")
    client = quorumfs.FileSystem(cluster.config_path)
    status = client.stat(os.path.dirname(path))
    assert (status.uid, status.mode) == (0, stat.S_IFDIR | 0o700)
    cluster.run_command("mv", path, "/shot/frame")
    cluster.run_command("rm", "-r", os.path.dirname(path))
    assert read_file(cluster, "/shot/frame") == contents
    check_snapshots_and_mirrors(cluster)


def test_directory_of_a_half_undone_rename_has_one_name(cluster):
    create_directory_in_partition_1(cluster, "/shot")
    cluster.run_command("mkdir", "/shot/take")
    contents = write_file(cluster, "/shot/take/frame", 5000)
    lose_changes_of_partition_1(cluster, lambda: cluster.run_command("mv", "/shot/take", "/take"))
    (parent,) = (path for path in ["/", "/shot/"]
                 if "take" in cluster.run_command("ls", path).stdout.split())
    assert read_file(cluster, f"{parent}take/frame") == contents
    check_snapshots_and_mirrors(cluster)


def test_directory_keeps_its_only_reachable_name(cluster):
    for path in ["/staging", "/staging/shot"]:
        create_directory_in_partition_1(cluster, path)
    contents = write_file(cluster, "/staging/shot/frame", 5000)

    def publish_directory():
        cluster.run_command("mv", "/staging/shot", "/shot")
        cluster.run_command("rm", "-r", "/staging")

    lose_changes_of_partition_1(cluster, publish_directory)
    assert read_file(cluster, "/shot/frame") == contents
    check_snapshots_and_mirrors(cluster)


def test_cycle_of_directories_gets_a_path(cluster):
    create_directory_in_partition_1(cluster, "/outer")
    create_directory_in_partition(cluster, "/outer/inner", 0)
    contents = write_file(cluster, "/outer/inner/frame", 5000)

    def swap_directories():
        cluster.run_command("mv", "/outer/inner", "/inner")
        cluster.run_command("mv", "/outer", "/inner/outer")
        cluster.run_command("mv", "/inner", "/shot/inner")

    create_directory_in_partition_1(cluster, "/shot")
    lose_changes_of_partition_1(cluster, swap_directories)
    cluster.run_command("fsck")
    (path,) = list_orphan_paths(cluster)
    if "inner" in cluster.run_command("ls", path).stdout.split():
        path += "/inner"
    assert read_file(cluster, f"{path}/frame") == contents
    check_snapshots_and_mirrors(cluster)


def test_recovery_lowers_a_link_count_and_keeps_an_open_file_deleted(cluster):
    create_directory_in_partition_1(cluster, "/shot")
    for path in ["/linked", "/deleted"]:
        write_file(cluster, path, 5000)
    cluster.run_command("mv", "/deleted", "/shot/deleted")
    client = quorumfs.FileSystem(cluster.config_path)
    with client.open("/shot/deleted", "rb"):
        def change_links():
            client.link("/linked", "/shot/linked")
            client.unlink("/shot/deleted")

        lose_changes_of_partition_1(cluster, change_links)
        cluster.run_command("fsck")
        assert client.stat("/linked").link_count == 1
        assert cluster.run_command("ls", "/shot").stdout.split() == []
    check_snapshots_and_mirrors(cluster)


def test_link_counts_are_exact_after_repairs_beside_renames_and_creations(cluster):
    create_directory_in_partition_1(cluster, "/shot")
    client = quorumfs.FileSystem(cluster.config_path)
    for index in range(32):
        client.open(f"/shot/old{index}", "wb").close()

    def rename_files():
        for index in range(32):
            client.rename(f"/shot/old{index}", f"/new{index}")

    def change_names(index, stop):
        paths = [f"/new{index}", f"/shot/new{index}"]
        while not stop.wait(random.random() * 0.01):
            with contextlib.suppress(OSError):
                client.rename(*paths)
                if index == 0:
                    client.mkdir(f"{paths[0]}.{uuid.uuid4().hex}")
            paths.reverse()

    with contextlib.ExitStack() as stack:
        def start_changes():
            stack.enter_context(run_in_threads(change_names, range(32)))

        lose_changes_of_partition_1(cluster, rename_files, prepare_recovery=start_changes)
        for _ in range(5):
            recover_group(cluster, 1)
    cluster.run_command("fsck")
    assert [client.stat(f"/shot/old{index}").link_count for index in range(32)] == [2] * 32
    assert not any(name.startswith("lost+found") for name in client.listdir("/"))
    check_snapshots_and_mirrors(cluster)


@pytest.mark.parametrize("resolution", ["repetition", "skip", "restore"])
def test_removals_are_refused_while_the_repair_is_pending(cluster, tmp_path, resolution):
    create_directory_in_partition_1(cluster, "/shot")
    contents = write_file(cluster, "/shot/frame", 5000)
    write_file(cluster, "/scratch", 1)
    cluster.run_command("admin", "backup", tmp_path / "first")
    other_indexes = list_member_indexes(cluster.get_report("status")["partitions"][0])
    # The command leaves the repair to a recovery of partition 0, whose members return instead.
    lose_changes_of_partition_1(cluster, lambda: cluster.run_command("mv", "/shot/frame", "/frame"),
                                prepare_recovery=lambda: cluster.kill_nodes(other_indexes))
    client = quorumfs.FileSystem(cluster.config_path)
    with ThreadPoolExecutor(4) as executor:
        backup = executor.submit(cluster.run_command, "admin", "backup", tmp_path / "second",
                                 check=False)
        removals = [executor.submit(client.unlink, "/shot/frame"),
                    executor.submit(client.unlink, "/frame"),
                    executor.submit(client.rename, "/scratch", "/frame")]
        for removal in removals:
            with pytest.raises(OSError, match="admin recover") as raised:
                removal.result()
            assert raised.value.errno == errno.EBUSY
        assert "has not corrected the link counts" in backup.result().stderr
        with client.open("/shot/log", "wb") as file:
            file.write(b"record")
    for arguments in [("put", tmp_path / "first", "/scratch"),
                      ("admin", "restore-path", tmp_path / "first", "/scratch", "/restored")]:
        assert "admin recover" in cluster.run_command(*arguments, check=False).stderr
    assert sorted(client.listdir("/")) == ["frame", "scratch", "shot"]
    status = cluster.get_report("status")
    assert not status["is_writable"] and "admin recover 1 --yes" in status["problems"][0]

    cluster.run_command("admin", *{"repetition": ["recover", 1],
                                   "skip": ["recover", 1, "--skip-repair"],
                                   "restore": ["restore", tmp_path / "first"]}[resolution], "--yes")
    cluster.run_command("rm", "/frame" if resolution == "repetition" else "/scratch")
    assert read_file(cluster, "/shot/frame") == contents
    assert bool(cluster.get_report("fsck", check=False)["problems"]) == (resolution == "skip")
    if resolution == "skip":
        cluster.run_command("admin", "recover", 1, "--yes")
    check_snapshots_and_mirrors(cluster)


def test_put_that_a_recovery_interrupts_finishes_after_the_repair(cluster):
    write_file(cluster, "/frame", 1)
    other_indexes = list_member_indexes(cluster.get_report("status")["partitions"][0])
    with subprocess.Popen([BINARY, "put", "-", "/frame", "--config", cluster.config_path],
                          stdin=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            wait_until(lambda: len(quorumfs.FileSystem(cluster.config_path).listdir("/")) == 2)
            lose_changes_of_partition_1(cluster, lambda: cluster.kill_nodes(other_indexes))
            process.stdin.write(b"new contents")
            process.stdin.close()
            assert any(b"Waiting to rename" in line for line in process.stderr)
            recover_group(cluster, 1)
            assert process.wait(60) == 0
        finally:
            process.kill()
    assert read_file(cluster, "/frame") == b"new contents"
    assert quorumfs.FileSystem(cluster.config_path).listdir("/") == ["frame"]
    check_snapshots_and_mirrors(cluster)


def test_backup_of_a_returned_file_is_refused_until_a_reclamation(start_cluster, tmp_path):
    # Only `gc run` marks segments.
    cluster = start_cluster(node_count=27, mount_count=0, arguments=["--partitions", 2],
                            settings={"experiment.reclamation": False})
    create_directory_in_partition_1(cluster, "/shot")

    def try_write_segment_of_partition_0():
        write_file(cluster, "/shot/frame", 5000)
        return cluster.get_report("inspect", "/shot/frame")["segments"][0]["owner_partition"] == 0

    def remove_file():
        cluster.run_command("rm", "/shot/frame")
        cluster.run_command("gc", "run")

    wait_until(try_write_segment_of_partition_0)
    cluster.run_command("admin", "backup", tmp_path / "first")
    lose_changes_of_partition_1(cluster, remove_file)
    result = cluster.run_command("admin", "backup", tmp_path / "second", check=False)
    assert result.returncode != 0 and "gc run" in result.stderr, result.stderr
    assert not (tmp_path / "second").exists()
    cluster.run_command("gc", "run")
    cluster.run_command("admin", "backup", tmp_path / "second")
    check_snapshots_and_mirrors(cluster)
