"""The library never ends or hangs its application."""

import re
import signal
import subprocess
import uuid

import pytest

from known_issue import KnownIssue, check_known_issue
from library_support import quorumfs, run_python_program
from local_cluster import BUILD_DIRECTORY, REPOSITORY_DIRECTORY


@pytest.fixture
def path():
    return f"/process-{uuid.uuid4().hex}"


def test_python_exits_while_a_daemon_thread_writes(shared_cluster, path):
    program = """
import sys, threading, time, quorumfs
log = quorumfs.FileSystem().open(sys.argv[1], "ab")
def append_records():
    while True:
        log.write(b"progress")
class SlowFinalizer:
    def __del__(self, sleep=time.sleep):
        sleep(0.1)
sys.finalizer = SlowFinalizer()
threading.Thread(target=append_records, daemon=True).start()
time.sleep(0.2)
"""
    for _ in range(5):
        run_python_program(shared_cluster, program, path)


def test_exit_stops_clients_after_global_destructors_and_before_openssl(
        shared_cluster, path, tmp_path):
    program = """
#include <openssl/crypto.h>
#include <quorumfs/file_system.h>
#include <unistd.h>
#include <filesystem>
#include <optional>
struct Logger {
  ~Logger() { file->append("last line"); }
  std::optional<quorumfs::api::File> file;
} logger;
int main(int, char** arguments) {
  OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, nullptr);
  OPENSSL_atexit([] {
    // The kernel lists a joined thread for a moment longer.
    for (int attempt = 0; attempt < 500; ++attempt, usleep(10000)) {
      if (std::distance(std::filesystem::directory_iterator("/proc/self/task"), {}) == 1) return;
    }
    _exit(1);
  });
  quorumfs::api::FileSystem file_system;
  logger.file = file_system.create_file(arguments[1]);
  logger.file->append(std::string(1000000, 'x'));
  std::exit(0);
}
"""
    subprocess.run(["clang++-19", "-std=c++17", f"-I{REPOSITORY_DIRECTORY}/include", "-xc++", "-",
                    f"-L{BUILD_DIRECTORY}", f"-Wl,-rpath,{BUILD_DIRECTORY}", "-lquorumfs",
                    "-lcrypto", "-o", tmp_path / "program"], input=program, text=True, check=True)
    subprocess.run([tmp_path / "program", path], check=True, timeout=60,
                   env={"QUORUMFS_CONFIG": shared_cluster.config_path})


def test_fork_during_handshakes_does_not_hang_the_child(shared_cluster):
    program = """
import os, signal, threading, time, quorumfs
def connect_repeatedly():
    while True:
        quorumfs.FileSystem().stat("/")
for _ in range(3):
    threading.Thread(target=connect_repeatedly, daemon=True).start()
end_time = time.monotonic() + 20
while time.monotonic() < end_time:
    if os.fork() == 0:
        signal.alarm(30)
        quorumfs.FileSystem()
        os._exit(0)
    assert os.wait()[1] == 0
"""
    run_python_program(shared_cluster, program)


LIMITED_READ = """
import contextlib, os, resource, sys, quorumfs
file = quorumfs.FileSystem().open(sys.argv[1], "rb")
destination = bytearray(32 << 20)
if sys.argv[2] == "descriptors":
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, 0))
elif sys.argv[2] == "threads":
    if os.geteuid() == 0:
        os.setuid(65534)
    resource.setrlimit(resource.RLIMIT_NPROC, (0, 0))
else:
    resource.setrlimit(resource.RLIMIT_DATA, (1, 1))
with contextlib.suppress(OSError, MemoryError):
    file.readinto(destination)
os._exit(0)
"""


def read_at_limit(cluster, path, resource_name):
    with quorumfs.FileSystem(cluster.config_path).open(path, "wb") as file:
        file.writelines([bytes(1 << 20)] * 32)
    run_python_program(cluster, LIMITED_READ, path, resource_name)


@pytest.mark.parametrize("resource_name", ["descriptors", "threads", "memory"])
def test_read_at_a_resource_limit_does_not_abort(shared_cluster, path, resource_name):
    read_at_limit(shared_cluster, path, resource_name)


def test_new_client_works_after_a_failed_allocation(shared_cluster, path):
    with quorumfs.FileSystem(shared_cluster.config_path).open(path, "wb") as file:
        file.writelines([b"x" * (1 << 20)] * 32)
    program = """
import os, resource, sys, pytest, quorumfs
file = quorumfs.FileSystem().open(sys.argv[1], "rb")
destination = bytearray(32 << 20)
limits = resource.getrlimit(resource.RLIMIT_DATA)
with pytest.raises((OSError, MemoryError)):
    try:
        resource.setrlimit(resource.RLIMIT_DATA, (1, limits[1]))
        file.readinto(destination)
    finally:
        resource.setrlimit(resource.RLIMIT_DATA, limits)
with pytest.raises(OSError, match="could not allocate memory"):
    file.read(1)
if os.fork() == 0:
    os._exit(0)
assert quorumfs.FileSystem().open(sys.argv[1], "rb").read(4) == b"xxxx"
"""
    run_python_program(shared_cluster, program, path)


LIMIT_ADDRESS_SPACE = """
import contextlib, os, resource, sys, quorumfs
limits = resource.getrlimit(resource.RLIMIT_AS)
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
def limit_address_space(margin_bytes):
    used_bytes = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
    resource.setrlimit(resource.RLIMIT_AS, (used_bytes + margin_bytes, limits[1]))
"""


def test_connection_fails_cleanly_if_only_the_stack_of_its_thread_fits(shared_cluster):
    program = LIMIT_ADDRESS_SPACE + """
stack_bytes = resource.getrlimit(resource.RLIMIT_STACK)[0]
if stack_bytes == resource.RLIM_INFINITY:
    stack_bytes = 2 << 20
for extra_bytes in range(0, 256 << 10, 4 << 10):
    if os.fork() == 0:
        limit_address_space(stack_bytes + extra_bytes)
        with contextlib.suppress(OSError, MemoryError):
            quorumfs.FileSystem()
        os._exit(0)
    assert os.wait()[1] == 0, f"extra_bytes={extra_bytes}"
"""
    run_python_program(shared_cluster, program)


def test_exit_succeeds_after_a_failed_allocation(shared_cluster, path):
    """At these margins, network threads are in their handshakes when another thread fails."""
    program = LIMIT_ADDRESS_SPACE + """
file = quorumfs.FileSystem().open(sys.argv[1], "wb")
data = bytes(16 << 20)
limit_address_space(int(sys.argv[2]) << 20)
with contextlib.suppress(OSError, MemoryError):
    file.write(data)
resource.setrlimit(resource.RLIMIT_AS, limits)
os.write(1, b"exiting")
"""
    exit_count = 0
    for margin_mib in range(140, 164):
        try:
            run_python_program(shared_cluster, program, path, margin_mib, timeout=60,
                               stderr=subprocess.PIPE)
            exit_count += 1
        except subprocess.CalledProcessError as error:
            # An earlier crash, or glibc's abort in a new thread, is the next test's known issue.
            assert not error.output or re.search("TLS|thread-local", error.stderr), (
                f"margin_mib={margin_mib}: {error} {error.stderr}")
    assert exit_count >= 12


@pytest.mark.xfail(raises=KnownIssue, strict=False,
                   reason="another thread can take the memory that OpenSSL or glibc needs next")
def test_write_survives_any_remaining_address_space(shared_cluster, path):
    program = """
import contextlib, os, resource, sys, quorumfs
file = quorumfs.FileSystem().open(sys.argv[1], "wb")
data = bytes(16 << 20)
used_bytes = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
resource.setrlimit(resource.RLIMIT_AS, (used_bytes + (int(sys.argv[2]) << 20),) * 2)
with contextlib.suppress(OSError, MemoryError):
    file.write(data)
os._exit(0)
"""
    for margin_mib in range(60, 100, 5):
        try:
            run_python_program(shared_cluster, program, path, margin_mib, timeout=60)
        except subprocess.CalledProcessError as error:
            # The dynamic linker exits with 127.
            is_known_crash = error.returncode in (-signal.SIGSEGV, -signal.SIGABRT, 127)
            check_known_issue(not is_known_crash, f"margin_mib={margin_mib}: {error}")
            raise


def test_sockets_beyond_the_soft_descriptor_limit_stay_open(shared_cluster, path):
    with quorumfs.FileSystem(shared_cluster.config_path).open(path, "wb") as file:
        file.write(bytes(20_000))
    program = """
import os, resource, stat, sys, quorumfs
resource.setrlimit(resource.RLIMIT_NOFILE, (20, 1024))
file = quorumfs.FileSystem(overrides={"client.read_cache_bytes": 0}).open(sys.argv[1], "rb")

def read_and_list_sockets():
    assert file.pread(20_000, 0) == bytes(20_000)
    sockets = {}
    for number in range(3, 1024):
        try:
            if stat.S_ISSOCK((status := os.fstat(number)).st_mode):
                sockets[status.st_ino] = number
        except OSError:
            pass
    return sockets

first_sockets, later_sockets = read_and_list_sockets(), read_and_list_sockets()
kept_numbers = [number for inode, number in first_sockets.items() if inode in later_sockets]
assert sum(number >= 20 for number in kept_numbers) >= 11, (first_sockets, later_sockets)
del file
assert resource.getrlimit(resource.RLIMIT_NOFILE) == (20, 1024)
"""
    run_python_program(shared_cluster, program, path)


def test_reads_from_many_nodes_leave_descriptors_for_the_application(start_cluster):
    """Scales 1,024 descriptors for 600 nodes, with 25 that do not depend on the cluster."""
    cluster = start_cluster(node_count=40, mount_count=0, settings={
        "storage.journal_bytes": 4 << 20, "replication.journal_bytes": 4 << 20})
    for index in range(25):
        client = quorumfs.FileSystem(cluster.config_path)
        for length in (20_000, 300_000):
            client.open(f"/{index}-{length}", "wb").write(bytes(length))
    program = """
import os, resource, quorumfs
resource.setrlimit(resource.RLIMIT_NOFILE, (25 + 40 * 1000 // 600,) * 2)
client = quorumfs.FileSystem()
for name in client.listdir():
    assert len(client.open(name, "rb").read()) == int(name.split("-")[1])
for _ in range(5):
    os.open(os.devnull, os.O_RDONLY)
"""
    run_python_program(cluster, program)

    program = """
import os, resource, quorumfs
resource.setrlimit(resource.RLIMIT_NOFILE, (200, 200))
clients = [quorumfs.FileSystem() for _ in range(3)]
for client in clients:
    for name in client.listdir():
        assert len(client.open(name, "rb").read()) == int(name.split("-")[1])
for _ in range(5):
    os.open(os.devnull, os.O_RDONLY)
"""
    run_python_program(cluster, program)


@pytest.mark.parametrize("sections", [
    "providers = providers\n[providers]\nlegacy = legacy\n[legacy]\nactivate = 1\n",
    "alg_section = algorithms\n[algorithms]\ndefault_properties = fips=yes\n",
], ids=["legacy", "fips"])
def test_unsuitable_openssl_configuration_is_named(shared_cluster, tmp_path, sections):
    program = """
import os, sys
os.environ["OPENSSL_CONF"] = sys.argv[1]
import quorumfs
try:
    quorumfs.FileSystem()
except OSError as error:
    assert "OpenSSL does not provide SHA256" in str(error), error
else:
    sys.exit("the client started")
"""
    (tmp_path / "openssl.cnf").write_text("openssl_conf = init\n[init]\n" + sections)
    run_python_program(shared_cluster, program, tmp_path / "openssl.cnf")
