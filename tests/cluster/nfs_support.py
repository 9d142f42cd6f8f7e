"""Runs NFS-Ganesha with the configuration of docs/nfs.md, and clients of libnfs."""

import contextlib
import ctypes
import errno
import os
import random
import re
import shutil
import subprocess
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from local_cluster import REPOSITORY_DIRECTORY, wait_until
from mount_support import add_mount, make_isolation_script

REQUIRES_GANESHA = pytest.mark.skipif(
    os.geteuid() != 0 or not shutil.which("ganesha.nfsd"), reason="needs root and NFS-Ganesha")
CLONE_NEWNET = 0x40000000


@contextlib.contextmanager
def run_gateway(mount_point, client_pid, directory):
    """Run Ganesha and its rpcbind in the client's network namespace."""
    manual = (REPOSITORY_DIRECTORY / "docs/nfs.md").read_text()
    configuration = re.search("(NFS_CORE_PARAM.*?)```", manual, re.DOTALL)[1]
    config_path, log_path = directory / "ganesha.conf", directory / f"{mount_point.name}.log"
    config_path.write_text(
        configuration.replace("/mnt/render", str(mount_point)).replace("10.1.0.0/16", "127.0.0.1")
        + "NFSV4 { Graceless = true; RecoveryRoot = /run; }")
    log_path.write_text("")
    script = f"""{make_isolation_script(mount_point)}
        mount -t tmpfs tmpfs /run && rpcbind &&
        ganesha.nfsd -F -f {config_path} -L {log_path} -p /run/ganesha.pid"""
    with subprocess.Popen([
        "nsenter", "--net", "--target", str(client_pid), "unshare", "--mount-proc", "--pid",
        "--kill-child", "sh", "-c", script,
    ]) as gateway:
        try:
            wait_until(lambda: "NFS SERVER INITIALIZED" in log_path.read_text())
            yield
        finally:
            gateway.kill()
            print(log_path.read_text())


def run_as_server(directory, program, *arguments):
    """Return the output of a Python program that a mount takes for Ganesha."""
    executable = shutil.copy(sys.executable, directory / "ganesha.nfsd")
    return subprocess.run([executable, "-c", program, *arguments], stdout=subprocess.PIPE,
                          text=True, check=True, timeout=60).stdout


class NfsClient:
    """One user of a workstation. Paths start at the export. The methods raise OSError."""

    def __init__(self, network_thread, uid, gid, version):
        self.network_thread = network_thread
        self.library = ctypes.CDLL("libnfs.so.13")
        self.library.nfs_init_context.restype = ctypes.c_void_p
        self.library.nfs_get_error.restype = ctypes.c_char_p
        self.context = ctypes.c_void_p(self.library.nfs_init_context())
        self.library.nfs_set_dircache(self.context, 0)
        self.library.nfs_set_timeout(self.context, 120_000)
        self.call_function("set_version", version)
        self.library.nfs4_set_client_name(self.context, uuid.uuid4().hex.encode())
        self.call_function("mount", b"127.0.0.1", b"/render")
        self.library.nfs_set_uid(self.context, uid)
        self.library.nfs_set_gid(self.context, gid)

    def call_function(self, name, *arguments):
        function = getattr(self.library, f"nfs_{name}")
        result = self.network_thread.submit(function, self.context, *arguments).result()
        if result >= 0:
            return result
        message = self.library.nfs_get_error(self.context)
        # For a failed NFS 3 read or write, libnfs 4.0 has the status as one byte of its message.
        if result == -errno.EFAULT and message[-2] in errno.errorcode:
            result = -message[-2]
        raise OSError(-result, f"nfs_{name}: {message}")

    def open_file(self, path, flags):
        file = ctypes.c_void_p()
        self.call_function("open", path.encode(), flags, ctypes.byref(file))
        return file

    def create_file(self, path):
        file = ctypes.c_void_p()
        self.call_function("create", path.encode(), os.O_WRONLY, 0o644, ctypes.byref(file))
        return file

    def write_bytes(self, file, offset, data):
        return self.call_function(
            "pwrite", file, ctypes.c_uint64(offset), ctypes.c_uint64(len(data)), data)

    def read_bytes(self, file, length=4096):
        buffer = ctypes.create_string_buffer(length)
        byte_count = self.call_function(
            "pread", file, ctypes.c_uint64(0), ctypes.c_uint64(length), buffer)
        return buffer.raw[:byte_count]

    def read_file(self, path):
        return self.read_bytes(self.open_file(path, os.O_RDONLY))

    def list_directory(self, path):
        class Entry(ctypes.Structure):
            _fields_ = [("next", ctypes.c_void_p), ("name", ctypes.c_char_p)]

        listing = ctypes.c_void_p()
        self.call_function("opendir", path.encode(), ctypes.byref(listing))
        self.library.nfs_readdir.restype = ctypes.POINTER(Entry)
        names = set()
        while entry := self.library.nfs_readdir(self.context, listing):
            names.add(entry.contents.name.decode())
        self.library.nfs_closedir(self.context, listing)
        return names - {".", ".."}


class Gateway:
    def __init__(self, mount_point, mount_pid, network_thread, restart_server):
        self.mount_point, self.mount_pid = mount_point, mount_pid
        self.network_thread, self.restart_server = network_thread, restart_server

    def connect_client(self, uid, gid=None, version=3):
        return NfsClient(self.network_thread, uid, uid if gid is None else gid, version)


def enter_network_namespace():
    """Move the calling thread to a new network namespace, and return its id."""
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    return int(os.readlink("/proc/thread-self").rpartition("/")[2])


@contextlib.contextmanager
def add_gateway(cluster, directory, options="hard,device_minor={}"):
    """Yield a Gateway that exports one more mount. `directory` receives Ganesha's files."""
    def try_mount():
        # Another test can have the device number.
        with contextlib.suppress(AssertionError):
            return stack.enter_context(
                add_mount(cluster, "-o", options.format(random.randrange(500, 900))))

    def restart_server():
        server_stack.close()
        # The processes end after their parent. State 0A is LISTEN.
        wait_until(lambda: not any(" 0A " in path.read_text()
                                   for path in Path(f"/proc/{thread_id}/net").glob("tcp*")))
        server_stack.enter_context(run_gateway(mount_point, thread_id, directory))

    with contextlib.ExitStack() as stack:
        mount_point, mount_pid = wait_until(try_mount)
        network_thread = stack.enter_context(ThreadPoolExecutor(1))
        thread_id = network_thread.submit(enter_network_namespace).result()
        server_stack = stack.enter_context(contextlib.ExitStack())
        restart_server()
        yield Gateway(mount_point, mount_pid, network_thread, restart_server)
