"""Samba on a mount, with the share options of docs/samba.md."""

import contextlib
import os
import re
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from known_issue import KnownIssue, check_known_issue
from local_cluster import REPOSITORY_DIRECTORY, kill_process, wait_until
from mount_support import add_mount, pause_mount

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")

USER_IDS = {"root": 0, "nobody": 65534, "artist": 1001, "supervisor": 1002}
PASSWORD = "test"
MANUAL = (REPOSITORY_DIRECTORY / "docs/samba.md").read_text()
MOUNT_OPTIONS = re.search(r"quorumfs mount --config \S+ (.*)/mnt/render", MANUAL)[1].split()
DIRECTORY_OPTIONS = ("private dir", "lock directory", "state directory", "cache directory",
                     "pid directory", "ncalrpc dir")
# It runs in new namespaces, so its users and ports do not exist outside the test.
SERVER_SCRIPT = f"""set -e
ip link set lo up
mount --bind passwd /etc/passwd
mount --bind group /etc/group
for user in artist supervisor; do
  printf '{PASSWORD}\\n{PASSWORD}\\n' | pdbedit -s smb.conf -t -a -u $user > /dev/null
done
touch is_isolated
smbd --foreground --no-process-group -s "$PWD/smb.conf" -l "$PWD"
"""


class SambaServer:
    def __init__(self, directory, pid):
        self.directory = directory
        self.pid = pid

    def make_command(self, program, user):
        return ["nsenter", "--net", "--target", str(self.pid), program, "//127.0.0.1/shows",
                "--configfile", "smb.conf", "-U", f"{user}%{PASSWORD}"]

    def run_client(self, program, user, *arguments):
        return subprocess.run(
            [*self.make_command(program, user), *arguments],
            cwd=self.directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
            timeout=120)

    def get_error(self, user, commands):
        """Return the first NT status that smbclient prints, or None."""
        result = self.run_client("smbclient", user, "-c", commands)
        status = re.search(r"NT_STATUS_(\w+)", result.stdout)
        assert status or result.returncode == 0, result.stdout
        return status and status[1]

    def find_connection_pid(self):
        """Return the id of the smbd that serves a client, or None unless there is exactly one."""
        sockets = subprocess.check_output(
            ["nsenter", "--net", "--target", str(self.pid), "ss", "-Htnp", "state", "established",
             "sport = :445"], text=True)
        pids = set(re.findall(r"pid=(\d+)", sockets))
        return int(pids.pop()) if len(pids) == 1 else None

    def run_smbcacls(self, path, *arguments):
        result = self.run_client("smbcacls", "artist", path, *arguments)
        assert result.returncode == 0, result.stdout
        return result.stdout


@contextlib.contextmanager
def run_samba(share_path):
    share = re.search(r"```ini\n(.*?)```", MANUAL, re.DOTALL)[1]
    with tempfile.TemporaryDirectory(prefix="quorumfs-samba-") as name:
        directory = Path(name)
        directory.chmod(0o755)
        (directory / "smb.conf").write_text("\n".join([
            "[global]", "netbios name = GATEWAY", "disable netbios = yes", "load printers = no",
            f"log file = {directory}/log",
            *(f"{option} = {directory}" for option in DIRECTORY_OPTIONS),
            re.sub(r"path = .*", f"path = {share_path}", share)]))
        (directory / "passwd").write_text(
            "".join(f"{user}:x:{uid}:{uid}::/:/bin/false\n" for user, uid in USER_IDS.items()))
        (directory / "group").write_text(
            "".join(f"{user}_group:x:{uid}:\n" for user, uid in USER_IDS.items()))
        process = subprocess.Popen(
            ["unshare", "--net", "--pid", "--mount-proc", "--kill-child",
             "sh", "-c", SERVER_SCRIPT],
            cwd=directory, stdin=subprocess.DEVNULL, start_new_session=True)
        try:
            server = SambaServer(directory, process.pid)
            wait_until((directory / "is_isolated").exists)
            wait_until(lambda: server.get_error("artist", "pwd") is None, description="smbd")
            yield server
        finally:
            # The first process of a PID namespace exits only after all others.
            for pid in Path(f"/proc/{process.pid}/task/{process.pid}/children").read_text().split():
                kill_process(int(pid))
            process.wait()


def test_permissions_from_an_smb_client_apply_to_smb_and_to_other_mounts(shared_directories):
    shared_directories[0].chmod(0o777)
    remote_directory = shared_directories[1] / "shot"
    owner_entry = "ACL:GATEWAY\\artist:ALLOWED/OI|CI/FULL"
    reader_entry = "ACL:GATEWAY\\supervisor:ALLOWED/OI|CI/READ"

    def can_read_on_other_mount():
        uid = USER_IDS["supervisor"]
        return subprocess.run(["cat", remote_directory / "frame"], user=uid, group=uid,
                              extra_groups=[], capture_output=True).returncode == 0

    with run_samba(shared_directories[0]) as server:
        contents = os.urandom(300_000)
        (server.directory / "source").write_bytes(contents)
        assert server.get_error("artist", "mkdir shot") is None
        server.run_smbcacls("shot", "--set", f"{owner_entry},{reader_entry}")
        assert reader_entry in server.run_smbcacls("shot")
        assert server.get_error("artist", "put source shot/new; rename shot/new shot/frame") is None

        assert server.get_error("supervisor", "get shot/frame copy") is None
        assert (server.directory / "copy").read_bytes() == contents
        assert server.get_error("supervisor", "put source shot/frame") == "ACCESS_DENIED"
        assert can_read_on_other_mount()
        assert "security.NTACL" in os.listxattr(remote_directory)

        server.run_smbcacls("shot/frame", "--set", owner_entry.replace("OI|CI", "0"))
        assert server.get_error("supervisor", "get shot/frame copy") == "ACCESS_DENIED"
        assert not can_read_on_other_mount()

        subprocess.run(["setfacl", "-m", "u:1002:r", remote_directory / "frame"], check=True)
        assert server.get_error("supervisor", "get shot/frame copy") is None


def test_listing_is_complete_after_an_outage(start_cluster):
    cluster = start_cluster(node_count=14)
    names = {f"frame{index:03}" for index in range(300)}
    for name in names:
        (cluster.mounts[0] / name).touch()
    node_indexes = range(cluster.node_count)
    with add_mount(cluster, *MOUNT_OPTIONS) as (root, _), run_samba(root) as server, \
            ThreadPoolExecutor() as executor:
        # The listing then takes about 30 s.
        for index in node_indexes:
            cluster.run_command("fault", f"node.{index}", "--network-delay-ms", 5)
        listing = executor.submit(
            server.run_client, "smbclient", "artist", "--timeout=100", "-c", "ls")
        time.sleep(3)
        assert not listing.done()
        cluster.pause_nodes(node_indexes)
        time.sleep(12)
        cluster.resume_nodes(node_indexes)
        for index in node_indexes:
            cluster.run_command("fault", f"node.{index}", "--clear")
        assert set(re.findall(r"frame\d+", listing.result().stdout)) == names


@pytest.mark.parametrize("pauses_mount", [False, True])
def test_abandoned_upload_is_not_applied_after_an_outage(start_cluster, pauses_mount):
    cluster = start_cluster(node_count=14)
    frame = cluster.mounts[0] / "frame"
    frame.write_text("farm")
    os.chown(frame, USER_IDS["artist"], USER_IDS["artist"])
    node_indexes = range(cluster.node_count)
    with add_mount(cluster, *MOUNT_OPTIONS) as (root, pid), run_samba(root) as server, \
            ThreadPoolExecutor() as executor, subprocess.Popen(
                server.make_command("smbclient", "artist"), cwd=server.directory, text=True,
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as client:
        (server.directory / "source").write_text("workstation")
        print("!touch is_connected", file=client.stdin, flush=True)
        wait_until((server.directory / "is_connected").exists)
        smbd_pid = wait_until(server.find_connection_pid)
        with contextlib.ExitStack() as stack:
            if pauses_mount:
                stack.enter_context(pause_mount(pid))
            else:
                cluster.pause_nodes(node_indexes)
                stack.callback(cluster.resume_nodes, node_indexes)
            local_write = executor.submit((root / "log").write_text, "local job")
            output = client.communicate("put source frame\n", timeout=120)[0]
        assert "NT_STATUS_IO_TIMEOUT" in output
        wait_until(lambda: not Path(f"/proc/{smbd_pid}/exe").exists(), description="smbd to exit")
        assert frame.read_text() == "farm"
        local_write.result()
        assert (cluster.mounts[0] / "log").read_text() == "local job"
        wait_until(lambda: server.get_error("artist", "put source frame") is None)
        assert frame.read_text() == "workstation"


def test_smb_client_opens_a_file_that_another_mount_replaces(shared_cluster, shared_directories):
    def replace_file():
        (shared_directories[1] / "next").write_text("frame")
        (shared_directories[1] / "next").rename(shared_directories[1] / "frame")

    shared_directories[0].chmod(0o755)
    replace_file()
    with add_mount(shared_cluster, *MOUNT_OPTIONS) as (root, _), \
            run_samba(root / shared_directories[0].name) as server, \
            ThreadPoolExecutor() as executor:
        download = executor.submit(
            server.run_client, "smbclient", "artist", "-c", "get frame copy;" * 300)
        while not download.done():
            replace_file()
            time.sleep(0.02)
        output = download.result().stdout
        assert re.findall(r"NT_STATUS_(\w+)", output) == []
        assert server.get_error("artist", "get frame copy") is None
        assert (server.directory / "copy").read_text() == "frame"


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="known issue gateway-overwrite-of-frame")
def test_smb_client_overwrites_a_frozen_file(shared_directories):
    shared_directories[0].chmod(0o777)
    os.setxattr(shared_directories[0], "quorumfs.write_once", b"1")
    with run_samba(shared_directories[0]) as server:
        (server.directory / "source").write_bytes(b"frame")
        assert server.get_error("artist", "put source frame") is None
        wait_until(lambda: os.getxattr(shared_directories[0] / "frame", "quorumfs.frozen") == b"1")
        assert server.get_error("artist", "get frame copy") is None
        status = server.get_error("artist", "put source frame")
        assert status in (None, "ACCESS_DENIED")
        assert server.get_error("artist", "del frame; put source frame") is None
        check_known_issue(status is None, f"the upload gives {status}")
