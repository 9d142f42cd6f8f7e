"""Snapshots through the command line, a mount and the Python module."""

import contextlib
import errno
import fcntl
import mmap
import os
import re
import shutil
import subprocess
import uuid

import pytest

from administration import check_snapshots_and_mirrors
from browser import open_page
from library_support import quorumfs
from local_cluster import wait_until
from mount_support import expect_errno, open_descriptor, run_as_user
from test_monitoring import fetch_text, list_metrics_addresses, run_dashboard

FRAME = os.urandom(5 << 20)


@pytest.fixture
def volume(shared_cluster):
    """The path of a new volume, relative to the root."""
    path = uuid.uuid4().hex
    client = quorumfs.FileSystem(shared_cluster.config_path)
    client.create_volume(path)
    yield path
    for snapshot in client.list_snapshots(path):
        client.delete_snapshot(path, snapshot.name)
    client.delete_volume(path, recursive=True)


def write_shot(shot):
    (shot / "frames").mkdir(parents=True)
    (shot / "frames/1").write_bytes(FRAME)
    with open(shot / "notes", "wb") as file:
        file.seek(1 << 20)
        file.write(b"old")
    os.setxattr(shot / "notes", "user.state", b"approved")
    (shot / "notes").chmod(0o640)
    (shot / "frames/link").hardlink_to(shot / "notes")
    (shot / "latest").symlink_to("frames/1")


def describe_tree(path):
    status = path.lstat()
    if path.is_symlink():
        return os.readlink(path)
    if path.is_dir():
        return status.st_mode, {child.name: describe_tree(child) for child in path.iterdir()}
    attributes = {name: os.getxattr(path, name) for name in os.listxattr(path)}
    return status.st_mode, status.st_mtime_ns, status.st_nlink, attributes, hash(path.read_bytes())


def get_error(cluster, *arguments):
    result = cluster.run_command(*arguments, check=False)
    assert result.returncode != 0
    return result.stderr


def get_preserved_bytes(cluster, volume):
    return cluster.get_report("volume", "usage", volume)["preserved_bytes"]


def test_deleted_tree_is_browsed_and_restored(shared_cluster, volume):
    root, other_root = (mount / volume for mount in shared_cluster.mounts)
    write_shot(root / "shot")
    expected_tree = describe_tree(root / "shot")
    assert not (other_root / ".snapshots").exists()
    shared_cluster.run_command("snapshot", "create", volume, "monday")
    (root / "shot/frames/1").write_bytes(b"new")
    (root / "later").mkdir()
    assert sorted(os.listdir(root)) == ["later", "shot"]
    assert os.listdir(root / "shot/.snapshots") == ["monday"]
    assert os.listdir(root / "later/.snapshots") == []
    assert get_preserved_bytes(shared_cluster, volume) == len(FRAME)
    wait_until(lambda: any(
        f'volume_preserved_bytes{{path="/{volume}"' in line and not line.endswith(" 0")
        for address in list_metrics_addresses(shared_cluster)
        for line in fetch_text(f"http://{address}/metrics").splitlines()))
    assert shared_cluster.get_report("status")["snapshots"]["preserved_bytes"] >= len(FRAME)
    subprocess.run(["cp", ".snapshots/monday/1", "1"], cwd=root / "shot/frames", check=True)
    assert (other_root / "shot/frames/1").read_bytes() == FRAME

    shutil.rmtree(root / "shot")
    assert describe_tree(other_root / ".snapshots/monday/shot") == expected_tree
    assert not (other_root / "shot").exists()
    restore = ["snapshot", "restore", volume, "monday", "shot", f"{volume}/copy"]
    shared_cluster.run_command(*restore)
    assert describe_tree(root / "copy") == expected_tree
    assert "already_exists" in get_error(shared_cluster, *restore)

    with open(root / ".snapshots/monday/shot/frames/1", "rb") as file:
        shared_cluster.run_command("snapshot", "delete", volume, "monday")
        wait_until(lambda: get_preserved_bytes(shared_cluster, volume) == 0)
        with expect_errno(errno.ESTALE):
            file.read()
    wait_until(lambda: not (root / ".snapshots").exists())


def test_only_an_unfinished_restore_is_resumed(shared_cluster, volume):
    root = shared_cluster.mounts[0] / volume
    client = quorumfs.FileSystem(shared_cluster.config_path)
    write_shot(root / "shot")
    expected_tree = describe_tree(root / "shot")
    client.create_snapshot(volume, "monday")
    (root / "shot/frames/1").write_bytes(b"new")
    restore = ["snapshot", "restore", "--resume", volume, "monday", "shot"]
    assert "no unfinished restore" in get_error(shared_cluster, *restore, f"{volume}/shot")
    assert (root / "shot/frames/1").read_bytes() == b"new"

    shared_cluster.run_command(*restore, f"{volume}/copy")
    kept_inode = (root / "copy/notes").stat().st_ino
    # A killed restore leaves its hold and partial files.
    source_id, copy_id, parent_id = (
        client.stat(f"{volume}/{name}").inode for name in ["shot", "copy", "."])
    client.hold_snapshot(volume, "monday", f"{source_id}-to-{copy_id}-restore-{parent_id}-copy")
    os.truncate(root / "copy/frames/1", 5)
    (root / "copy/latest").unlink()
    (root / "copy/latest").mkdir()
    assert "is_directory" in get_error(shared_cluster, *restore, f"{volume}/copy")
    (root / "copy/latest").rmdir()
    shared_cluster.run_command(*restore, f"{volume}/copy")
    assert describe_tree(root / "copy") == expected_tree
    assert (root / "copy/notes").stat().st_ino == kept_inode
    assert client.list_snapshots(volume)[0].holders == []


def test_rewound_listing_shows_the_present_snapshots(shared_cluster, volume):
    client = quorumfs.FileSystem(shared_cluster.config_path)
    client.create_snapshot(volume, "monday")
    with open_descriptor(shared_cluster.mounts[0] / volume / ".snapshots", os.O_RDONLY) as listing:
        assert os.listdir(listing) == ["monday"]
        client.create_snapshot(volume, "tuesday")
        client.delete_snapshot(volume, "monday")
        assert os.listdir(listing) == ["tuesday"]


def test_commands_and_libraries_read_and_restore_snapshots(shared_cluster, volume, tmp_path):
    root = shared_cluster.mounts[0] / volume
    client = quorumfs.FileSystem(shared_cluster.config_path)
    write_shot(root / "shot")
    expected_tree = describe_tree(root / "shot")
    assert not client.exists(f"{volume}/.snapshots")
    client.create_snapshot(volume, "monday")
    (root / "shot/frames/1").write_bytes(b"new")
    (root / "old").symlink_to("shot/.snapshots/monday")
    assert client.listdir(f"{volume}/shot/.snapshots") == ["monday"]
    assert client.listdir(f"{volume}/old") == ["frames", "latest", "notes"]
    assert client.stat(f"{volume}/old/latest").size == len(FRAME)
    with client.open(f"{volume}/old/latest", "r+b") as file:
        assert file.read() == FRAME and file.stat().size == len(FRAME)
        for change_file, argument in [(file.write, b"x"), (file.append, b"x"), (file.truncate, 0)]:
            with pytest.raises(PermissionError):
                change_file(argument)
    with pytest.raises(PermissionError):
        client.open(f"{volume}/old/frames/1", "wb")
    assert "read-only" in get_error(shared_cluster, "rm", f"{volume}/old/frames/1")
    assert (root / "shot/frames/1").read_bytes() == b"new"

    entries = shared_cluster.get_report("ls", f"{volume}/.snapshots/monday/shot/frames")
    assert (entries[0]["name"], entries[0]["size"]) == ("1", len(FRAME))
    assert shared_cluster.get_report("stat", f"{volume}/old/latest")["target"] == "frames/1"
    assert "name one" in get_error(shared_cluster, "get", "-r", f"{volume}/.snapshots", tmp_path)
    shared_cluster.run_command("get", "-r", f"{volume}/.snapshots/monday/shot", tmp_path)
    client.restore_snapshot(volume, "monday", "shot", f"{volume}/copy")
    assert describe_tree(tmp_path / "shot") == describe_tree(root / "copy") == expected_tree
    with pytest.raises(FileExistsError):
        client.restore_snapshot(volume, "monday", "shot", f"{volume}/copy")
    shared_cluster.run_command("get", f"{volume}/old/frames/1", root / "shot/frames/1")
    assert (root / "shot/frames/1").read_bytes() == FRAME

    with run_dashboard(shared_cluster) as (url, _), open_page(url, tmp_path) as page:
        row_pattern = rf"<td>/{volume}</td>(<td>[^<]*</td>){{5}}<td>1</td><td>5[^<]*</td><td>\d"
        wait_until(lambda: re.search(row_pattern, page.get_document()))


def test_no_call_in_a_snapshot_changes_a_live_file(shared_cluster, volume):
    live = shared_cluster.mounts[0] / volume
    write_shot(live)
    expected_tree = describe_tree(live)
    shared_cluster.run_command("snapshot", "create", volume, "monday")
    old = live / ".snapshots/monday"
    for function, *arguments in [
        (os.unlink, old / "notes"), (os.rmdir, old / "frames"), (os.rmdir, old),
        (os.mkdir, old / "new"), (os.mkdir, old.parent / "new"), (os.mkfifo, old / "new"),
        (os.symlink, "target", old / "new"), (os.chmod, old / "notes", 0),
        (os.truncate, old / "notes", 0), (os.utime, old / "notes"),
        (os.open, old / "notes", os.O_WRONLY), (os.open, old / "notes", os.O_TRUNC),
        (os.open, old / "new", os.O_CREAT), (os.open, old, os.O_TMPFILE | os.O_RDWR),
        (os.setxattr, old / "notes", "user.state", b""),
        (os.removexattr, old / "notes", "user.state"),
        (os.rename, old / "notes", live / "new"), (os.rename, live / "notes", old / "new"),
        (os.link, old / "notes", live / "new"), (os.link, live / "notes", old / "new"),
    ]:
        with expect_errno(errno.EROFS):
            function(*arguments)
    with expect_errno(errno.ENOENT):
        os.rmdir(old.parent)
    with expect_errno(errno.ENOENT):
        os.rename(old.parent, live / "new")
    with open(old / "frames/1", "rb") as old_file, open(live / "frames/1", "rb") as live_file:
        fcntl.flock(old_file, fcntl.LOCK_EX)
        fcntl.flock(live_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        with mmap.mmap(old_file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            (live / "copy").write_bytes(mapping)
    assert (live / "copy").read_bytes() == FRAME
    (live / "copy").unlink()
    assert os.statvfs(old).f_blocks > 0
    assert describe_tree(live) == describe_tree(old) == expected_tree


def test_snapshot_grants_no_further_access(shared_cluster, volume):
    root = shared_cluster.mounts[0] / volume
    write_shot(root)
    if os.geteuid() == 0:
        os.setxattr(root / "notes", "trusted.secret", b"")
    shared_cluster.run_command("snapshot", "create", volume, "monday")

    def check_access():
        assert os.listxattr(".snapshots/monday/notes") == ["user.state"]
        with expect_errno(errno.EACCES):
            os.open(".snapshots/monday/notes", os.O_RDONLY)

    if os.geteuid() == 0:
        with contextlib.chdir(root):
            run_as_user(1000, check_access)
    config_path = shared_cluster.config_path.with_name(f"{volume}.toml")
    config_path.write_text(re.sub(".*admin_key_file.*", "", shared_cluster.config_path.read_text()))
    with pytest.raises(PermissionError, match="unauthenticated"):
        quorumfs.FileSystem(config_path).delete_snapshot(volume, "monday")


def test_snapshot_keeps_rerendered_and_unpublished_files(shared_cluster, volume):
    root = shared_cluster.mounts[0] / volume
    client = quorumfs.FileSystem(shared_cluster.config_path)
    write_shot(root / "asset")
    shared_cluster.run_command("publish", f"{volume}/asset", "--yes")
    expected_tree = describe_tree(root / "asset")
    shared_cluster.run_command("write-once", "on", volume)
    (root / "frame").write_bytes(b"first")
    wait_until(lambda: client.is_frozen(f"{volume}/frame"))
    client.create_snapshot(volume, "monday")
    assert os.listdir(root / "asset/frames/.snapshots") == ["monday"]
    (root / "frame").write_bytes(b"second")
    shared_cluster.run_command("unpublish", f"{volume}/asset")
    assert client.read_snapshot_file(volume, "monday", "frame", 1, 100) == b"irst"
    assert client.list_snapshot_directory(volume, "monday") == ["asset", "frame"]
    assert describe_tree(root / ".snapshots/monday/asset") == expected_tree


def test_refused_changes_name_their_cause(shared_cluster, volume):
    root = shared_cluster.mounts[0] / volume
    client = quorumfs.FileSystem(shared_cluster.config_path)
    client.create_volume(f"{volume}/nested")
    (root / "nested/file").touch()
    (root / "tree/.snapshots").mkdir(parents=True)
    client.create_snapshot(volume, "monday")
    assert os.listdir(root / ".snapshots/monday/nested") == []
    assert os.listdir(root / "tree/.snapshots") == []
    client.delete_volume(f"{volume}/nested", recursive=True)
    shared_cluster.run_command("snapshot", "hold", volume, "monday", "legal")
    for expected_text, *arguments in [
        ("already_exists", "snapshot", "create", volume, "monday"),
        ("invalid name", "snapshot", "create", volume, "a/b"),
        ("256 bytes", "snapshot", "create", volume, "x" * 256),
        ("not the root of a volume", "snapshot", "create", f"{volume}/tree", "monday"),
        ("held by legal", "snapshot", "delete", volume, "monday"),
        ("not_found", "snapshot", "delete", volume, "absent"),
        ("not_found", "snapshot", "restore", volume, "monday", "absent", f"{volume}/copy"),
        ("limit is 254", "snapshot", "schedule", volume, "--hourly", 200, "--daily", 200),
        ("has 1 snapshots", "volume", "delete", "-r", volume),
        ("has 1 snapshots", "volume", "create", "--existing", f"{volume}/tree"),
    ]:
        assert expected_text in get_error(shared_cluster, *arguments)
    assert os.listdir(root) == ["tree"]
    assert [(snapshot.name, snapshot.holders) for snapshot in client.list_snapshots(volume)] == [
        ("monday", ["legal"])]
    shared_cluster.run_command("snapshot", "release", volume, "monday", "legal")


def test_schedule_takes_snapshots_until_it_is_stopped(shared_cluster, volume):
    client = quorumfs.FileSystem(shared_cluster.config_path)
    shared_cluster.run_command("snapshot", "schedule", volume, "--hourly", 2, "--daily", 2)
    wait_until(lambda: {snapshot.name.split("-")[0] for snapshot in client.list_snapshots(volume)}
               == {"hourly", "daily"})
    client.set_snapshot_schedule(volume, hourly_count=0, daily_count=0)
    output = shared_cluster.run_command("snapshot", "list", volume).stdout
    assert "hourly-20" in output and "keep 0 hourly and 0 daily" in output


def test_snapshot_survives_compaction_a_restore_and_four_losses(start_cluster, tmp_path):
    cluster = start_cluster()
    root = cluster.mounts[0]
    with open(root / "kept", "wb") as kept_file, open(root / "dropped", "wb") as dropped_file:
        for offset in range(0, 1 << 20, 1 << 16):
            kept_file.write(FRAME[offset:offset + (1 << 16)])
            dropped_file.write(FRAME[:1 << 19])
    os.truncate(root / "dropped", 0)
    cluster.run_command("snapshot", "create", "/", "monday")
    os.truncate(root / "kept", 0)
    cluster.run_command("backfill", "wait")
    wait_until(lambda: cluster.get_report("status")["capacity"]["used_bytes"] > 9 << 20)
    cluster.run_command("gc", "run")
    wait_until(lambda: cluster.get_report("status")["capacity"]["used_bytes"] < 4 << 20)
    cluster.run_command("fsck")

    cluster.run_command("admin", "backup", tmp_path / "backup")
    cluster.run_command("snapshot", "create", "/", "tuesday")
    discarded_id = cluster.get_report("snapshot", "list", "/")["snapshots"][1]["snapshot_id"]
    cluster.run_command("snapshot", "delete", "/", "monday")
    wait_until(lambda: get_preserved_bytes(cluster, "/") == 0)
    cluster.run_command("gc", "run")
    cluster.run_command("admin", "restore", tmp_path / "backup", "--yes")
    cluster.run_command("snapshot", "create", "/", "wednesday")
    monday, wednesday = cluster.get_report("snapshot", "list", "/")["snapshots"]
    assert (monday["name"], monday["is_damaged"]) == ("monday", False)
    assert wednesday["snapshot_id"] > discarded_id
    cluster.run_command("fsck")
    cluster.run_command("backfill", "wait")
    cluster.kill_nodes(range(4))
    assert (root / ".snapshots/monday/kept").read_bytes() == FRAME[:1 << 20]
    cluster.start()
    check_snapshots_and_mirrors(cluster)
