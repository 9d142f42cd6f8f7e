"""A client whose clock stops during a pause, as a virtual machine's can."""

import os
import signal
import subprocess
import sys

import pytest

from local_cluster import BUILD_DIRECTORY

sys.path.insert(0, str(BUILD_DIRECTORY / "python"))
import quorumfs  # noqa: E402

CLOCK_SOURCE = """
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
volatile long stopped_nanoseconds;
int clock_gettime(clockid_t clock_id, struct timespec *time) {
  long nanoseconds = stopped_nanoseconds;
  if (clock_id != CLOCK_BOOTTIME || !nanoseconds) return syscall(SYS_clock_gettime, clock_id, time);
  *time = (struct timespec){nanoseconds / 1000000000, nanoseconds % 1000000000};
  return 0;
}
"""
# Stops its clock and itself, with its leases renewed. It gets no recall, because its connections
# are replaced by a silent one, which closes after the next operation has started.
READER_PROGRAM = """
import contextlib, ctypes, os, signal, socket, sys, threading, time, quorumfs

client = quorumfs.FileSystem(sys.argv[1])
file = client.open("/directory/file", "rb")
stopped_time = ctypes.c_long.in_dll(ctypes.CDLL(None), "stopped_nanoseconds")

def read_file():
    if sys.argv[2] == "mode":
        return b"new" if client.stat("/directory").mode & 0o777 == 0o700 else b"old"
    return (client.open("/directory/file", "rb") if sys.argv[2] == "path" else file).pread(3, 0)

def resume_machine():
    stopped_time.value = 0
    for descriptor, connection in connections.items():
        os.dup2(connection.fileno(), descriptor)
        connection.shutdown(socket.SHUT_RDWR)

end_time = time.monotonic() + 2
while time.monotonic() < end_time:
    assert read_file() == b"old"
stopped_time.value = time.clock_gettime_ns(time.CLOCK_BOOTTIME)
silent_socket, unread_socket = socket.socketpair()
silent_socket.setblocking(False)
connections = {}
for descriptor in map(int, os.listdir("/proc/self/fd")):
    with contextlib.suppress(OSError):
        connection = socket.socket(fileno=os.dup(descriptor))
        if connection.family == socket.AF_INET and connection.type == socket.SOCK_STREAM:
            connections[descriptor] = connection
duplicates = {connection.fileno() for connection in connections.values()}
connections = {key: value for key, value in connections.items() if key not in duplicates}
for descriptor in connections:
    os.dup2(silent_socket.fileno(), descriptor)
os.kill(os.getpid(), signal.SIGSTOP)
threading.Timer(0.5, resume_machine).start()
print(read_file().decode(), flush=True)
os._exit(0)
"""


@pytest.fixture
def read_after_change(start_cluster, tmp_path):
    """Return a function that runs `change` during the reader's pause, and returns what it reads."""
    cluster = start_cluster(node_count=14, mount_count=0)
    client = quorumfs.FileSystem(cluster.config_path)
    client.mkdir("/directory")
    with client.open("/directory/file", "xb") as file:
        file.write(b"old")
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", tmp_path / "clock.so"],
                   input=CLOCK_SOURCE, text=True, check=True)
    environment = os.environ | {
        "PYTHONPATH": str(BUILD_DIRECTORY / "python"),
        "LD_PRELOAD": f"{os.environ.get('LD_PRELOAD', '')} {tmp_path / 'clock.so'}",
    }

    def run_reader(access, change):
        with subprocess.Popen([sys.executable, "-c", READER_PROGRAM, cluster.config_path, access],
                              stdout=subprocess.PIPE, text=True, env=environment) as reader:
            try:
                assert os.WIFSTOPPED(os.waitpid(reader.pid, os.WUNTRACED)[1])
                change(client)
                reader.send_signal(signal.SIGCONT)
                contents = reader.communicate(timeout=30)[0].strip()
            finally:
                reader.kill()
        assert contents in ("old", "new")
        return contents

    return run_reader


def write_new_contents(client):
    with client.open("/directory/file", "wb") as file:
        file.write(b"new")


def test_read_sees_a_write_that_was_acknowledged_during_the_pause(read_after_change):
    assert read_after_change("handle", write_new_contents) == "new"


def test_path_follows_a_directory_that_was_replaced_during_the_pause(read_after_change):
    def replace_directory(client):
        client.rename("/directory", "/previous")
        client.mkdir("/directory")
        write_new_contents(client)

    assert read_after_change("path", replace_directory) == "new"


def test_stat_sees_a_directory_mode_that_was_changed_during_the_pause(read_after_change):
    assert read_after_change("mode", lambda client: client.chmod("/directory", 0o700)) == "new"
