"""NFS-Ganesha exports a mount, with the configuration of docs/nfs.md, to a client of libnfs."""

import contextlib
import os
import random
import subprocess
import sys

from local_cluster import wait_until
from mount_support import add_mount
from nfs_support import REQUIRES_GANESHA, run_gateway

pytestmark = REQUIRES_GANESHA

# Appends each line of its input through one NFS handle, and prints the whole file.
CLIENT_PROGRAM = """
import signal, subprocess, sys
from ctypes import *
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
signal.alarm(240)
print("ready", flush=True)
library = CDLL("libnfs.so.13")
library.nfs_init_context.restype = c_void_p
context, file, size = c_void_p(library.nfs_init_context()), c_void_p(), 0
for line in sys.stdin.buffer:
    if not file:
        assert library.nfs_mount(context, b"127.0.0.1", b"/render") == 0
        assert library.nfs_creat(context, sys.argv[1].encode(), 0o644, byref(file)) == 0
    size += library.nfs_pwrite(context, file, c_uint64(size), c_uint64(len(line) - 1), line)
    buffer = create_string_buffer(100)
    assert library.nfs_pread(context, file, c_uint64(0), c_uint64(100), buffer) == size
    print(buffer.value.decode(), flush=True)
"""


def test_open_file_survives_a_failover_to_another_mount(
    shared_cluster, shared_directories, tmp_path
):
    def try_mount(stack):
        # The first gateway's device number is free once its namespace has ended.
        with contextlib.suppress(AssertionError):
            return stack.enter_context(add_mount(shared_cluster, "-o", options))[0]

    directory, options = shared_directories[0], f"hard,device_minor={random.randrange(500, 900)}"
    directory.chmod(0o777)
    with subprocess.Popen(
        ["unshare", "--net", sys.executable, "-c", CLIENT_PROGRAM, f"/{directory.name}/file"],
        stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True,
    ) as client:
        try:
            assert client.stdout.readline() == "ready\n"
            for text, expected_line in [("first", "first\n"), (" second", "first second\n")]:
                with contextlib.ExitStack() as stack:
                    mount_point = wait_until(lambda: try_mount(stack))
                    assert options.endswith(f"={os.minor(mount_point.stat().st_dev)}")
                    stack.enter_context(run_gateway(mount_point, client.pid, tmp_path))
                    print(text, file=client.stdin, flush=True)
                    assert client.stdout.readline() == expected_line
        finally:
            client.kill()
    assert (directory / "file").read_text() == "first second"
