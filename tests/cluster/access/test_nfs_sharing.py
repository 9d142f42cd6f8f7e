"""Workstations share the gateway's one process with each other, and files with other clients."""

import ctypes
import errno
import fcntl
import os
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from local_cluster import BINARY, wait_until
from mount_support import expect_errno, open_descriptor, pause_mount
from nfs_support import REQUIRES_GANESHA, add_gateway, run_as_server

pytestmark = REQUIRES_GANESHA

NFS4_F_TLOCK = 1
NFS4_F_ULOCK = 2


@pytest.fixture
def gateway(request, shared_cluster, tmp_path):
    options = [request.param] if hasattr(request, "param") else []
    with add_gateway(shared_cluster, tmp_path, *options) as gateway:
        yield gateway


@pytest.fixture
def directory(shared_directories):
    shared_directories[0].chmod(0o777)
    return shared_directories[0]


def try_lock(descriptor):
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        return False
    return True


# With a `device_minor`, the lock would last for 3 minutes.
@pytest.mark.parametrize("gateway", ["hard"], indirect=True)
def test_lost_lock_fences_only_its_file(gateway, directory):
    holder, writer = gateway.connect_client(5001, version=4), gateway.connect_client(5002)
    (directory / "locked").touch()
    (directory / "locked").chmod(0o666)
    locked_file = holder.open_file(f"/{directory.name}/locked", os.O_RDWR)
    holder.call_function("lockf", locked_file, NFS4_F_TLOCK, ctypes.c_uint64(1))
    with open_descriptor(directory / "locked", os.O_RDWR) as descriptor:
        assert not try_lock(descriptor)
        with pause_mount(gateway.mount_pid):
            wait_until(lambda: try_lock(descriptor))
        writer.write_bytes(writer.create_file(f"/{directory.name}/other"), 0, b"data")
        with pytest.raises(OSError):
            holder.write_bytes(locked_file, 0, b"late")
    assert [(directory / name).read_bytes() for name in ("locked", "other")] == [b"", b"data"]


@pytest.mark.parametrize("version", [3, 4])
def test_listing_succeeds_during_deletions(gateway, directory, version):
    kept_names = {f"{index:03}" for index in range(0, 400, 2)}
    removed_paths = [directory / f"{index * 74 % 400 + 1:03}" for index in range(200)]
    for name in kept_names:
        (directory / name).touch()
    client = gateway.connect_client(5001, version=version)
    for create, remove in [(os.mknod, os.unlink), (os.mkdir, os.rmdir)]:
        for path in removed_paths:
            create(path)
        with ThreadPoolExecutor(1) as executor:
            removal = executor.submit(lambda: [remove(path) for path in removed_paths])
            while not removal.done():
                assert client.list_directory(f"/{directory.name}") >= kept_names
            removal.result()
        assert client.list_directory(f"/{directory.name}") == kept_names
        # An NFS 4 open needs a lease, which libnfs has not renewed during the listings.
        client = gateway.connect_client(5001, version=version)
        with expect_errno(errno.ENOENT):
            client.open_file(f"/{directory.name}/001", os.O_RDONLY)


def test_file_that_was_read_is_freed_after_its_deletion(gateway, directory):
    def is_freed():
        try:
            os.fstat(descriptor)
        except OSError as error:
            return error.errno == errno.ESTALE
        return False

    (directory / "file").write_bytes(b"contents")
    assert gateway.connect_client(5001).read_file(f"/{directory.name}/file") == b"contents"
    # A write-only descriptor does not keep the file.
    with open_descriptor(directory / "file", os.O_WRONLY) as descriptor:
        (directory / "file").unlink()
        wait_until(is_freed)


def test_lock_of_a_workstation_outlasts_the_delay_of_a_failover(gateway, directory):
    holder = gateway.connect_client(5001, version=4)
    (directory / "file").touch()
    (directory / "file").chmod(0o666)
    holder.call_function("lockf", holder.open_file(f"/{directory.name}/file", os.O_RDWR),
                         NFS4_F_TLOCK, ctypes.c_uint64(1))
    with open_descriptor(directory / "file", os.O_RDWR) as descriptor:
        assert not try_lock(descriptor)
        with pause_mount(gateway.mount_pid):
            # The locks of other mounts expire after 12 s. The simulation covers the whole timeout.
            time.sleep(16)
            assert not try_lock(descriptor)


def test_lock_of_a_workstation_outlasts_the_end_of_the_server(gateway, directory):
    def lock_as_workstation():
        client = gateway.connect_client(5001, version=4)
        file = client.open_file(f"/{directory.name}/file", os.O_RDWR)
        client.call_function("lockf", file, NFS4_F_TLOCK, ctypes.c_uint64(1))
        return client, file

    (directory / "file").touch()
    (directory / "file").chmod(0o666)
    lock_as_workstation()
    gateway.restart_server()
    with open_descriptor(directory / "file", os.O_RDWR) as descriptor:
        assert not try_lock(descriptor)
        # The server has no grace period, so a new lock acts as a reclaim.
        client, file = lock_as_workstation()
        client.write_bytes(file, 0, b"data")
        assert not try_lock(descriptor)
        client.call_function("lockf", file, NFS4_F_ULOCK, ctypes.c_uint64(1))
        assert try_lock(descriptor)


def test_close_by_a_running_server_releases_its_lock(gateway, directory, tmp_path):
    (directory / "file").touch()
    program = "import fcntl, sys\nwith open(sys.argv[1], 'w') as f: fcntl.lockf(f, fcntl.LOCK_EX)"
    run_as_server(tmp_path, program, gateway.mount_point / directory.name / "file")
    with open_descriptor(directory / "file", os.O_RDWR) as descriptor:
        assert try_lock(descriptor)


def test_slow_start_of_a_gateway_is_no_silence(shared_cluster, tmp_path):
    mount_point, log_path, pid_path = tmp_path / "mnt", tmp_path / "log", tmp_path / "pid"
    mount_point.mkdir()

    def try_slow_start():
        """A gateway refuses changes after 11 s without the controller."""
        with subprocess.Popen([
                "strace", "-o", tmp_path / "trace", "--trace=fsopen",
                "--inject=fsopen:delay_enter=12s:when=1", BINARY, "mount", "--foreground",
                mount_point, "--config", shared_cluster.config_path, "--pid-file", pid_path,
                "--log-file", log_path, "-o", f"hard,device_minor={random.randrange(500, 900)}"],
                stderr=subprocess.PIPE, text=True) as process:
            wait_until(lambda: pid_path.exists() or process.poll() is not None, timeout=120)
            if process.returncode is not None:
                # Another test can have the device number.
                assert "is in use by another file system" in process.stderr.read()
                return False
            try:
                # Two probe intervals.
                time.sleep(1)
                assert os.path.ismount(mount_point)
            finally:
                os.kill(int(pid_path.read_text()), signal.SIGTERM)
        return True

    wait_until(try_slow_start, timeout=400)
    assert "(DELAYED)" in (tmp_path / "trace").read_text()
    assert "after a silence" not in log_path.read_text()
