"""A short run of the checker on a real cluster."""

import os
import subprocess
import sys
from pathlib import Path

from history_checker.network import can_create_namespace
from local_cluster import BUILD_DIRECTORY


def make_command(tmp_path, *scenarios):
    return [
        sys.executable, "-m", "history_checker", "run", tmp_path / "run",
        "--build-directory", BUILD_DIRECTORY, "--libraries", "2",
        "--mounts", "2" if os.access("/dev/fuse", os.R_OK | os.W_OK) else "0",
        "--scenarios", *scenarios,
    ]


def test_history_of_a_rolling_upgrade_has_no_violation(tmp_path):
    subprocess.run(make_command(tmp_path, "rolling_upgrade"), cwd=Path(__file__).parent, check=True)


def test_history_of_added_partitions_has_no_violation(tmp_path):
    subprocess.run(make_command(tmp_path, "add_partitions"), cwd=Path(__file__).parent, check=True)


def test_history_under_faults_has_no_violation(tmp_path):
    command = make_command(tmp_path, "kill_2", "fail_relays", "client_pause", "mount_takeover",
                           "wipe_2")
    if can_create_namespace():
        command = ["unshare", "--net", *command, "one_way_partition", "--network-faults"]
    assert subprocess.run(command, cwd=Path(__file__).parent).returncode == 0
