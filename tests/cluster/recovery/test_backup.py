"""What a backup contains, and how long its data is retained."""

import contextlib
import itertools
import os
import resource
import signal
import subprocess

import pytest

from administration import check_snapshots_and_mirrors, read_file, run_in_threads, write_file
from local_cluster import wait_until

FAST_RECLAMATION_SETTINGS = {"controller.epoch_interval_ms": 2000,
                             "maintenance.commit_grace_period_ms": 1000,
                             "maintenance.reclamation_interval_ms": 500}


def test_backup_has_the_appends_that_precede_a_marker(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=2)
    shot = cluster.mounts[0] / "shot"
    shot.mkdir()

    def write_frames(job_index, stop):
        previous_frame = contextlib.ExitStack()
        for index in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
            frame = open(shot / f"{job_index}-{index}", "xb", buffering=0)
            with previous_frame:
                frame.write(b"pixels")
                (shot / f"{job_index}-{index}.done").touch()
            previous_frame = frame
        previous_frame.close()

    # A paused mount with an open file must not block the backup.
    paused_pid = cluster.get_pid(1, role="client")
    log_command = ["sh", "-c", 'exec 3>"$0"; echo line >&3; echo ready; read line',
                   cluster.mounts[1] / "log"]
    with (subprocess.Popen(log_command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as writer,
          run_in_threads(write_frames, range(4))):
        writer.stdout.readline()
        wait_until(lambda: (shot / "0-5.done").exists())
        os.kill(paused_pid, signal.SIGSTOP)
        try:
            cluster.run_command("admin", "backup", tmp_path / "backup")
        finally:
            os.kill(paused_pid, signal.SIGCONT)
    cluster.run_command("admin", "restore-path", tmp_path / "backup", "/shot", "/restored")
    markers = (cluster.mounts[0] / "restored").glob("*.done")
    assert {marker.with_suffix("").read_bytes() for marker in markers} == {b"pixels"}


def test_short_retention_ends_during_a_long_one(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0, settings=FAST_RECLAMATION_SETTINGS)
    cluster.run_command("admin", "backup", tmp_path / "long", "--retain-hours", 190 / 3600)
    last_retained_epoch = cluster.get_report("status")["epoch"] + 2
    wait_until(lambda: cluster.get_report("status")["epoch"] > last_retained_epoch + 1)
    file_bytes = 8 << 20
    write_file(cluster, "/scratch", file_bytes)
    cluster.run_command("admin", "backup", tmp_path / "short", "--retain-hours", 5 / 3600)
    cluster.run_command("rm", "/scratch")
    wait_until(lambda: cluster.get_report("status")["capacity"]["used_bytes"] < file_bytes / 2)
    assert "retention of the backup has ended" in cluster.run_command(
        "admin", "restore", tmp_path / "short", "--yes", check=False).stderr
    cluster.run_command("admin", "restore", tmp_path / "long", "--yes")
    check_snapshots_and_mirrors(cluster)


def test_failed_backup_retains_nothing(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)

    def limit_file_size():
        signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
        resource.setrlimit(resource.RLIMIT_FSIZE, (16, 16))

    result = cluster.run_command("admin", "backup", tmp_path / "backup", check=False,
                                 preexec_fn=limit_file_size, restore_signals=False)
    assert result.returncode == 1 and "File too large" in result.stderr
    assert cluster.get_report("status")["backup_retention_seconds"] == 0
    assert not list(tmp_path.iterdir())


def list_retained_names(cluster):
    backups = cluster.get_report("status")["retention"]["backups"]
    return sorted(backup["name"] for backup in backups)


@pytest.mark.parametrize("next_name", ["killed", "next"])
def test_backup_cleans_up_after_a_killed_command(start_cluster, tmp_path, next_name):
    cluster = start_cluster(node_count=14, mount_count=0)
    contents = write_file(cluster, "/file", 1 << 20)
    cluster.run_command("admin", "backup", tmp_path / "earlier")

    def kill_at_first_write():
        resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
        resource.setrlimit(resource.RLIMIT_FSIZE, (16, 16))

    result = cluster.run_command("admin", "backup", tmp_path / "killed", check=False,
                                 preexec_fn=kill_at_first_write)
    assert result.returncode == -signal.SIGXFSZ
    assert list_retained_names(cluster) == ["earlier", "killed"]

    cluster.run_command("admin", "backup", next_name, cwd=tmp_path)
    assert list_retained_names(cluster) == sorted(os.listdir(tmp_path)) == ["earlier", next_name]
    cluster.run_command("rm", "/file")
    cluster.run_command("admin", "restore", tmp_path / next_name, "--yes")
    assert read_file(cluster, "/file") == contents
    check_snapshots_and_mirrors(cluster)
