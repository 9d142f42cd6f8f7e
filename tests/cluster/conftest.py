import contextlib
import fcntl
import functools
import glob
import os
import shutil
import struct
import tempfile
from pathlib import Path

import pytest

from local_cluster import LocalCluster

CRASH_MARKERS = ("invariant violated", "terminate called", "fatal system error", "Sanitizer",
                 "runtime error:")


@contextlib.contextmanager
def run_cluster(parent_directory=None, **options):
    """Yield a started LocalCluster. Fails if any of its processes logged a crash."""
    if options.get("mount_count", 1) > 0 and not os.access("/dev/fuse", os.R_OK | os.W_OK):
        pytest.skip("FUSE is unavailable")
    directory = Path(tempfile.mkdtemp(prefix="quorumfs-test-", dir=parent_directory))
    directory.chmod(0o755)
    cluster = LocalCluster(directory / "cluster", **options)
    try:
        cluster.start()
        yield cluster
    finally:
        cluster.stop()
        logs = {path.name: path.read_text(errors="replace") for path in directory.glob("*/log/*")}
        shutil.rmtree(directory)
        for name, text in sorted(logs.items()):
            print(f"--- {name}", *text.splitlines()[-12:], sep="\n")
    crashed_logs = [name for name in logs if any(marker in logs[name] for marker in CRASH_MARKERS)]
    assert not crashed_logs


@pytest.fixture
def start_cluster():
    """Return a function that starts a private cluster with the options of LocalCluster."""
    with contextlib.ExitStack() as stack:
        yield lambda **options: stack.enter_context(run_cluster(**options))


@pytest.fixture(scope="session")
def shared_cluster():
    """A cluster with two mounts, for tests that inject no faults."""
    with run_cluster(mount_count=2) as cluster:
        yield cluster


@functools.cache
def get_cluster_id(cluster):
    return int(cluster.get_report("status", check=False)["cluster_id"], 16)


def is_mount_running(record_directory):
    """A mount holds a read lock on each directory of its lock records."""
    descriptor = os.open(record_directory, os.O_DIRECTORY)
    try:
        lock = fcntl.fcntl(descriptor, fcntl.F_OFD_GETLK,
                           struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
    finally:
        os.close(descriptor)
    return struct.unpack_from("h", lock)[0] != fcntl.F_UNLCK


@pytest.fixture(autouse=True)
def remove_ended_lock_records(request):
    """Isolate a test of the shared cluster from the mounts that have ended with an exclusive lock.

    All tests have one session, and no mount buffers the writes of a session with such a record.
    """
    if "shared_cluster" not in request.fixturenames:
        return
    cluster_id = get_cluster_id(request.getfixturevalue("shared_cluster"))
    root = Path("/run" if os.geteuid() == 0 else f"/run/user/{os.geteuid()}", "quorumfs-locks")
    for directory in glob.glob(f"{root}/{cluster_id:x}-*/*"):
        # A running mount removes the directories of its own records at any time.
        with contextlib.suppress(FileNotFoundError):
            if not is_mount_running(directory):
                shutil.rmtree(directory)


@pytest.fixture(scope="module")
def async_dio_cluster():
    """Like shared_cluster. AIO and io_uring calls do not wait, as on kernels before 7.3."""
    with run_cluster(node_count=14, mount_count=2,
                     arguments=["--mount-options", "async_dio"]) as cluster:
        yield cluster


@pytest.fixture
def shared_directories(shared_cluster):
    """One new directory of the shared cluster, as a path on each of its mounts."""
    name = Path(tempfile.mkdtemp(dir=shared_cluster.mounts[0])).name
    return [mount / name for mount in shared_cluster.mounts]
