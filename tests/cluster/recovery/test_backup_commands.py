"""The commands for backups release, delete and replace only what they were given."""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from administration import check_snapshots_and_mirrors, read_file, write_file
from library_support import quorumfs
from local_cluster import BINARY, wait_until

TIMER_SCRIPT = Path(__file__).parents[3] / "packaging/run_backup.sh"


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=14, mount_count=0)


def list_retained_ids(cluster):
    backups = cluster.get_report("status")["retention"]["backups"]
    return {backup["name"]: backup["id"] for backup in backups}


def set_age(path, age_hours):
    os.utime(path, (0, time.time() - age_hours * 3600))


def test_only_release_all_releases_every_backup(cluster, tmp_path):
    for name in ["first", "second"]:
        cluster.run_command("admin", "backup", tmp_path / name)
    for arguments in [["--release"], ["--release", ""], ["--release="], ["--release=4bc5fcdd"],
                      ["--release-all=4bc5fcdd"], ["--release-all", tmp_path / "first"]]:
        assert cluster.run_command("admin", "backup", *arguments, check=False).returncode != 0
    cluster.run_command("admin", "backup", f"--release={list_retained_ids(cluster)['first']}")
    wait_until(lambda: list(list_retained_ids(cluster)) == ["second"])
    cluster.run_command("admin", "backup", "--release-all")
    wait_until(lambda: not list_retained_ids(cluster))


def test_timer_keeps_retained_backups_and_the_bases_of_others(cluster, tmp_path):
    base, middle, retained, released, recent = (
        tmp_path / f"metadata-2020010{day}T120000Z" for day in range(1, 6))
    write_file(cluster, "/scene", 10)
    for arguments in [[base], [middle, "--base", base], [tmp_path / "own", "--base", middle],
                      [retained], [released], [recent]]:
        cluster.run_command("admin", "backup", *arguments)
    for path in [base, middle, released, recent]:
        cluster.run_command("admin", "backup", "--release", path)
    unregistered = tmp_path / "killed.partial-abc123"
    unregistered.touch()
    for path in tmp_path.iterdir():
        set_age(path, 31 if path == recent else 49)
    subprocess.run(["sh", TIMER_SCRIPT, tmp_path, "036"], check=True, env=os.environ | {
        "PATH": f"{Path(BINARY).parent}:{os.environ['PATH']}",
        "QUORUMFS_CONFIG": str(cluster.config_path)})
    assert [path for path in [base, middle, retained, released, recent, unregistered]
            if not path.exists()] == [released, unregistered]
    cluster.run_command("admin", "restore-path", tmp_path / "own", "/scene", "/copy")


def test_one_of_concurrent_backups_to_one_path_succeeds(cluster, tmp_path):
    def take_backup(_):
        return cluster.run_command("admin", "backup", tmp_path / "backup", check=False).returncode

    with ThreadPoolExecutor(3) as executor:
        assert sorted(executor.map(take_backup, range(3))) == [0, 1, 1]
    assert os.listdir(tmp_path) == ["backup"]
    wait_until(lambda: len(cluster.get_report("status")["retention"]["backups"]) == 1)


def test_restore_path_checks_its_paths_and_keeps_the_flags_of_trees(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14)
    cluster.run_command("mkdir", "-p", "/show/frames", "/show/scratch", "/show/plain", "/parent")
    cluster.run_command("write-once", "on", "/show/frames")
    cluster.run_command("temporary-files", "on", "/show/scratch", "/parent")
    write_file(cluster, "/show/frames/1", 10)
    cluster.run_command("admin", "backup", tmp_path / "backup")
    command = ["admin", "restore-path", tmp_path / "backup"]
    for paths in [("", "/copy"), ("/show/frames/1/", "/copy"), ("/show/frames/1", "/copy/")]:
        assert cluster.run_command(*command, *paths, check=False).returncode == 1
    cluster.run_command(*command, "/show", "/parent/copy")
    for path, name, value in [("frames", "write_once", b"1"), ("frames/1", "frozen", b"1"),
                              ("scratch", "temporary_files", b"1"),
                              ("plain", "temporary_files", b"0")]:
        assert os.getxattr(cluster.mounts[0] / "parent/copy" / path, f"quorumfs.{name}") == value


def test_copy_across_a_restore_fails(cluster, tmp_path):
    client = quorumfs.FileSystem(cluster.config_path)
    client.mkdir("/shot")
    for index in range(300):
        client.symlink("target", f"/shot/{index}")
    contents = write_file(cluster, "/scene", 10)
    cluster.run_command("admin", "backup", tmp_path / "first")

    def count_copied_entries():
        return sum(len(client.listdir(name)) for name in client.listdir("/") if "partial" in name)

    def pause_after(entry_count):
        while count_copied_entries() <= entry_count:
            assert process.poll() is None
            process.send_signal(signal.SIGCONT)
            time.sleep(0.01)
            process.send_signal(signal.SIGSTOP)

    with subprocess.Popen([BINARY, "admin", "restore-path", "--config", cluster.config_path,
                           "--jobs=1", tmp_path / "first", "/shot", "/copy"]) as process:
        try:
            pause_after(1)
            cluster.run_command("admin", "backup", tmp_path / "second")
            pause_after(count_copied_entries() + 2)
            cluster.run_command("admin", "restore", tmp_path / "second", "--yes")
        finally:
            process.send_signal(signal.SIGCONT)
    assert process.returncode == 1 and "copy" not in cluster.run_command("ls").stdout.split()
    assert read_file(cluster, "/scene") == contents
    check_snapshots_and_mirrors(cluster)


def test_put_across_a_restore_keeps_the_old_file(cluster, tmp_path):
    client = quorumfs.FileSystem(cluster.config_path)
    contents = write_file(cluster, "/scene", 10)
    with subprocess.Popen([BINARY, "put", "--config", cluster.config_path, "-", "/scene"],
                          stdin=subprocess.PIPE) as process:
        wait_until(lambda: len(client.listdir("/")) == 2)
        cluster.run_command("admin", "backup", tmp_path / "backup")
        process.stdin.write(os.urandom(5 << 20))
        process.stdin.flush()
        wait_until(lambda: client.stat(client.listdir("/")[0]).size > 0)
        cluster.run_command("admin", "restore", tmp_path / "backup", "--yes")
    assert process.returncode == 1 and read_file(cluster, "/scene") == contents
    check_snapshots_and_mirrors(cluster)
