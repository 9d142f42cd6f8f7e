"""A shell that locks a file again through another mount acts as its next holder."""

import pytest

from known_issue import KnownIssue, check_known_issue
from test_foreign_lock_attribution import cluster  # noqa: F401
from test_lost_locks import run_in_new_session, run_lock_script


def run_job(cluster, command):  # noqa: F811
    first, second = cluster.mounts
    script = f"exec 9<>lock; flock 9; echo locked; read line; cd {second}; {command}; echo $?"
    with run_lock_script(script, first) as resume_job:
        cluster.kill_mount(0)
        return resume_job()


@pytest.mark.parametrize("descriptor", [9, pytest.param(8, marks=pytest.mark.xfail(
    raises=KnownIssue, strict=True, reason="known issue fence-outlasts-new-lock"))])
def test_new_lock_of_a_shell_ends_its_fence(cluster, descriptor):  # noqa: F811
    command = f"exec {descriptor}<>lock; flock {descriptor}; touch output"
    status = run_in_new_session(run_job, cluster, command)
    assert status in (b"0\n", b"1\n")
    check_known_issue(status == b"0\n", "touch failed")
