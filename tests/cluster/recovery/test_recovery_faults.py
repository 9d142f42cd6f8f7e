"""`admin recover` and `admin restore` with slow and lost members, and overlapping commands."""

import contextlib
import errno
import os
import re
import signal
import subprocess
import sys

import pytest

from administration import (
    assert_files_equal, check_snapshots_and_mirrors, find_node, read_node_config, run_node,
    start_cluster_with_metadata_nodes, write_tree)
from known_issue import KnownIssue, check_known_issue
from local_cluster import BINARY, BUILD_DIRECTORY, wait_until


def list_member_indexes(group):
    return [int(name.removeprefix("node.")) for name in group["members"]]


@contextlib.contextmanager
def start_restore(cluster, backup_path):
    with subprocess.Popen([BINARY, "admin", "restore", backup_path, "--yes", "--config",
                           cluster.config_path], stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


@contextlib.contextmanager
def leave_one_complete_replica(start_cluster):
    """Yield a cluster whose partition 0 lacks a leader, and the files that only node 22 has."""
    cluster = start_cluster_with_metadata_nodes(start_cluster, dead_timeout_ms=3_600_000)
    cluster.kill_nodes(range(14, 18))
    cluster.get_leader_indexes()
    files = write_tree(cluster, "/tree", directory_count=2)
    cluster.kill_nodes(range(18, 22))
    # While node 22 still leads, it would replicate the files to the restarted nodes.
    wait_until(lambda: not cluster.get_report("status", check=False)["partitions"][0]["leader"])
    with contextlib.ExitStack() as stack:
        for index in range(14, 18):
            stack.enter_context(run_node(cluster.directory / f"config/node.{index}.toml"))
        wait_until(lambda: sum(bool(node["replica_count"])
                               for node in cluster.get_report("status")["nodes"]) == 5)
        wait_until(lambda: sum(" has no leader" in problem
                               for problem in cluster.get_report("status")["problems"]) == 5)
        for group in ["controller", 1, 2, 3]:
            cluster.run_command("admin", "recover", group, "--yes")
        yield cluster, files


def test_recovery_continues_from_a_slow_member_that_is_most_complete(start_cluster):
    with leave_one_complete_replica(start_cluster) as (cluster, files):
        cluster.run_command("fault", 22, "--network-delay-ms", 1200)
        with subprocess.Popen([BINARY, "admin", "recover", "0", "--yes", "--config",
                               cluster.config_path], stderr=subprocess.PIPE, text=True) as process:
            first_line = process.stderr.readline()
            cluster.run_command("fault", 22, "--clear")
            _, errors = process.communicate(timeout=120)
        assert process.returncode == 0, errors
        assert_files_equal(cluster, files)
        assert "from node.22" in first_line and "node.18" in first_line
        check_snapshots_and_mirrors(cluster)


def test_recovery_refuses_to_discard_a_paused_member(start_cluster):
    with leave_one_complete_replica(start_cluster) as (cluster, _):
        cluster.pause_nodes([22])
        wait_until(lambda: find_node(cluster, "node.22")["state"] == "down")
        result = cluster.run_command("admin", "recover", 0, "--yes", check=False)
        assert result.returncode == 1 and "on node.22 do not answer" in result.stderr

        result = cluster.run_command("admin", "recover", 0, "--yes", "--discard-unresponsive",
                                     check=False)
        assert "loses the acknowledged changes" in result.stderr
        # The root has lost /tree, and 4 voters cannot store a name for its remaining directories.
        assert result.returncode == 1 and "partition 0 is read-only" in result.stderr
        assert cluster.run_command("ls", "/").stdout.split() == []
    cluster.resume_nodes([22])
    cluster.start()

    def try_finish_repair():
        result = cluster.run_command("admin", "recover", 0, "--yes", check=False)
        return result.returncode == 0 or "needs no recovery" in result.stderr

    wait_until(try_finish_repair)
    # The orphans can have entries of lost inodes, which `rm` removes only by their own paths.
    for problem in cluster.get_report("fsck", check=False)["problems"]:
        if problem["kind"] == "dangling_entry":
            cluster.run_command("rm", "-r", problem["description"].partition(" (inode")[0])
    for name in cluster.run_command("ls", "/").stdout.split():
        cluster.run_command("rm", "-r", f"/{name}")
    check_snapshots_and_mirrors(cluster)


def test_superseded_restore_fails_and_changes_nothing(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--partitions", 1])
    files = write_tree(cluster, "/tree", directory_count=1)
    cluster.run_command("admin", "backup", tmp_path / "backup")
    members = list_member_indexes(cluster.get_report("status")["partitions"][0])

    def count_log_lines(text):
        return sum(cluster.read_log(index).count(text) for index in members)

    # Each survey of the nodes waits for this one, which leaves time to pause the command.
    silent_index = max(set(range(14)) - set(members))
    cluster.pause_nodes([silent_index])
    suspension_message = "group_id=0: no longer the leader"
    old_count = count_log_lines(suspension_message)
    with start_restore(cluster, tmp_path / "backup") as first_restore:
        def pause_if_suspended():
            if count_log_lines(suspension_message) == old_count:
                return False
            first_restore.send_signal(signal.SIGSTOP)
            if cluster.get_report("status")["are_partitions_suspended"]:
                return True
            first_restore.send_signal(signal.SIGCONT)

        wait_until(pause_if_suspended)
        cluster.resume_nodes([silent_index])
        cluster.run_command("admin", "restore", tmp_path / "backup", "--yes")
        files |= write_tree(cluster, "/later", directory_count=1)
        first_restore.send_signal(signal.SIGCONT)
        _, errors = first_restore.communicate(timeout=120)
    assert_files_equal(cluster, files | write_tree(cluster, "/last", directory_count=1))
    assert first_restore.returncode == 1 and "superseded" in errors
    check_snapshots_and_mirrors(cluster)


def test_removed_node_stays_banned_after_controller_recovery(start_cluster):
    cluster = start_cluster(node_count=15, mount_count=0, arguments=["--partitions", 1])
    for action in ["drain", "remove"]:
        cluster.run_command("admin", action, 14)
    cluster.kill_nodes([14, *list_member_indexes(cluster.get_report("status")["controller"])[:5]])
    wait_until(lambda: cluster.run_command(
        "admin", "recover", "controller", "--yes", check=False).returncode == 0)
    log_path = cluster.directory / "log/node.14.log"
    with (open(log_path, "w") as log_file,
          subprocess.Popen([BINARY, "node", "--config", cluster.directory / "config/node.14.toml"],
                           stderr=log_file) as process):
        try:
            wait_until(lambda: "was removed" in cluster.read_log(14)
                       or len(cluster.get_report("status")["nodes"]) == 15)
        finally:
            process.kill()
    assert len(cluster.get_report("status")["nodes"]) == 14
    check_snapshots_and_mirrors(cluster)


def test_restore_does_not_depend_on_a_member_with_a_hung_disk(start_cluster, tmp_path):
    cluster = start_cluster(node_count=15, mount_count=0, arguments=["--partitions", 1])
    files = write_tree(cluster, "/tree", directory_count=1)
    cluster.run_command("admin", "backup", tmp_path / "backup")
    cluster.run_command("backfill", "wait")
    hung_index = list_member_indexes(cluster.get_report("status")["partitions"][0])[0]
    cluster.run_command("fault", hung_index, "--disk-delay-ms", 50_000)
    try:
        cluster.run_command("admin", "restore", tmp_path / "backup", "--yes")
    finally:
        cluster.kill_nodes([hung_index])
    assert_files_equal(cluster, files)
    check_snapshots_and_mirrors(cluster)


def test_lost_voter_is_replaced_although_a_new_node_accepts_no_connections(start_cluster):
    cluster = start_cluster(node_count=16, mount_count=0, arguments=["--partitions", 4])
    cluster.run_command("admin", "drain", 15)
    cluster.kill_nodes([15])
    address = read_node_config(cluster, 15)["listen_address"]
    config_path = cluster.directory / "config/node.15.toml"
    other_address = "127.0.0.2:" + address.split(":")[1]
    config_path.write_text(re.sub(
        "^listen_address = .*",
        f"advertised_address = '{address}'\nlisten_address = '{other_address}'",
        config_path.read_text(), flags=re.MULTILINE))
    wait_until(lambda: find_node(cluster, "node.15")["state"] == "down")
    with run_node(config_path):
        wait_until(lambda: find_node(cluster, "node.15")["state"] == "up")
        cluster.run_command("admin", "drain", 15, "--cancel")
        partition, *_ = wait_until(lambda: [
            partition for partition in cluster.get_report("status")["partitions"]
            if "node.15" in partition["members"]])
        cluster.kill_nodes(list_member_indexes(partition)[:1])
        cluster.run_command("backfill", "wait", "--timeout", 120)


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="known issue unknown-across-restore")
def test_append_to_a_file_that_a_restore_discarded_gives_estale(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)
    cluster.run_command("admin", "backup", tmp_path / "backup")
    # The timeout lets an append that starts during the restore outlast it.
    writer_program = f"""
import itertools, time, quorumfs
client = quorumfs.FileSystem(
    "{cluster.config_path}", {{"client.write_timeout_ms": 60000}})
log_file = client.open("/log", "ab")
for line_count in itertools.count():
    try:
        log_file.write(b"line")
    except quorumfs.errors.OutcomeUnknownError as error:
        # The restore has discarded the result of a commit that was already in progress.
        assert "session_expired" in str(error)
        print("unknown", flush=True)
        log_file.write(b"line")
        break
    time.sleep(0.002)
    if line_count == 5:
        print(flush=True)
"""
    with subprocess.Popen([sys.executable, "-c", writer_program], stdout=subprocess.PIPE,
                          stderr=subprocess.PIPE, text=True,
                          env=os.environ | {"PYTHONPATH": BUILD_DIRECTORY / "python"}) as writer:
        try:
            writer.stdout.readline()
            cluster.run_command("admin", "restore", tmp_path / "backup", "--yes")
            output, errors = writer.communicate(timeout=120)
        finally:
            writer.kill()
    assert f"[Errno {errno.ESTALE}]" in errors.splitlines()[-1]
    check_snapshots_and_mirrors(cluster)
    check_known_issue("unknown" not in output, "an append had an unknown outcome")


@pytest.mark.xfail(raises=KnownIssue, strict=True,
                   reason="a restore skips 2^24 inodes per partition and epoch")
def test_inode_numbers_of_a_small_cluster_fit_32_bits_after_a_restore(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)
    cluster.run_command("admin", "backup", tmp_path / "backup")
    cluster.run_command("admin", "restore", tmp_path / "backup", "--yes")
    cluster.run_command("mkdir", "/shot")
    inode_id = cluster.get_report("stat", "/shot")["inode"]
    check_snapshots_and_mirrors(cluster)
    check_known_issue(inode_id < 1 << 32, f"inode_id={inode_id} exceeds 32 bits")


def test_controller_recovery_refuses_to_discard_paused_members(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--partitions", 1])
    paused_indexes = list_member_indexes(cluster.get_report("status")["controller"])[:5]
    cluster.pause_nodes(paused_indexes)
    try:
        result = cluster.run_command("admin", "recover", "controller", "--yes", check=False)
    finally:
        cluster.resume_nodes(paused_indexes)
    assert result.returncode == 1 and "--discard-unresponsive" in result.stderr
    assert all(f"node.{index}" in result.stderr for index in paused_indexes)
