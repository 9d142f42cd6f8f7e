"""A gateway that reaches no node does not apply the changes that its successor may have served."""

import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from conftest import run_cluster
from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from nfs_support import REQUIRES_GANESHA, add_gateway, run_as_server

pytestmark = REQUIRES_GANESHA

NODE_COUNT, USER_ID = 14, 5001
# The shortest delay of a failover in docs/nfs.md.
FAILOVER_DELAY_SECONDS = 15
# Creates a marker file after its opens, and starts its changes once that is removed.
SERVER_PROGRAM = """
import os, sys, threading, time
written, changed = (os.open(f"{sys.argv[1]}/{name}", os.O_WRONLY) for name in ("scene", "script"))
open(sys.argv[2], "w").close()
while os.path.exists(sys.argv[2]):
    time.sleep(0.01)
threading.Thread(target=os.fchmod, args=(changed, 0o600)).start()
try:
    os.pwrite(written, b"new", 0)
except OSError as error:
    print(error.errno, end="")
"""


@pytest.fixture(scope="module")
def cluster():
    with run_cluster(node_count=NODE_COUNT) as cluster:
        cluster.mounts[0].chmod(0o777)
        yield cluster


@pytest.fixture(scope="module")
def gateway(cluster, tmp_path_factory):
    with add_gateway(cluster, tmp_path_factory.mktemp("nfs")) as gateway:
        yield gateway


def try_removal(client, name):
    try:
        return client.call_function("unlink", f"/{name}".encode())
    except OSError as error:
        return error.errno


@pytest.fixture(scope="module")
def results_of_long_silence(cluster, gateway, tmp_path_factory):
    """The errnos of a removal and of a write that began in the silence."""
    for name in ("render", "scene", "script"):
        (cluster.mounts[0] / name).write_text("old")
    client, directory = gateway.connect_client(USER_ID), tmp_path_factory.mktemp("server")
    with ThreadPoolExecutor() as executor:
        write = executor.submit(
            run_as_server, directory, SERVER_PROGRAM, gateway.mount_point, directory / "marker")
        wait_until((directory / "marker").exists)
        cluster.pause_nodes(range(NODE_COUNT))
        try:
            (directory / "marker").unlink()
            removal = executor.submit(try_removal, client, "render")
            time.sleep(FAILOVER_DELAY_SECONDS)
        finally:
            cluster.resume_nodes(range(NODE_COUNT))
        return removal.result(), int(write.result() or 0)


def test_change_waits_through_a_short_silence(cluster, gateway):
    (cluster.mounts[0] / "file").touch()
    client = gateway.connect_client(USER_ID)
    with ThreadPoolExecutor() as executor:
        cluster.pause_nodes(range(NODE_COUNT))
        try:
            removal = executor.submit(try_removal, client, "file")
            time.sleep(5)
        finally:
            cluster.resume_nodes(range(NODE_COUNT))
        assert removal.result() == 0
    assert not (cluster.mounts[0] / "file").exists()


def test_workstation_must_repeat_its_changes_after_a_long_silence(
    cluster, gateway, results_of_long_silence
):
    assert results_of_long_silence == (errno.EAGAIN, errno.EAGAIN)
    assert [(cluster.mounts[0] / name).read_text() for name in ("render", "scene")] == ["old"] * 2
    client = gateway.connect_client(USER_ID)
    wait_until(lambda: try_removal(client, "render") == 0)
    assert not (cluster.mounts[0] / "render").exists()


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="known issue former-gateway-returns")
def test_old_mode_change_is_not_applied_after_a_long_silence(cluster, results_of_long_silence):
    mode = os.stat(cluster.mounts[0] / "script").st_mode & 0o777
    check_known_issue(mode != 0o600, "the mode change was applied")
