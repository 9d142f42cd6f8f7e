import contextlib
import errno
import faulthandler
import fcntl
import mmap
import os
import signal
import stat
import subprocess
import time
import tomllib
import uuid

import pytest

from library_support import quorumfs
from local_cluster import BINARY, wait_until
from mount_support import (
    FORK_CONTEXT, add_mount, expect_errno, open_descriptor, run_as_user, start_process,
)
from test_monitoring import find_free_address

USER_ID = 1234
# A mount reports an open or a close within this time.
CLAIM_REPORT_SECONDS = 3


def create_credential(cluster, *arguments, name=None, root_volume=""):
    """Return the path of a client configuration with the new key."""
    key_path = cluster.directory / f"{uuid.uuid4().hex}.key"
    cluster.run_command("credential", "create", name or key_path.stem, key_path, *arguments)
    assert stat.S_IMODE(key_path.stat().st_mode) == 0o600
    seeds = tomllib.loads(cluster.config_path.read_text())["seeds"]
    config_path = key_path.with_suffix(".toml")
    config_path.write_text(f"key_file = '{key_path}'\nseeds = {seeds}\n"
                           f"[client]\nroot_volume = '{root_volume}'\n")
    return config_path


@contextlib.contextmanager
def mount_with_credential(cluster, *arguments, **options):
    with add_mount(cluster, "--config", create_credential(cluster, *arguments, **options)) as mount:
        yield mount[0]


def create_volume(cluster, parent=""):
    """Return the path of a new volume. Its file `file` contains that path."""
    path = f"{parent}/{uuid.uuid4().hex}"
    cluster.run_command("volume", "create", path)
    directory = cluster.mounts[0] / path[1:]
    directory.chmod(0o777)
    (directory / "file").write_text(path)
    return path


def get_command_error(cluster, *arguments):
    result = cluster.run_command(*arguments, check=False)
    assert result.returncode == 1
    return result.stderr


def test_mount_shows_only_the_volumes_of_its_credential(shared_cluster):
    volume = create_volume(shared_cluster)
    included, excluded = (create_volume(shared_cluster, volume) for _ in range(2))
    shared_cluster.run_command("volume", "set", volume, "--bytes", "1GiB")
    for path in (volume, excluded):
        shared_cluster.run_command("snapshot", "create", path, "first")
    with mount_with_credential(shared_cluster, "--volume", volume, "--volume", included) as root:
        subprocess.run("ls -al . && mkdir -p a/b/c && cp file a/b/c && rm file", shell=True,
                       cwd=root, check=True)
        assert (shared_cluster.mounts[0] / volume[1:] / "a/b/c/file").read_text() == volume
        assert (root / ".snapshots/first/file").read_text() == volume
        assert (root / os.path.basename(included) / "file").read_text() == included
        assert os.statvfs(root).f_blocks * os.statvfs(root).f_frsize == 1 << 30
        for name in ("file", ".snapshots/first/file"):
            with expect_errno(errno.EACCES):
                (root / os.path.basename(excluded) / name).read_text()


def test_mount_of_a_volume_follows_the_changes_of_other_mounts(shared_cluster):
    volume = create_volume(shared_cluster, create_volume(shared_cluster))
    remote = shared_cluster.mounts[0] / volume[1:]
    (remote / "old/child").mkdir(parents=True)
    (remote / "new").mkdir()
    with (mount_with_credential(shared_cluster, "--volume", volume, "--root-squash") as root,
          open_descriptor(root / "old/child", os.O_RDONLY) as directory,
          open_descriptor(root / "file", os.O_RDONLY) as file):
        (remote / "old/child").rename(remote / "new/child")
        os.truncate(remote / "file", 5000)
        assert os.lseek(file, 0, os.SEEK_END) == 5000
        wait_until(lambda: os.stat("..", dir_fd=directory).st_ino == (remote / "new").stat().st_ino)


def test_commands_and_library_start_at_the_selected_volume(shared_cluster):
    volumes = [create_volume(shared_cluster) for _ in range(2)]
    arguments = ["--volume", volumes[0], "--volume", volumes[1] + "/"]
    config_path = create_credential(shared_cluster, *arguments, root_volume=volumes[1])
    assert quorumfs.FileSystem(config_path).open("/../file", "rb").read() == volumes[1].encode()
    usage = shared_cluster.get_report("volume", "usage", "/", "--config", config_path)
    assert usage["inode_count"] == 2
    assert "permission_denied" in get_command_error(shared_cluster, "fsck", "--config", config_path)

    config_path = create_credential(shared_cluster, *arguments, root_volume="/")
    assert "root_volume" in get_command_error(shared_cluster, "ls", "--config", config_path)


def test_read_only_mount_reads_and_takes_shared_locks(shared_cluster):
    volume = create_volume(shared_cluster)
    with mount_with_credential(shared_cluster, "--read-only") as root:
        path = root / volume[1:] / "file"
        with open(path) as file:
            fcntl.flock(file, fcntl.LOCK_SH)
            assert file.read() == volume
            with expect_errno(errno.EACCES):
                fcntl.flock(file, fcntl.LOCK_EX)
        for change in (path.unlink, lambda: path.chmod(0o600), lambda: open(path, "a"),
                       path.with_name("new").mkdir):
            with expect_errno(errno.EROFS):
                change()


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_root_squash_refuses_changes_by_root_only(shared_cluster):
    volume = create_volume(shared_cluster)
    with mount_with_credential(shared_cluster, "--root-squash", "--volume", volume) as root:
        path = root / "user_file"

        def create_file():
            path.write_text("data")
            subprocess.run(["cp", "-p", path, root / "copy"], check=True)
            with expect_errno(errno.EACCES):
                path.chmod(0o4755)

        run_as_user(USER_ID, create_file)
        for change in (path.unlink, lambda: os.chown(path, 0, 0), lambda: open(path, "a")):
            with expect_errno(errno.EACCES):
                change()
        assert path.read_text() == "data"


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("uid, arguments, expected_mode", [
    (USER_ID, ["--root-squash"], 0o755), (0, ["--root-squash"], 0o755), (USER_ID, [], 0o755),
    (0, [], 0o6755),
])
def test_library_clears_set_id_bits_unless_root_has_full_rights(
    shared_cluster, uid, arguments, expected_mode
):
    volume = create_volume(shared_cluster)
    config_path = create_credential(shared_cluster, "--volume", volume, *arguments)
    os.chown(config_path.with_suffix(".key"), uid, uid)
    changes = {"write": lambda files: files.open("write", "r+b").write(b"new"),
               "truncate": lambda files: files.open("truncate", "r+b").truncate(1)}
    # Root squash refuses every creation by root.
    if uid != 0:
        changes |= {"append": lambda files: files.open("append", "ab").write(b"new"),
                    "open": lambda files: files.open("open", "wb"),
                    "recreate": lambda files: files.recreate("recreate")}
    paths = {name: shared_cluster.mounts[0] / volume[1:] / name for name in changes}
    for path in paths.values():
        path.write_bytes(b"old")
        path.chmod(0o6755)
    run_as_user(uid, lambda: [change(quorumfs.FileSystem(config_path))
                              for change in changes.values()])
    for name, path in paths.items():
        assert path.read_bytes() != b"old"
        assert stat.S_IMODE(path.stat().st_mode) == expected_mode, name


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_takeover_replaces_the_key_of_a_mount_with_open_files(shared_cluster):
    volume = create_volume(shared_cluster)
    with (mount_with_credential(shared_cluster, "--volume", volume, name=volume) as root,
          open_descriptor(root / "file", os.O_WRONLY | os.O_APPEND) as descriptor):
        os.write(descriptor, b" old")
        shared_cluster.run_command(
            "mount", "--takeover", root, "--pid-file", root.with_suffix(".pid"),
            "--log-file", shared_cluster.directory / "log" / f"{root.name}.log",
            "--config", create_credential(shared_cluster, "--volume", volume))
        shared_cluster.run_command("credential", "revoke", volume)
        os.write(descriptor, b" new")
        assert (root / "file").read_text() == f"{volume} old new"


def replace_key(cluster, root, volume):
    cluster.run_command(
        "mount", "--takeover", root, "--pid-file", root.with_suffix(".pid"),
        "--log-file", cluster.directory / "log" / f"{root.name}.log",
        "--config", create_credential(cluster, "--volume", volume))


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_takeover_gives_a_revoked_mount_a_new_key(shared_cluster):
    volume = create_volume(shared_cluster)
    (shared_cluster.mounts[0] / volume[1:] / "closed").touch()
    with (mount_with_credential(shared_cluster, "--volume", volume, name=volume) as root,
          open_descriptor(root / "file", os.O_RDONLY) as descriptor):
        with open(root / "closed") as file:
            fcntl.flock(file, fcntl.LOCK_SH)
            time.sleep(CLAIM_REPORT_SECONDS)
            shared_cluster.run_command("credential", "revoke", volume)
        time.sleep(CLAIM_REPORT_SECONDS)
        replace_key(shared_cluster, root, volume)
        assert os.read(descriptor, 100) == volume.encode()


def try_lock(file, offset):
    try:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, offset)
    except BlockingIOError:
        return False
    return True


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_unlock_on_a_revoked_mount_takes_effect_after_a_takeover(shared_cluster):
    volume = create_volume(shared_cluster)
    with (mount_with_credential(shared_cluster, "--volume", volume, name=volume) as root,
          open_descriptor(root / "file", os.O_RDWR) as holder,
          open_descriptor(shared_cluster.mounts[0] / volume[1:] / "file", os.O_RDWR) as waiter):
        fcntl.lockf(holder, fcntl.LOCK_EX, 2)
        shared_cluster.run_command("credential", "revoke", volume)
        fcntl.lockf(holder, fcntl.LOCK_UN, 1)
        replace_key(shared_cluster, root, volume)

        wait_until(lambda: try_lock(waiter, offset=0))
        assert not try_lock(waiter, offset=1)
        assert os.write(holder, b"x") == 1


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("has_store", [False, True])
def test_revocation_fails_the_accesses_to_a_mapping(shared_cluster, has_store):
    def use_mapping():
        faulthandler.disable()
        with mmap.mmap(os.open(root / "file", os.O_RDWR), 0) as mapping:
            assert mapping[:] == volume.encode()
            if has_store:
                mapping[:1] = b"x"
            is_mapped.set()
            assert may_continue.wait(120)
            if not has_store:
                return mapping[0]
            with expect_errno(errno.EACCES):
                mapping.flush()

    volume = create_volume(shared_cluster)
    is_mapped, may_continue = FORK_CONTEXT.Event(), FORK_CONTEXT.Event()
    with mount_with_credential(shared_cluster, "--volume", volume, name=volume) as root:
        process = start_process(use_mapping)
        assert is_mapped.wait(60)
        shared_cluster.run_command("credential", "revoke", volume)
        # The expiry of the watch drops the page meanwhile.
        time.sleep(CLAIM_REPORT_SECONDS)
        if not has_store:
            may_continue.set()
            process.join(30)
        replace_key(shared_cluster, root, volume)
        may_continue.set()
        process.join(30)
        assert process.exitcode == (0 if has_store else -signal.SIGBUS)
        assert (root / "file").read_text() == volume


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_revocation_fails_a_page_fault_that_the_read_cache_could_answer(shared_cluster):
    def use_mapping():
        faulthandler.disable()
        descriptor = os.open(root / "file", os.O_RDONLY)
        with mmap.mmap(descriptor, 0, prot=mmap.PROT_READ) as mapping:
            is_mapped.set()
            assert is_published.wait(120)
            assert mapping[:] == os.pread(descriptor, len(data), 0) == data
            has_read.set()
            assert is_revoked.wait(120)
            return mapping[0]

    volume, data = create_volume(shared_cluster), os.urandom(100_000)
    directory = shared_cluster.mounts[0] / volume[1:] / "frames"
    directory.mkdir()
    (directory / "file").write_bytes(data)
    is_mapped, is_published, has_read, is_revoked = (FORK_CONTEXT.Event() for _ in range(4))
    with mount_with_credential(shared_cluster, "--volume", volume, name=volume) as mount_point:
        root = mount_point / "frames"
        process = start_process(use_mapping)
        assert is_mapped.wait(60)
        shared_cluster.run_command("publish", "--yes", f"{volume}/frames")
        time.sleep(1)
        is_published.set()
        assert has_read.wait(60)
        shared_cluster.run_command("credential", "revoke", volume)
        # The expiry of the watch drops the page meanwhile.
        time.sleep(CLAIM_REPORT_SECONDS)
        is_revoked.set()
        process.join(30)
        assert process.exitcode == -signal.SIGBUS


@pytest.mark.parametrize("right, command", [
    ("--volume=/", "status"), ("--volume=/", "inspect /file"), ("--volume=/", "backfill wait"),
    ("--volume=/", "dashboard"), ("--read-only", "backfill wait"),
])
def test_survey_without_the_right_is_refused(shared_cluster, right, command):
    result = shared_cluster.run_command(
        *command.split(), "--config", create_credential(shared_cluster, right), check=False,
        timeout=30)
    assert (result.returncode, result.stdout) == (1, "") and "permission_denied" in result.stderr


def test_read_only_credential_gets_true_reports(shared_cluster):
    volume = create_volume(shared_cluster)
    shared_cluster.run_command("backfill", "wait")
    arguments = ["--config", create_credential(shared_cluster, "--read-only")]
    assert shared_cluster.get_report("inspect", f"{volume}/file", *arguments)["shard_count"] >= 12
    assert shared_cluster.get_report("status", *arguments)["is_writable"]


def test_revocation_ends_a_running_command(shared_cluster):
    name = uuid.uuid4().hex
    with subprocess.Popen(
        [BINARY, "dashboard", "--listen", find_free_address(),
         "--config", create_credential(shared_cluster, name=name)],
        stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True,
    ) as dashboard:
        try:
            assert dashboard.stdout.readline().startswith("Serving")
            shared_cluster.run_command("credential", "revoke", name)
            assert "is revoked" in dashboard.communicate(timeout=60)[1]
        finally:
            dashboard.kill()


def test_failed_creation_leaves_no_key_and_no_credential(shared_cluster, tmp_path):
    name = uuid.uuid4().hex
    create_credential(shared_cluster, "--read-only", "--volume", "/", name=name)
    credentials = shared_cluster.get_report("credential", "list")["credentials"]
    assert credentials[-1] | {"id": None} == {
        "name": name, "id": None, "volumes": [{"path": "/", "volume_id": 0}],
        "is_read_only": True, "squashes_root": False}
    shared_cluster.run_command("mkdir", f"/{name}")
    key_path = tmp_path / "key"
    for arguments, expected_message in [
        ([name, key_path], "already_exists"),
        (["default", key_path], "invalid_argument"),
        (["new", shared_cluster.directory / "client.key"], "already_exists"),
        (["new", tmp_path / "absent/key"], "not_found"),
        (["new", key_path, "--volume", f"/{name}"], "not the root of a volume"),
        (["new", key_path, *["--volume", "/"] * 17], "the limit is 16"),
    ]:
        error = get_command_error(shared_cluster, "credential", "create", *arguments)
        assert expected_message in error
    assert not key_path.exists()
    assert shared_cluster.get_report("credential", "list")["credentials"] == credentials


def test_revocation_stops_only_the_clients_of_that_credential(start_cluster):
    cluster = start_cluster(node_count=14)
    with (mount_with_credential(cluster, name="farm") as farm_root,
          add_mount(cluster, "-o", "hard", "--config",
                    create_credential(cluster, name="laptop")) as (laptop_root, _)):
        (farm_root / "log").touch()
        for name, root in [("laptop", laptop_root), ("default", cluster.mounts[0])]:
            with open_descriptor(root / "log", os.O_WRONLY | os.O_APPEND) as descriptor:
                os.write(descriptor, b"before ")
                cluster.run_command("credential", "revoke", name)
                # The mount may not have learnt the cause yet.
                with expect_errno(errno.EACCES, errno.EIO):
                    os.write(descriptor, b"after ")
                with expect_errno(errno.EACCES):
                    (root / "log").read_text()
        assert "is revoked" in get_command_error(cluster, "ls")
        assert "not_found" in get_command_error(cluster, "credential", "revoke", "laptop")
        with open(farm_root / "log", "a") as file:
            file.write("farm")
        assert (farm_root / "log").read_text() == "before before farm"
    credentials = cluster.get_report("credential", "list")["credentials"]
    assert [credential["name"] for credential in credentials] == ["farm"]


def test_node_key_writes_after_the_withdrawal_of_default(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    cluster.run_command("credential", "revoke", "default")
    config_text = cluster.config_path.read_text()
    cluster.config_path.write_text(config_text.replace("client.key", "node.key"))
    cluster.run_command("put", "-", "/file", input="contents")
    assert cluster.run_command("get", "/file", "-").stdout == "contents"


def test_restore_path_reads_only_the_volumes_of_its_credential(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14)
    volume, other = create_volume(cluster), create_volume(cluster)
    nested = os.path.basename(create_volume(cluster, volume))
    (cluster.mounts[0] / "file").write_text("root volume")
    cluster.run_command("admin", "backup", tmp_path / "backup")
    command = ["admin", "restore-path", "--config", create_credential(cluster, "--volume", volume),
               tmp_path / "backup"]
    cluster.run_command(*command, "/file", "/copy")
    assert (cluster.mounts[0] / volume[1:] / "copy").read_text() == volume
    for path, expected_error in [(f"{other}/file", "not_found"), ("/", "permission_denied"),
                                 (f"/{nested}/file", "permission_denied")]:
        assert expected_error in get_command_error(cluster, *command, path, "/refused")
    assert not list((cluster.mounts[0] / volume[1:]).glob(f"*/{nested}/file"))
