"""Files with a write lease while storage nodes are down."""

import errno
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import BUILD_DIRECTORY
from mount_support import add_mount
from test_group_diagnosis import run_nodes, wait_for_problem

sys.path.insert(0, str(BUILD_DIRECTORY / "python"))
import quorumfs  # noqa: E402

RECORD = b"acknowledged\n"
RECORD_COUNT = 10


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=14, settings={"client.use_write_leases": True,
                                                  "client.operation_timeout_ms": 5000})


def append_under_lease(file):
    for _ in range(RECORD_COUNT):
        file.write(RECORD)
        time.sleep(0.15)


def cut_power_during_append(cluster):
    """Return the inode of /log, whose last append has reached only the first 9 nodes."""
    with open(cluster.mounts[0] / "log", "ab", buffering=0) as file:
        inode = (cluster.mounts[0] / "log").stat().st_ino
        append_under_lease(file)
        cluster.pause_nodes(range(9, 14))
        write = ThreadPoolExecutor(1).submit(file.write, b"in flight\n")
        time.sleep(0.3)
        cluster.pause_nodes(range(9))
        cluster.kill_mount(0)
        assert write.exception()
        with pytest.raises(OSError):
            file.close()
    cluster.kill_nodes(range(14))
    return inode


def test_blocked_file_is_reported_listed_and_deleted(cluster):
    inode = cut_power_during_append(cluster)
    with run_nodes(cluster, range(13)):
        cluster.get_leader_indexes()
        client = quorumfs.FileSystem(cluster.config_path)
        client.mkdir("/other")
        listing = cluster.run_command("ls", "-l", "/", check=False)
        assert "other" in listing.stdout
        wait_for_problem(cluster, f"the file with inode {inode} is blocked")
        problems = cluster.get_report("fsck", check=False)["problems"]
        assert "unsettled_write_lease" in {problem["kind"] for problem in problems}
        cluster.run_command("rm", "/log")
        assert client.listdir("/") == ["other"]


def test_mount_deletes_a_blocked_file_but_reports_no_size(cluster):
    inode = cut_power_during_append(cluster)
    with run_nodes(cluster, range(13)):
        cluster.get_leader_indexes()
        with add_mount(cluster) as (mount_point, _):
            with pytest.raises(OSError):
                (mount_point / "log").stat()
            wait_for_problem(cluster, f"the file with inode {inode} is blocked")
            # For 100 ms after a timeout, the mount refuses other threads' calls in the directory.
            time.sleep(0.2)
            subprocess.run(["rm", "-f", mount_point / "log"], check=True, timeout=60)
            assert list(mount_point.iterdir()) == []


def test_timeout_of_one_name_fails_no_other_call_in_its_directory(cluster):
    cut_power_during_append(cluster)
    with run_nodes(cluster, range(13)), ThreadPoolExecutor(1) as executor:
        cluster.get_leader_indexes()
        with add_mount(cluster) as (mount_point, _):
            subprocess.run(["stat", mount_point / "log"], timeout=60)
            start_time = time.monotonic()
            error = executor.submit((mount_point / "other").mkdir).exception(60)
            # The mount may refuse the call if the directory has not answered for 0.5 s.
            assert error is None or (time.monotonic() - start_time >= 0.5
                                     and error.errno == errno.EIO)


@pytest.mark.xfail(raises=KnownIssue, strict=False,
                   reason="the stopped node may have the tenth shard of an acknowledged append")
def test_file_is_readable_after_a_power_loss_with_one_node_down(cluster):
    cut_power_during_append(cluster)
    with run_nodes(cluster, range(13)):
        cluster.get_leader_indexes()
        result = cluster.run_command("get", "/log", "-", check=False)
    check_known_issue(result.returncode == 0, result.stderr)
    assert result.stdout.encode().startswith(RECORD * RECORD_COUNT)


@pytest.mark.xfail(raises=KnownIssue, strict=False,
                   reason="only its partition can refuse an append that was sent under a lease")
def test_append_is_refused_when_no_node_runs(cluster):
    file = quorumfs.FileSystem(cluster.config_path).open("/log", "xb")
    append_under_lease(file)
    cluster.kill_nodes(range(14))
    with pytest.raises(OSError) as failure:
        file.write(RECORD)
    check_known_issue(not isinstance(failure.value, quorumfs.OutcomeUnknownError), failure.value)
