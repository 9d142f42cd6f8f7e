"""A recursive change of an inherited flag that exits with 0 has reached the whole tree."""

import signal
import subprocess

import pytest

from library_support import quorumfs
from local_cluster import BINARY, wait_until

DEEPEST_SUFFIX = "/d" * 100


@pytest.fixture
def cluster(start_cluster):
    # The request in progress must outlast the pause of the command.
    cluster = start_cluster(node_count=14, mount_count=0,
                            settings={"client.operation_timeout_ms": 60_000})
    quorumfs.FileSystem(cluster.config_path).makedirs("/show/shot" + DEEPEST_SUFFIX)
    return cluster


def is_write_once(cluster, path):
    return cluster.get_report("stat", path)["is_write_once"]


def set_disk_delay(cluster, delay_ms):
    for index in range(cluster.node_count):
        cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", delay_ms)


def run_paused_command(cluster, *other_arguments):
    """Run `other_arguments` during a pause of `write-once -r`. Return its status and errors."""
    set_disk_delay(cluster, 100)
    command = [BINARY, "write-once", "-r", "on", "/show", "--config", cluster.config_path]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            wait_until(lambda: is_write_once(cluster, "/show/shot/d"))
            process.send_signal(signal.SIGSTOP)
            set_disk_delay(cluster, 0)
            cluster.run_command(*other_arguments)
        finally:
            process.send_signal(signal.SIGCONT)
        error_text = process.communicate()[1]
    return process.returncode, error_text


def test_recursive_flag_change_across_a_restore_fails(cluster, tmp_path):
    cluster.run_command("admin", "backup", tmp_path / "backup")
    status, error_text = run_paused_command(cluster, "admin", "restore", tmp_path / "backup",
                                            "--yes")
    assert status == 1 and "was restored or recovered" in error_text, error_text


def test_recursive_flag_change_reaches_a_renamed_directory(cluster):
    status, error_text = run_paused_command(cluster, "mv", "/show/shot", "/show/final")
    assert status == 0, error_text
    assert is_write_once(cluster, "/show/final" + DEEPEST_SUFFIX)


def test_recursive_flag_change_reaches_a_file_that_moves_to_a_listed_directory(cluster):
    path = f"/show/shot{DEEPEST_SUFFIX}/frame"
    cluster.run_command("put", "-", path, input="")
    status, error_text = run_paused_command(cluster, "mv", path, "/show/frame")
    assert status == 0, error_text
    assert is_write_once(cluster, "/show/frame")
