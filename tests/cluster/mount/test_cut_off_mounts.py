"""Calls that use the kernel's size or pages, on a mount that runs but cannot reach the cluster."""

import contextlib
import ctypes
import mmap
import os
import resource
import shutil
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from conftest import run_cluster
from history_checker import system_calls
from history_checker.network import Network, can_create_namespace, get_client_group, get_node_group
from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from mount_support import add_mount, open_descriptor
from test_file_watches import write_until_acknowledged
from test_page_writes import map_file

NODE_COUNT = 14
# `cluster up` gives each node two consecutive ports.
PORT_COUNT = 2 * NODE_COUNT
# The leader's longer wait gives a loaded machine time for the mount's detection.
SETTINGS = {"metadata.watch_timeout_ms": 1000}
FILE_COUNT = 16_000
KNOWN_ISSUE_STATUS = 77
AT_EMPTY_PATH, AT_STATX_DONT_SYNC = 0x1000, 0x4000


def read_kernel_size(descriptor):
    status = (ctypes.c_uint64 * 32)()
    assert ctypes.CDLL(None).statx(descriptor, b"", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0,
                                   status) == 0
    return status[5]


requires_many_descriptors = pytest.mark.skipif(
    resource.getrlimit(resource.RLIMIT_NOFILE)[1] < FILE_COUNT + 1000,
    reason="the hard RLIMIT_NOFILE is too low")


@contextlib.contextmanager
def open_empty_files(directory):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    with contextlib.ExitStack() as stack:
        resource.setrlimit(resource.RLIMIT_NOFILE, (limits[1], limits[1]))
        stack.callback(resource.setrlimit, resource.RLIMIT_NOFILE, limits)

        def open_files(path):
            path.mkdir()
            return [stack.enter_context(open_descriptor(path / str(index), os.O_CREAT))
                    for index in range(FILE_COUNT // 16)]

        with ThreadPoolExecutor(16) as executor:
            groups = list(executor.map(open_files, (directory / str(i) for i in range(16))))
        yield sum(groups, [])


class CutOffMount:
    def __init__(self, cluster, mount_point, network, first_port, stack):
        self.cluster, self.stack = cluster, stack
        self.network, self.first_port = network, first_port
        self.path, self.remote_path = mount_point / "file", cluster.mounts[0] / "file"
        self.executor = stack.enter_context(ThreadPoolExecutor(2))
        self.writer = self.open_file(self.remote_path, os.O_WRONLY | os.O_CREAT)
        self.target = self.open_file(mount_point / "copy", os.O_WRONLY | os.O_CREAT)

    def open_file(self, path, flags):
        return self.stack.enter_context(open_descriptor(path, flags))

    def drop_packets(self, reachable_ports=()):
        clients = [get_client_group(0)]
        nodes = [get_node_group(index) for index in range(PORT_COUNT)
                 if self.first_port + index not in reachable_ports]
        return self.network.drop_packets([(clients, nodes), (nodes, clients)])

    def read_after_missed_append(self, reader, reachable_ports=()):
        """Return the count of a copy and the data of an AIO read, which start during the fault."""
        with self.drop_packets(reachable_ports):
            write_until_acknowledged(self.writer, b"data")
            copy = self.executor.submit(os.copy_file_range, reader, self.target, 100, 0, 0)
            read = self.executor.submit(system_calls.read_with_aio, reader, 3, 1)
            time.sleep(0.5)
        return copy.result(60), read.result(60)


def get_port(node):
    return int(node["address"].rpartition(":")[2])


def run_scenario(scenario):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    arguments = [] if scenario is read_unmapped_file else ["--partitions", 1]
    with run_cluster(node_count=NODE_COUNT, settings=SETTINGS, arguments=arguments) as cluster:
        first_port = min(map(get_port, cluster.get_report("status")["nodes"]))
        subprocess.run(["ip", "link", "set", "lo", "down"], check=True)
        network = Network(first_port, PORT_COUNT, 1)
        os.setgid(get_client_group(0))
        with add_mount(cluster, "-o", "hard") as (mount_point, _), contextlib.ExitStack() as stack:
            scenario(CutOffMount(cluster, mount_point, network, first_port, stack))


def run_in_namespace(scenario):
    if not can_create_namespace():
        pytest.skip("namespaces or nftables are unavailable")
    process = subprocess.run(["unshare", "--net", sys.executable, __file__, scenario.__name__],
                             env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)})
    check_known_issue(process.returncode != KNOWN_ISSUE_STATUS, scenario.__name__)
    process.check_returncode()


def read_unmapped_file(mount):
    reader = mount.open_file(mount.path, os.O_RDONLY)
    assert mount.read_after_missed_append(reader) == (4, b"ata")
    wait_until(lambda: read_kernel_size(reader) == 4)

    with mount.drop_packets():
        wait_until(lambda: read_kernel_size(reader) > 4)
    with open_descriptor(mount.path, os.O_WRONLY | os.O_APPEND) as appender:
        os.write(appender, b"!")
        assert os.lseek(appender, 0, os.SEEK_CUR) == 5


def read_writable_file(mount):
    descriptor = mount.open_file(mount.path, os.O_RDWR)
    assert mount.read_after_missed_append(descriptor) == (4, b"ata")
    wait_until(lambda: read_kernel_size(descriptor) == 4)

    with mount.drop_packets():
        wait_until(lambda: read_kernel_size(descriptor) > 4)
        # Python repeats the call after EINTR.
        append = mount.executor.submit(os.pwritev, descriptor, [b"!"], -1, os.RWF_APPEND)
        wait_until(lambda: append.done() or read_kernel_size(descriptor) == 4)
    assert append.result(60) == 1
    assert os.lseek(descriptor, 0, os.SEEK_CUR) == 5
    assert mount.remote_path.read_bytes() == b"data!"


def read_beside_a_reachable_voter(mount):
    """The mount reaches one follower, which is cut off from the other nodes."""
    reader = mount.open_file(mount.path, os.O_RDONLY)
    status = mount.cluster.get_report("status")
    partition = status["partitions"][0]
    name = next(name for name in partition["members"] if name != partition["leader"])
    port = get_port(next(node for node in status["nodes"] if node["name"] == name))
    subprocess.run(["nft", "-f", "-"], check=True, text=True, input=f"""
        table ip follower {{
          chain drop_relays {{
            type filter hook output priority 1
            meta l4proto {{ tcp, udp }} th dport {port} meta skgid != {get_client_group(0)} drop
          }}
        }}""")
    assert mount.read_after_missed_append(reader, [port]) == (4, b"ata")


def send_mapped_file(mount):
    write_until_acknowledged(mount.writer, b"old")
    descriptor, mapping = mount.stack.enter_context(map_file(mount.path))
    sender, receiver = map(mount.stack.enter_context, socket.socketpair())
    mapping[2:] = b"D"
    with mount.drop_packets():
        write_until_acknowledged(mount.writer, b"OL")
        send = mount.executor.submit(os.sendfile, sender.fileno(), descriptor, 0, 100)
        time.sleep(0.5)
    assert receiver.recv(send.result(60)) == b"OLD"
    mapping.flush()
    assert mount.remote_path.read_bytes() == b"OLD"


def read_mapped_file(mount):
    write_until_acknowledged(mount.writer, b"d")
    reader = mount.open_file(mount.path, os.O_RDONLY)
    with mmap.mmap(reader, 0, prot=mmap.PROT_READ) as mapping:
        assert mapping[:] == b"d"
        assert mount.read_after_missed_append(reader) == (4, b"ata")


def run_program(mount):
    shutil.copy("/bin/cat", mount.remote_path.with_name("cat"))
    with subprocess.Popen([mount.path.with_name("cat")], stdin=subprocess.PIPE,
                          stdout=subprocess.PIPE, bufsize=0) as process:
        def echo_byte():
            process.stdin.write(b"x")
            return process.stdout.read(1)

        reader = mount.open_file(mount.path, os.O_RDONLY)
        assert echo_byte() == b"x"
        with mount.drop_packets():
            wait_until(lambda: read_kernel_size(reader) > 0)
            assert mount.executor.submit(echo_byte).result(30) == b"x"


def read_file_with_an_appender(mount):
    results = mount.read_after_missed_append(mount.open_file(mount.path, os.O_RDWR | os.O_APPEND))
    check_known_issue(results == (4, b"ata"), "the reads ended at the old size")


def send_logs_beside_lookups(mount):
    def append_bytes(path):
        with open_descriptor(path, os.O_WRONLY | os.O_APPEND) as descriptor:
            while not finished.wait(0.02):
                with contextlib.suppress(OSError):
                    os.write(descriptor, b"x")

    def send_log(path, calls_stat):
        contents = set()
        sender, receiver = socket.socketpair()
        with sender, receiver, open_descriptor(path, os.O_RDONLY) as descriptor:
            while not finished.wait(0.005):
                if calls_stat:
                    path.stat()
                length = os.sendfile(sender.fileno(), descriptor, 0, 60000)
                contents.add(receiver.recv(length, socket.MSG_WAITALL))
        return contents

    finished, sends = threading.Event(), []
    with ThreadPoolExecutor(24) as executor:
        try:
            for name in "01234567":
                mount.remote_path.with_name(name).write_bytes(b"x")
                executor.submit(append_bytes, mount.remote_path.with_name(name))
                sends += [executor.submit(send_log, mount.path.with_name(name), calls_stat)
                          for calls_stat in (False, True)]
            for _ in range(10):
                time.sleep(0.7)
                with mount.drop_packets():
                    time.sleep(1.3)
        finally:
            finished.set()
    contents = set.union(*(send.result() for send in sends))
    assert set(b"".join(data.rstrip(b"\0") for data in contents)) == set(b"x"), contents
    check_known_issue(not any(0 in data for data in contents), "the last bytes were zeros")


def inflate_many_sizes(mount):
    mount.open_file(mount.path, os.O_RDONLY)
    with open_empty_files(mount.path.parent) as descriptors, mount.drop_packets():
        write_until_acknowledged(mount.writer, b"data")
        is_inflated = all(map(read_kernel_size, descriptors[::100]))
        wait_until(lambda: all(map(read_kernel_size, descriptors)))
    check_known_issue(is_inflated, "the leader has stopped waiting before the last inflation")


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="sendfile-of-appended-page")
def test_cut_off_mount_sends_no_zeros_beside_lookups():
    run_in_namespace(send_logs_beside_lookups)


@requires_many_descriptors
@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="each size needs one notification")
def test_many_sizes_are_inflated_before_an_acknowledgement():
    run_in_namespace(inflate_many_sizes)


@pytest.mark.parametrize("scenario", [
    read_unmapped_file, read_writable_file, read_mapped_file, read_beside_a_reachable_voter,
    pytest.param(read_file_with_an_appender, marks=pytest.mark.xfail(
        raises=KnownIssue, strict=True, reason="an append takes its offset from the size")),
])
def test_cut_off_mount_does_not_end_reads_at_the_old_size(scenario):
    run_in_namespace(scenario)


def test_cut_off_mount_merges_its_stores_and_sends_no_old_page():
    run_in_namespace(send_mapped_file)


def test_program_keeps_running_on_a_cut_off_mount():
    run_in_namespace(run_program)


if __name__ == "__main__":
    try:
        run_scenario(globals()[sys.argv[1]])
    except KnownIssue:
        sys.exit(KNOWN_ISSUE_STATUS)
