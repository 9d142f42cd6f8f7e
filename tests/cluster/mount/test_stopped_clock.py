"""A client whose clock stops during a pause, as a virtual machine's can."""

import os
import signal
import subprocess
import sys
import time
import tomllib

import pytest

from known_issue import check_known_issue
from local_cluster import BUILD_DIRECTORY
from mount_variants import mark_known_race
from test_file_watches import LONG_TIMEOUT_SETTINGS, read_counter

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
# A node's clock lags by the nanoseconds in the file "<pid>" of CLOCK_LAG_DIRECTORY.
NODE_CLOCK_SOURCE = """
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long *lag_nanoseconds;
__attribute__((constructor)) static void map_lag_file(void) {
  char path[4096];
  snprintf(path, sizeof path, "%s/%d", getenv("CLOCK_LAG_DIRECTORY"), getpid());
  int descriptor = open(path, O_RDWR | O_CREAT, 0600);
  if (ftruncate(descriptor, sizeof(long))) abort();
  lag_nanoseconds = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, descriptor, 0);
  close(descriptor);
}
int clock_gettime(clockid_t clock_id, struct timespec *time) {
  if (clock_id != CLOCK_BOOTTIME || !lag_nanoseconds)
    return syscall(SYS_clock_gettime, clock_id, time);
  long lag;
  do {
    lag = *lag_nanoseconds;
    syscall(SYS_clock_gettime, clock_id, time);
  } while (lag != *lag_nanoseconds);
  long nanoseconds = time->tv_sec * 1000000000 + time->tv_nsec - lag;
  *time = (struct timespec){nanoseconds / 1000000000, nanoseconds % 1000000000};
  return 0;
}
"""
# Stops its clock and itself, with its leases renewed. It gets no recall, because its connections
# are replaced by a silent one, which closes after the next operation has started. Those to the
# ports in argv[3:] stay.
READER_PROGRAM = """
import contextlib, ctypes, os, signal, socket, sys, threading, time, quorumfs

client = quorumfs.FileSystem(sys.argv[1])
file = client.open("/directory/file", "rb")
stopped_time = ctypes.c_long.in_dll(ctypes.CDLL(None), "stopped_nanoseconds")

def read_file():
    if sys.argv[2] == "mode":
        return b"new" if client.stat("/directory").mode & 0o777 == 0o700 else b"old"
    return (client.open("/directory/file", "rb") if sys.argv[2] == "path" else file).pread(3, 0)

def is_kept(connection):
    return sys.argv[3:] and str(connection.getpeername()[1]) in sys.argv[3:]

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
        if (connection.family == socket.AF_INET and connection.type == socket.SOCK_STREAM
                and not is_kept(connection)):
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


def compile_preload_library(source, path):
    """Return the value of LD_PRELOAD."""
    subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", path],
                   input=source, text=True, check=True)
    return f"{os.environ.get('LD_PRELOAD', '')} {path}"


def prepare_reader(cluster, tmp_path):
    """Return a function that runs `change` during the reader's pause, and returns what it reads."""
    client = quorumfs.FileSystem(cluster.config_path)
    client.mkdir("/directory")
    with client.open("/directory/file", "xb") as file:
        file.write(b"old")
    environment = os.environ | {
        "PYTHONPATH": str(BUILD_DIRECTORY / "python"),
        "LD_PRELOAD": compile_preload_library(CLOCK_SOURCE, tmp_path / "clock.so"),
    }

    def run_reader(access, change, kept_ports=()):
        command = [sys.executable, "-c", READER_PROGRAM, cluster.config_path, access, *kept_ports]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True,
                              env=environment) as reader:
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


@pytest.fixture
def read_after_change(start_cluster, tmp_path):
    return prepare_reader(start_cluster(node_count=14, mount_count=0), tmp_path)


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


def find_sampled_node(cluster):
    def count_samples(index):
        config = tomllib.loads((cluster.directory / f"config/node.{index}.toml").read_text())
        return read_counter(config["metrics_address"], 'rpc_requests_total{method="get_node_time"')

    return max(range(cluster.node_count), key=count_samples)


@pytest.mark.parametrize("stops_node_clock", [
    False, mark_known_race(True, "neither clock shows that the lease has expired"),
])
def test_stat_sees_a_directory_mode_after_a_pause_with_the_reference_node(
    start_cluster, tmp_path, monkeypatch, stops_node_clock
):
    def change_mode_during_node_pause(client):
        index = find_sampled_node(cluster)
        cluster.pause_nodes([index])
        start_time = time.monotonic_ns()
        client.chmod("/directory", 0o700)
        if stops_node_clock:
            with open(tmp_path / str(cluster.get_pid(index)), "r+b") as lag_file:
                lag_file.write((time.monotonic_ns() - start_time).to_bytes(8, sys.byteorder))
        cluster.resume_nodes([index])

    with monkeypatch.context() as patch:
        patch.setenv("CLOCK_LAG_DIRECTORY", str(tmp_path))
        patch.setenv("LD_PRELOAD", compile_preload_library(NODE_CLOCK_SOURCE, tmp_path / "node.so"))
        # The lease must outlast the search for the sampled node.
        settings = LONG_TIMEOUT_SETTINGS | {"metadata.directory_lease_ms": 4000}
        cluster = start_cluster(node_count=14, mount_count=0, arguments=["--partitions", 1],
                                settings=settings)
    status = cluster.get_report("status", check=False)
    # The recall is not retransmitted before the reader's next operation.
    kept_ports = [node["address"].split(":")[1] for node in status["nodes"]
                  if node["name"] != status["partitions"][0]["leader"]]
    result = prepare_reader(cluster, tmp_path)("mode", change_mode_during_node_pause, kept_ports)
    check_known_issue(result == "new", "stat returned the old mode")
