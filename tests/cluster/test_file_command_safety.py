"""The file commands change only what they were given, and report every failure."""

import os
import random
import signal
import socket
import stat
import struct
import subprocess
import time

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import BINARY, wait_until


@pytest.fixture
def mounted_directory(shared_directories):
    return shared_directories[0]


@pytest.fixture
def directory(mounted_directory):
    return f"/{mounted_directory.name}"


def start_command(cluster, command, *arguments, **options):
    return subprocess.Popen([BINARY, command, "--config", cluster.config_path, *arguments],
                            **options)


def pause_when(process, predicate):
    """Runs the process in short steps, so that it cannot get far beyond the predicate."""
    while True:
        process.send_signal(signal.SIGSTOP)
        if predicate():
            return
        assert process.poll() is None
        process.send_signal(signal.SIGCONT)
        time.sleep(0.01)


def create_files(parent, count):
    for index in range(count):
        (parent / f"file{index:04}").write_text("data")


def test_rm_leaves_a_directory_that_moved_out_of_the_tree(shared_cluster, mounted_directory,
                                                          directory):
    scratch = mounted_directory / "scratch"
    (scratch / "active/below").mkdir(parents=True)
    (scratch / "active/below/z_frame").write_text("kept")
    create_files(scratch / "active/below", 500)
    removal = start_command(shared_cluster, "rm", "-r", "--jobs=1", f"{directory}/scratch")
    try:
        pause_when(removal, lambda: not (scratch / "active/below/file0000").exists())
        (scratch / "active").rename(mounted_directory / "kept")
        assert (mounted_directory / "kept/below/z_frame").exists()
    finally:
        removal.send_signal(signal.SIGCONT)
    assert removal.wait(120) == 0
    assert (mounted_directory / "kept/below/z_frame").read_text() == "kept"
    assert not scratch.exists()


def test_arguments_are_taken_verbatim(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    special_names = ["++", "[]", "[a,b]", "[a]", "%%", "status", "{}"]
    cluster.run_command("mkdir", "a", "b", *special_names)
    assert cluster.run_command("ls").stdout.split() == sorted(["a", "b", *special_names])
    for name in special_names:
        cluster.run_command("rm", "-r", name)
    assert cluster.run_command("ls").stdout.split() == ["a", "b"]


def test_failed_put_leaves_the_file_of_another_put(shared_cluster, mounted_directory, directory):
    with socket.create_server(("127.0.0.1", 0)) as listener, \
            socket.create_connection(listener.getsockname()) as sender, \
            listener.accept()[0] as receiver:
        upload = start_command(shared_cluster, "put", "-", f"{directory}/frame", stdin=receiver)
        wait_until((mounted_directory / "frame").exists)
        shared_cluster.run_command("put", "-", f"{directory}/frame", input="complete")
        # Closing resets the connection, which fails the read of the first put.
        sender.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    assert upload.wait(60) == 1
    assert (mounted_directory / "frame").read_text() == "complete"


def test_put_names_a_partial_file_that_it_cannot_remove(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    upload = start_command(cluster, "put", "--quiet", "-", "/frame", stdin=subprocess.PIPE,
                           stderr=subprocess.PIPE)
    upload.stdin.write(bytes(1 << 20))
    cluster.kill_nodes(range(14))
    assert b"the partial file frame could not be removed" in upload.communicate(timeout=90)[1]
    assert upload.returncode == 1


@pytest.mark.xfail(raises=KnownIssue, strict=False, reason="its rename has an unknown outcome")
def test_put_that_fails_in_an_outage_keeps_the_old_file(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    cluster.run_command("put", "-", "/frame", input="old")
    upload = start_command(cluster, "put", "--quiet", "-", "/frame", stdin=subprocess.PIPE,
                           stderr=subprocess.PIPE)
    upload.stdin.write(bytes(4 << 20))
    upload.stdin.flush()
    wait_until(lambda: any(entry["size"] == 4 << 20 for entry in cluster.get_report("ls")))
    follower_indexes = set(range(14)) - {cluster.get_leader_indexes()[0]}
    cluster.pause_nodes(follower_indexes)
    _, error_output = upload.communicate(timeout=120)
    cluster.resume_nodes(follower_indexes)
    cluster.run_command("backfill", "wait")
    assert upload.returncode == 1
    size = cluster.get_report("stat", "/frame")["size"]
    assert size in (3, 4 << 20)
    assert size == 3 or b"may have replaced the old file" in error_output
    check_known_issue(size == 3, "the failed put replaced the file")


@pytest.mark.parametrize("options", [[], ["-r"]])
def test_get_refuses_to_overwrite_its_source(shared_cluster, mounted_directory, directory, options):
    with open(mounted_directory / "log", "wb", buffering=0) as log:
        log.write(b"first ")
        result = shared_cluster.run_command("get", *options, f"{directory}/log", mounted_directory,
                                            check=False)
        assert result.returncode == 1 and "same file" in result.stderr
        download = start_command(shared_cluster, "get", f"{directory}/log", "-", stdout=log)
        assert download.wait(60) == 1
        log.write(b"second")
    assert (mounted_directory / "log").read_bytes() == b"first second"


@pytest.mark.parametrize("options", [[], ["-r"]])
def test_failed_get_keeps_the_old_file(shared_cluster, mounted_directory, directory, tmp_path,
                                       options):
    (mounted_directory / "frame").write_bytes(random.randbytes(1_000_000))
    (tmp_path / "frame").write_text("old")
    command = ["sh", "-c", 'trap "" XFSZ; ulimit -f 100; exec "$@"', "sh", BINARY, "get", *options,
               "--config", shared_cluster.config_path, f"{directory}/frame", tmp_path]
    assert subprocess.run(command).returncode == 1
    assert {path.name: path.read_bytes() for path in tmp_path.iterdir()} == {"frame": b"old"}


def test_get_follows_a_symlink_and_keeps_the_permissions(shared_cluster, mounted_directory,
                                                         directory, tmp_path):
    (mounted_directory / "frame").write_text("new")
    (tmp_path / "private").write_text("old")
    (tmp_path / "private").chmod(0o640)
    # In the kernel's format: user::rw-, user:1234:r--, group::---, mask::r--, other::---.
    acl = struct.pack("<I" + "HHi" * 5, 2, 1, 6, -1, 2, 4, 1234, 4, 0, -1, 16, 4, -1, 32, 0, -1)
    os.setxattr(tmp_path / "private", "system.posix_acl_access", acl)
    (tmp_path / "link").symlink_to("private")
    shared_cluster.run_command("get", f"{directory}/frame", tmp_path / "link")
    assert (tmp_path / "private").read_text() == "new"
    assert os.getxattr(tmp_path / "private", "system.posix_acl_access") == acl
    assert stat.S_IMODE((tmp_path / "private").stat().st_mode) == 0o640


def test_get_copies_what_was_written_after_the_listing(shared_cluster, mounted_directory,
                                                       directory, tmp_path):
    manifests = [mounted_directory / f"z_manifest{index}" for index in range(8)]
    for manifest in manifests:
        manifest.write_text("short")
    create_files(mounted_directory, 500)
    download = start_command(shared_cluster, "get", "-r", "--jobs=1", f"{directory}/.", tmp_path)
    try:
        pause_when(download, (tmp_path / "file0000").exists)
        for manifest in manifests:
            manifest.write_text("the longer contents")
        assert not (tmp_path / "file0499").exists()
    finally:
        download.send_signal(signal.SIGCONT)
    assert download.wait(120) == 0
    assert {(tmp_path / path.name).read_text() for path in manifests} == {"the longer contents"}


def test_failed_lookup_of_a_destination_fails_the_command(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)
    cluster.run_command("mkdir", "/job", "/archive")
    members = cluster.get_report("status")["partitions"][0]["members"]
    paused_indexes = [int(name.removeprefix("node.")) for name in members[:5]]
    cluster.pause_nodes(paused_indexes)
    move = start_command(cluster, "mv", "/job", "/archive")
    # The outage ends after the timeout of the lookup and before that of a following rename.
    time.sleep(15)
    cluster.resume_nodes(paused_indexes)
    cluster.run_command("stat", "/archive/job" if move.wait(60) == 0 else "/job")


@pytest.mark.parametrize("arguments", [["ls"], ["ls", "-l"], ["stat", "--json"]])
def test_failed_output_is_a_failure(shared_cluster, mounted_directory, directory, arguments):
    create_files(mounted_directory, 100)
    with open("/dev/full", "wb") as output:
        command = start_command(shared_cluster, *arguments, directory, stdout=output,
                                stderr=subprocess.PIPE)
    assert b"No space left on device" in command.communicate(timeout=60)[1]
    assert command.returncode == 1


def test_ls_and_rm_behave_as_their_namesakes(shared_cluster, mounted_directory, directory):
    (mounted_directory / os.fsdecode(b"\xc2\x9b31m")).touch()
    (mounted_directory / "dangling").symlink_to("absent")
    assert shared_cluster.run_command("ls", "-l", f"{directory}/dangling").stdout.startswith("l")
    result = shared_cluster.run_command("rm", f"{directory}/absent", f"{directory}/dangling",
                                        check=False)
    assert result.returncode == 1 and "absent" in result.stderr
    assert shared_cluster.run_command("ls", directory).stdout == "\\xc2\\x9b31m\n"
