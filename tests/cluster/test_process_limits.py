"""Mounts and nodes that cannot create a thread."""

import contextlib
import fcntl
import os
import resource
import subprocess

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import BINARY
from mount_support import is_process_running, open_descriptor
from process_limit_support import (REQUIRES_UNLIMITED_STACK, STACK_BYTES, prevent_new_threads,
                                   set_soft_limit)

pytestmark = REQUIRES_UNLIMITED_STACK


def test_nodes_survive_a_thread_limit(start_cluster, tmp_path):
    with set_soft_limit(0, resource.RLIMIT_STACK, STACK_BYTES):
        cluster = start_cluster(node_count=14, settings={"storage.scrub_interval_ms": 1000})
    pids, contents = [cluster.get_pid(index) for index in range(14)], os.urandom(1 << 20)
    with contextlib.ExitStack() as stack:
        for pid in pids:
            stack.enter_context(prevent_new_threads(pid))
        (cluster.mounts[0] / "file").write_bytes(contents)
        for command in (["gc", "run"], ["admin", "backup", tmp_path / "backup"], ["fsck"]):
            cluster.run_command(*command)
        assert (cluster.mounts[0] / "file").read_bytes() == contents
        assert all(map(is_process_running, pids))


@pytest.mark.xfail(raises=KnownIssue, reason="known issue thread-limit")
def test_node_that_cannot_create_its_threads_names_the_cause(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    cluster.kill_nodes([0])
    result = subprocess.run(
        ["prlimit", f"--stack={8 * STACK_BYTES}", f"--as={4 * STACK_BYTES}", BINARY, "node",
         "--config", cluster.directory / "config/node.0.toml"],
        capture_output=True, text=True, timeout=60)
    assert result.returncode == 1
    check_known_issue("thread" in result.stderr, result.stderr)


def test_mount_survives_a_thread_limit(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2)
    (cluster.mounts[0] / "file").write_bytes(b"data")
    cluster.kill_mount(0)
    with set_soft_limit(0, resource.RLIMIT_STACK, STACK_BYTES):
        cluster.start()
    pid = cluster.get_pid(0, "client")
    with prevent_new_threads(pid), \
            open_descriptor(cluster.mounts[0] / "file", os.O_RDWR) as descriptor:
        assert os.write(descriptor, bytes(8 << 20)) == 8 << 20
        os.truncate(cluster.mounts[1] / "file", 4)
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        assert os.lseek(descriptor, 0, os.SEEK_END) == 4
