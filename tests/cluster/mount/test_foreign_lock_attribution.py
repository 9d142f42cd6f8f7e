"""A former holder stays fenced on other clients, whoever the next holder and the ancestors are."""

import contextlib
import os
import shutil
import subprocess

import pytest

from local_cluster import BINARY
from mount_support import pause_mount
from test_locks import try_flock
from test_lost_locks import run_in_new_session, run_lock_script

USER_ID = 1234


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(node_count=14, mount_count=2, settings={"metadata.lock_timeout_ms": 2000})


def run_two_jobs(cluster, fault, is_same_session):
    """The first job loses its lock on "data", and writes by path while the second job holds it."""
    first, second = cluster.mounts
    directory = first if fault == "restart" else second
    # `dd` opens the file without O_TRUNC.
    former = (f"exec 9<>data; flock 9; echo locked; read line; "
              f"printf old | dd of={directory}/data conv=notrunc status=none; echo $?")
    following = (f"{'' if is_same_session else 'setsid -w '}flock {directory}/data sh -c "
                 f"'printf new 1<>{directory}/data; echo locked; read line'")
    with contextlib.ExitStack() as stack:
        resume_former = stack.enter_context(run_lock_script(former, first))
        if fault == "restart":
            cluster.kill_mount(0)
            cluster.start()
        with pause_mount(cluster.get_pid(0, role="client")) if fault == "pause" \
                else contextlib.nullcontext():
            resume_following = stack.enter_context(run_lock_script(following, "/"))
        result = resume_former(), (second / "data").read_bytes()
        resume_following()
        return result


@pytest.mark.parametrize("is_same_session", [False, True], ids=["other_session", "same_session"])
@pytest.mark.parametrize("fault", ["restart", "pause"])
def test_lock_of_a_sibling_does_not_end_the_fence(cluster, fault, is_same_session):
    assert run_in_new_session(run_two_jobs, cluster, fault, is_same_session) == (b"1\n", b"new")


@pytest.mark.skipif(os.geteuid() != 0, reason="the job runs as another user")
@pytest.mark.parametrize("user_id", [0, USER_ID])
def test_job_of_another_user_is_fenced_after_the_mount_has_died(cluster, user_id):
    first, second = cluster.mounts
    (second / "data").write_bytes(b"new")
    (second / "data").chmod(0o666)
    second.chmod(0o777)
    binary = shutil.copy(BINARY, cluster.directory.parent)
    for path in cluster.directory.rglob("client.key"):
        os.chown(path, user_id, -1)
    lock = os.open(first / "lock", os.O_RDWR | os.O_CREAT)
    try:
        assert try_flock(lock)
        cluster.kill_mount(0)
        subprocess.run(["flock", "-w", "20", second / "lock", "true"], check=True,
                       start_new_session=True)
        result = subprocess.run([binary, "rm", "--config", cluster.config_path, "/data"], cwd="/",
                                user=user_id, capture_output=True, text=True, timeout=60)
    finally:
        with contextlib.suppress(OSError):
            os.close(lock)
    assert (second / "data").exists() and "has ended with its mount" in result.stderr, result
