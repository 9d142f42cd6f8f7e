"""Calls on files and directories that another client replaces or moves."""

import collections
import ctypes
import errno
import fcntl
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import wait_until
from library_support import quorumfs
from mount_support import make_isolation_script, open_descriptor
from mount_variants import mount_directory, repeat_in_background
from test_kernel_attributes import requires_root

AT_FDCWD, FCHMODAT2, NS_MNT_GET_PREV = -100, 452, 0x8010B70C
# Runs its arguments with a seccomp filter that gives ENOSYS for listmount(2), as old kernels do.
WITHOUT_LISTMOUNT = [sys.executable, "-c", """
import ctypes, os, struct, sys
instructions = [(0x20, 0, 0, 0), (0x15, 0, 1, 458), (6, 0, 0, 0x50000 | 38), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *row) for row in instructions))
program = struct.pack("HP", len(instructions), ctypes.addressof(code))
assert ctypes.CDLL(None).prctl(22, 2, program, 0, 0) == 0
os.execvp(sys.argv[1], sys.argv[1:])
"""]


def count_errors(function, duration=5):
    counts = collections.Counter()
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        try:
            function()
            counts["success"] += 1
        except OSError as error:
            counts[errno.errorcode[error.errno]] += 1
    return counts


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="known issue twice-replaced-file")
def test_setxattr_by_path_succeeds_during_replacements(shared_directories):
    local, remote = shared_directories
    (remote / "file").touch()

    def replace_file():
        for mode in (0o644, 0o664):
            path = remote / str(os.getpid())
            path.touch()
            path.chmod(mode)
            path.rename(remote / "file")

    with repeat_in_background(replace_file, 4):
        counts = count_errors(lambda: os.setxattr(local / "file", "user.tag", b"1"))
    assert set(counts) <= {"success", "ESTALE"} and counts["ESTALE"] < counts["success"]
    check_known_issue(counts["ESTALE"] == 0, str(counts))


def call_fchmodat2(path):
    if ctypes.CDLL(None, use_errno=True).syscall(FCHMODAT2, AT_FDCWD, bytes(path), 0o644, 0) != 0:
        if ctypes.get_errno() in (errno.ENOSYS, errno.EPERM):
            pytest.skip("fchmodat2 is not available")
        raise OSError(ctypes.get_errno(), "fchmodat2")


@pytest.mark.parametrize("change", [
    lambda path: path.chmod(0o644), lambda path: os.setxattr(path, "user.tag", b"1"),
    call_fchmodat2,
], ids=["chmod", "setxattr", "fchmodat2"])
def test_change_by_path_succeeds_during_replacements_with_cached_entries(
    shared_cluster, shared_directories, change
):
    def replace_file():
        path = remote / str(os.getpid())
        os.close(os.open(path, os.O_WRONLY | os.O_CREAT, 0o644))
        path.rename(remote / "file")

    remote = shared_directories[1]
    with mount_directory(shared_cluster, remote, "attribute_timeout_ms=1000") as local, \
            repeat_in_background(replace_file, 4):
        counts = count_errors(lambda: change(local / "file"), duration=2)
    assert set(counts) == {"success"}, counts


def test_truncating_open_gives_no_estale_beside_a_cleanup(shared_directories):
    def create_file():
        os.close(os.open(local / "file", os.O_WRONLY | os.O_CREAT))

    local, remote = shared_directories
    with repeat_in_background(create_file, 2), \
            repeat_in_background(lambda: (remote / "file").unlink(missing_ok=True), 1):
        counts = count_errors(lambda: os.close(os.open(local / "file", os.O_WRONLY | os.O_TRUNC)))
    assert set(counts) <= {"success", "ENOENT"} and counts["success"] > 0, counts


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="known issue twice-replaced-file")
def test_truncate_by_path_succeeds_during_replacements_of_open_files(shared_directories):
    def replace_file():
        path = local / str(os.getpid())
        with open_descriptor(path, os.O_WRONLY | os.O_CREAT):
            (remote / path.name).rename(remote / "file")
            time.sleep(0.005)

    local, remote = shared_directories
    with repeat_in_background(replace_file, 4):
        counts = count_errors(lambda: os.truncate(local / "file", 0), duration=2)
    assert set(counts) <= {"success", "ESTALE"}, counts
    check_known_issue(counts["ESTALE"] == 0, str(counts))


def sample_truncating_opens(directories, is_write_once, inspect_descriptor):
    """Count the results of `inspect_descriptor`, for opens beside constant replacements."""
    def replace_file():
        path = remote / str(os.getpid())
        path.write_bytes(b"replaced")
        path.rename(remote / "file")

    def open_file():
        with open_descriptor(local / "file", os.O_RDWR | os.O_CREAT | os.O_TRUNC) as descriptor:
            return inspect_descriptor(descriptor)

    local, remote = directories
    os.setxattr(local, "quorumfs.write_once", b"%d" % is_write_once)
    with repeat_in_background(replace_file, 3):
        return collections.Counter(open_file() for _ in range(200))


@pytest.mark.parametrize("is_write_once", [False, True])
def test_truncating_open_reads_nothing_during_replacements(shared_directories, is_write_once):
    counts = sample_truncating_opens(shared_directories, is_write_once,
                                     lambda descriptor: os.pread(descriptor, 99, 0))
    assert set(counts) == {b""}, counts


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="known issue size-after-replacements")
def test_truncating_open_has_size_0_during_replacements(shared_directories):
    counts = sample_truncating_opens(shared_directories, False,
                                     lambda descriptor: os.fstat(descriptor).st_size)
    assert set(counts) <= {0, len(b"replaced")}, counts
    check_known_issue(set(counts) == {0}, str(counts))


@pytest.mark.parametrize("name", ["user.tag", "quorumfs.buffered"])
def test_setxattr_by_path_succeeds_during_recreations(shared_cluster, shared_directories, name):
    path = shared_directories[0] / "file"
    path.touch()
    client = quorumfs.FileSystem(shared_cluster.config_path)
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(
            count_errors, lambda: client.recreate(f"/{path.parent.name}/file").close())
        counts = count_errors(lambda: os.setxattr(path, name, b"1"))
        future.result()
    assert set(counts) == {"success"}, counts


@pytest.mark.xfail(raises=KnownIssue, strict=False,
                   reason="known issue old-parent-of-moved-directory")
def test_parent_follows_a_move_while_the_old_parent_changes(shared_directories):
    local, remote = shared_directories
    for name in ("old", "new"):
        (remote / name).mkdir()
        (remote / name / "state").symlink_to(name)
    (remote / "old/job").mkdir()

    def change_old_parent():
        path = local / f"old/{os.getpid()}"
        path.mkdir()
        path.rmdir()

    with open_descriptor(local / "old/job", os.O_PATH) as job:
        with repeat_in_background(change_old_parent, 4):
            time.sleep(0.3)
            (remote / "old/job").rename(remote / "new/job")
            parent_name = os.readlink("../state", dir_fd=job)
        wait_until(lambda: os.readlink("../state", dir_fd=job) == "new")
    check_known_issue(parent_name == "new", f"parent_name={parent_name}")


def read_replaced_file_in_a_persistent_namespace(local, remote, tmp_path):
    (local / "file").write_text("old")
    (tmp_path / "target").touch()
    script = (f"{make_isolation_script(local.parent)}; "
              f"mount --bind {local}/file {tmp_path}/target; echo; exec sleep 100")
    with subprocess.Popen(["unshare", "--mount", "sh", "-c", script],
                          stdout=subprocess.PIPE) as holder:
        holder.stdout.readline()
        with open_descriptor(f"/proc/{holder.pid}/ns/mnt", os.O_RDONLY) as namespace:
            holder.kill()
            (remote / "next").write_text("new")
            (remote / "next").rename(remote / "file")
            # Exceeds the time for which a file without a claim is retained.
            time.sleep(16)
            result = subprocess.run(["nsenter", f"--mount=/proc/{os.getpid()}/fd/{namespace}",
                                     "cat", tmp_path / "target"], capture_output=True, text=True)
    assert result.stdout == "old" or "Stale file handle" in result.stderr, result.stderr
    return result.stdout


def may_list_mount_namespaces():
    with open_descriptor("/proc/self/ns/mnt", os.O_RDONLY) as namespace:
        try:
            os.close(fcntl.ioctl(namespace, NS_MNT_GET_PREV, bytearray(16)))
        except OSError as error:
            return error.errno == errno.ENOENT
    return True


@requires_root
def test_bind_mounted_file_survives_in_a_persistent_namespace(shared_directories, tmp_path):
    if not may_list_mount_namespaces():
        pytest.skip("the kernel does not list mount namespaces for this process")
    assert read_replaced_file_in_a_persistent_namespace(*shared_directories, tmp_path) == "old"


@requires_root
@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="known issue bind-mount-without-process")
def test_bind_mounted_file_survives_without_listmount(shared_cluster, shared_directories, tmp_path):
    remote = shared_directories[1]
    with mount_directory(shared_cluster, remote, "rw", WITHOUT_LISTMOUNT) as local:
        contents = read_replaced_file_in_a_persistent_namespace(local, remote, tmp_path)
    check_known_issue(contents == "old", "the read gives ESTALE")


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="known issue contended-truncating-opens")
def test_concurrent_truncating_opens_succeed_on_slow_disks(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    client = quorumfs.FileSystem(cluster.config_path)
    for path in ("/a", "/b"):
        client.mkdir(path)
    client.open("/a/log", "xb").close()
    client.rename("/a/log", "/b/log")
    for index in range(cluster.node_count):
        cluster.run_command("fault", f"node.{index}", "--disk-delay-ms", 30)
    with ThreadPoolExecutor(200) as executor:
        opens = [executor.submit(client.open, "/b/log", "wb") for _ in range(200)]
        errors = [error for future in opens if (error := future.exception(60))]
    assert len(errors) < len(opens)
    # An open that leaves the queue just before its deadline can have an unknown outcome.
    assert {error.errno for error in errors} <= {errno.EIO, errno.ETIMEDOUT}, errors
    assert sum(error.errno == errno.ETIMEDOUT for error in errors) <= len(opens) // 4, errors
    check_known_issue(not errors, f"{len(errors)} opens failed")
