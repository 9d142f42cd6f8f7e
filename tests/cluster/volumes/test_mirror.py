"""`snapshot diff` and `mirror`, to a directory and to another cluster."""

import contextlib
import fcntl
import os
import random
import shutil
import stat
import subprocess
import time
import uuid

import pytest

from disk_support import mount_ext4_image
from library_support import quorumfs
from local_cluster import BINARY, wait_until
from mount_support import write_at_offset

MIRROR_DIRECTORY = ".quorumfs-mirror"
# Root then needs the permission bits, like any other owner.
WITHOUT_OVERRIDE = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


def delete_volume(client, path):
    for snapshot in client.list_snapshots(path):
        for holder in snapshot.holders:
            client.release_snapshot(path, snapshot.name, holder)
        client.delete_snapshot(path, snapshot.name)
    client.delete_volume(path, recursive=True)


@pytest.fixture
def volume(shared_cluster):
    """The path of a new volume, relative to the root."""
    path = uuid.uuid4().hex
    client = quorumfs.FileSystem(shared_cluster.config_path)
    client.create_volume(path)
    yield path
    delete_volume(client, path)


def list_paths(directory):
    paths = []
    for path in sorted(directory.iterdir()):
        if path.name != MIRROR_DIRECTORY:
            paths += [path, *(list_paths(path) if stat.S_ISDIR(path.lstat().st_mode) else [])]
    return paths


def describe_paths(root, adds_owner_access=False):
    """Hard links have the same first element."""
    descriptions, first_paths = {}, {}
    for path in [root, *list_paths(root)]:
        status, relative_path = path.lstat(), str(path.relative_to(root))
        attributes = {name: os.getxattr(path, name, follow_symlinks=False)
                      for name in os.listxattr(path, follow_symlinks=False)}
        mode = status.st_mode
        if adds_owner_access and path == root:
            mode |= 0o500
            if acl := attributes.get("system.posix_acl_access"):
                attributes["system.posix_acl_access"] = acl[:6] + bytes([acl[6] | 5]) + acl[7:]
        descriptions[relative_path] = (
            first_paths.setdefault(status.st_ino, relative_path), oct(mode),
            status.st_uid, status.st_gid, status.st_mtime_ns, attributes,
            path.is_symlink() and os.readlink(path),
            stat.S_ISREG(status.st_mode) and hash(path.read_bytes()))
    return descriptions


def apply_random_changes(root, generator, change_count):
    for _ in range(change_count):
        modes = {path: path.lstat().st_mode for path in list_paths(root)}
        directory = generator.choice([root] + [path for path in modes if stat.S_ISDIR(modes[path])])
        new_path = directory / generator.choice(["a", "b", "c d", "\n\udcff"])
        old_path = generator.choice(list(modes) or [new_path])
        file = generator.choice([path for path in modes if stat.S_ISREG(modes[path])] or [root])
        data, offset = generator.randbytes(generator.randrange(9000)), generator.randrange(20000)
        function, *arguments = generator.choice([
            (os.mkdir, new_path), (os.mkdir, new_path), (create_file, new_path, data),
            (create_file, new_path, data), (os.symlink, "..", new_path), (os.mkfifo, new_path),
            (os.link, file, new_path), (os.rename, old_path, new_path),
            (os.rename, old_path, new_path), (os.unlink, old_path), (os.rmdir, old_path),
            (write_at_offset, file, offset, data), (os.truncate, file, offset),
            (os.chmod, file, generator.choice([0o444, 0o2750])),
            (os.chmod, directory, generator.choice([0o555, 0o1770])),
            (os.setxattr, generator.choice([file, directory]), "user.state", data[:9]),
            (subprocess.run, ["setfacl", generator.choice(["-mu:1001:rw", "-b"]), file]),
            (subprocess.run, ["setfacl", generator.choice(["-md:g:2001:r", "-k"]), directory]),
            (os.removexattr, file, "user.state"),
            (subprocess.run, ["fallocate", "--punch-hole", f"-o{offset // 4}", "-l5000", file]),
        ])
        with contextlib.suppress(OSError):
            function(*arguments)


def create_file(path, data):
    with open(path, "xb") as file:
        file.write(data)


def start_mirror(cluster, volume, *target_arguments):
    return subprocess.Popen([*(WITHOUT_OVERRIDE if os.geteuid() == 0 else []), BINARY, "mirror",
                             volume, "--name", "offsite", "--config", cluster.config_path,
                             "--jobs", "2", *target_arguments])


def kill_in_phase(process, target, phase, delay):
    """The run can also end first."""
    while process.poll() is None:
        with contextlib.suppress(OSError):
            if phase in (target / MIRROR_DIRECTORY / "state").read_text():
                break
        time.sleep(0.001)
    time.sleep(delay)
    process.kill()
    process.wait()


def check_mirror_run(cluster, volume, target, *target_arguments):
    assert start_mirror(cluster, volume, *target_arguments).wait(300) == 0
    (snapshot,) = cluster.get_report("snapshot", "list", volume)["snapshots"]
    assert snapshot["holders"] == ["mirror-offsite"]
    assert describe_paths(target) == describe_paths(
        cluster.mounts[0] / volume, adds_owner_access="--to-directory" in target_arguments)
    return snapshot["name"]


def test_diff_lists_exactly_the_changes(shared_cluster, volume):
    root = shared_cluster.mounts[0] / volume
    client = quorumfs.FileSystem(shared_cluster.config_path)
    for path in ["shot/frames/1", "shot/notes", "old/file", "kept/file", "kept/renamed"]:
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).write_bytes(b"first")
    (root / "kept/link").hardlink_to(root / "shot/notes")
    client.create_snapshot(volume, "monday")
    write_at_offset(root / "shot/notes", 0, b"F")
    (root / "shot").rename(root / "final")
    (root / "kept/renamed").rename(root / "kept/a\tb")
    shutil.rmtree(root / "old")
    (root / "new").mkdir()
    (root / "new/file").touch()
    client.create_snapshot(volume, "tuesday")
    (root / "kept/file").unlink()
    command = ["snapshot", "diff", volume, "monday", "tuesday"]
    lines = shared_cluster.run_command(*command).stdout.splitlines()
    assert [line.split("\t") for line in lines] == [
        ["changed", "./"], ["moved", "shot/", "final/"], ["changed", "final/notes"],
        ["changed", "kept/"], ["moved", "kept/renamed", "kept/a\\tb"], ["changed", "kept/link"],
        ["created", "new/"], ["created", "new/file"], ["deleted", "old/"], ["deleted", "old/file"]]
    changes = shared_cluster.get_report(*command)["changes"]
    assert changes[1] == {
        "change": "moved", "type": "directory", "path": "final", "old_path": "shot"}
    assert [(change.kind, change.path, change.old_path)
            for change in client.diff_snapshots(volume, "monday", "tuesday")] == [
        (change["change"], change["path"], change.get("old_path", "")) for change in changes]
    with pytest.raises(OSError, match="does not precede"):
        client.diff_snapshots(volume, "tuesday", "monday")
    with pytest.raises(FileNotFoundError):
        client.diff_snapshots(volume, "monday", "absent")


@pytest.mark.parametrize("seed", range(int(os.environ.get("QUORUMFS_SEED_COUNT", 1))))
def test_killed_runs_to_a_directory_are_finished(shared_cluster, volume, tmp_path, seed):
    generator = random.Random(seed)
    arguments = ["--to-directory", tmp_path]
    for phase in ["COPYING", "TAKING", "STAGING", "REMOVING", "COPYING", "DELETING"]:
        apply_random_changes(shared_cluster.mounts[0] / volume, generator, 30)
        process = start_mirror(shared_cluster, volume, *arguments)
        kill_in_phase(process, tmp_path, phase, generator.random() * 0.02)
        apply_random_changes(shared_cluster.mounts[0] / volume, generator, 15)
        check_mirror_run(shared_cluster, volume, tmp_path, *arguments)
    assert sorted(os.listdir(tmp_path / MIRROR_DIRECTORY)) == ["lock", "state"]


def test_killed_runs_to_another_cluster_are_finished(shared_cluster, volume, start_cluster):
    generator = random.Random(1)
    other_cluster = start_cluster(node_count=14)
    other_cluster.run_command("volume", "create", "copy")
    target = other_cluster.mounts[0] / "copy"
    arguments = ["--to-config", other_cluster.config_path, "--to-volume", "copy"]
    apply_random_changes(shared_cluster.mounts[0] / volume, generator, 60)
    check_mirror_run(shared_cluster, volume, target, *arguments)
    apply_random_changes(shared_cluster.mounts[0] / volume, generator, 60)
    kill_in_phase(start_mirror(shared_cluster, volume, *arguments), target, "COPYING", 0.05)
    name = check_mirror_run(shared_cluster, volume, target, *arguments)
    assert os.listdir(target / ".snapshots") == [name]
    assert describe_paths(target / ".snapshots" / name) == describe_paths(target)


def test_run_copies_only_the_changed_bytes_and_what_the_target_lost(
        shared_cluster, volume, tmp_path):
    root = shared_cluster.mounts[0] / volume
    target, outside = tmp_path / "target", tmp_path / "outside"
    for directory in [target, outside, root / "shot", root / "lost", root / MIRROR_DIRECTORY]:
        directory.mkdir()
    (root / "shot/cache").write_bytes(os.urandom(9 << 20))
    (root / "lost/file").write_bytes(b"12345")
    (root / MIRROR_DIRECTORY / "state").write_text("x")
    shared_cluster.run_command("volume", "create", f"{volume}/shot/nested")
    command = ["mirror", volume, "--name", "offsite", "--to-directory", target]
    assert shared_cluster.get_report(*command)["copied_bytes"] == (9 << 20) + 6
    write_at_offset(root / "shot/cache", 5 << 20, bytes(1000))
    (root / "shot/nested").rename(root / "nested")
    (root / "shot").rename(root / "final")
    (root / MIRROR_DIRECTORY / "state").write_text("y")
    (root / "lost/new").touch()
    shutil.rmtree(target / "lost")
    (target / "lost").symlink_to(outside)
    assert shared_cluster.get_report(*command)["copied_bytes"] == 1006
    expected_paths, actual_paths = describe_paths(root), describe_paths(target)
    shared_cluster.run_command("volume", "delete", f"{volume}/nested")
    del expected_paths["nested"], actual_paths["nested"]
    assert actual_paths == expected_paths
    assert os.listdir(outside) == []
    assert (target / MIRROR_DIRECTORY / "source/state").read_text() == "y"
    assert shared_cluster.get_report(*command)["copied_bytes"] == 0


@pytest.fixture
def target_volume(shared_cluster, volume):
    """The path of an empty volume on a mount, and the arguments that select it."""
    name = f"{volume}.copy"
    client = quorumfs.FileSystem(shared_cluster.config_path)
    client.create_volume(name)
    yield (shared_cluster.mounts[0] / name, "--to-config", shared_cluster.config_path,
           "--to-volume", name)
    delete_volume(client, name)


def test_frozen_file_of_a_target_is_replaced(shared_cluster, volume, target_volume):
    root = shared_cluster.mounts[0] / volume
    client = quorumfs.FileSystem(shared_cluster.config_path)
    (root / "frame").write_bytes(b"first")
    (root / "link").hardlink_to(root / "frame")
    check_mirror_run(shared_cluster, volume, *target_volume)
    shared_cluster.run_command("write-once", "-r", "on", target_volume[-1])
    wait_until(lambda: client.is_frozen(f"{target_volume[-1]}/frame"))
    write_at_offset(root / "frame", 1, b"I")
    check_mirror_run(shared_cluster, volume, *target_volume)


@pytest.mark.parametrize("is_volume", [False, True])
def test_targets_have_the_acls_of_the_source_and_inherit_none(
        shared_cluster, volume, target_volume, tmp_path, is_volume):
    target, *arguments = target_volume if is_volume else (tmp_path, "--to-directory", tmp_path)
    for script, path_with_acl in [
        ("mkdir shot; touch shot/a shot/b; setfacl -m d:g:2001:rw shot; "
         "setfacl -m u:1001:r shot/a", "shot/a"),
        ("mkdir shot/c; touch shot/d; setfacl -b shot/a shot/c shot/d; "
         "setfacl -m u:1001:r shot/b", "shot/b"),
    ]:
        subprocess.run(["sh", "-ec", script], cwd=shared_cluster.mounts[0] / volume, check=True)
        check_mirror_run(shared_cluster, volume, target, *arguments)
        assert os.listxattr(target / path_with_acl) == ["system.posix_acl_access"]


def test_refused_runs_name_their_cause_and_change_nothing(shared_cluster, volume, tmp_path):
    def get_error(*arguments, name="offsite"):
        result = shared_cluster.run_command(
            "mirror", volume, "--name", name, *arguments, check=False)
        assert result.returncode != 0
        return result.stderr

    client = quorumfs.FileSystem(shared_cluster.config_path)
    target = tmp_path / "target"
    to_cluster = ["--to-config", shared_cluster.config_path]
    assert "not_found" in get_error("--to-directory", target)
    target.mkdir()
    assert "not_empty" in get_error("--to-directory", tmp_path)
    assert "invalid name" in get_error("--to-directory", target, name="a/b")
    assert "limit is 200" in get_error("--to-directory", target, name="x" * 201)
    assert "--to-directory" in get_error()
    assert "--to-volume" in get_error(*to_cluster)
    assert "--to-volume" in get_error(*to_cluster, "--to-volume", "absent")
    assert "in the mirrored volume" in get_error(*to_cluster, "--to-volume", volume)
    assert "in the mirrored volume" in get_error(
        "--to-directory", shared_cluster.mounts[0] / volume)
    assert list(tmp_path.rglob("*")) == [target] and client.list_snapshots(volume) == []

    name = check_mirror_run(shared_cluster, volume, target, "--to-directory", target)
    assert 'the mirror "offsite"' in get_error("--to-directory", target, name="other")
    with open(target / MIRROR_DIRECTORY / "lock") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        assert "busy" in get_error("--to-directory", target)
    client.release_snapshot(volume, name, "mirror-offsite")
    client.delete_snapshot(volume, name)
    assert "was deleted" in get_error("--to-directory", target)
    (target / MIRROR_DIRECTORY / "state").write_text("{")
    assert "malformed" in get_error("--to-directory", target)
    assert client.list_snapshots(volume) == []


def test_file_beyond_the_limits_of_a_directory_does_not_stop_the_mirror(
        shared_cluster, volume, tmp_path):
    """ext4 refuses the size and the attribute. Other file systems may accept them."""
    file = shared_cluster.mounts[0] / volume / "file"
    file.write_bytes(b"first")
    os.truncate(file, 1 << 60)
    os.setxattr(file, "user.large", bytes(30_000))
    result = shared_cluster.run_command(
        "mirror", volume, "--name", "offsite", "--to-directory", tmp_path, check=False)
    copy = tmp_path / "file"
    if copy.stat().st_size != 1 << 60 or not os.listxattr(copy):
        assert result.returncode != 0 and "the run is complete" in result.stderr
    os.truncate(file, 4)
    os.removexattr(file, "user.large")
    check_mirror_run(shared_cluster, volume, tmp_path, "--to-directory", tmp_path)


def test_attributes_are_copied_after_the_target_was_full(shared_cluster, volume, tmp_path):
    files = [shared_cluster.mounts[0] / volume / str(index) for index in range(200)]
    for file in files:
        file.touch()
    with mount_ext4_image(tmp_path / "disk", tmp_path / "image", 32 << 20) as disk:
        target = disk / "target"
        target.mkdir()
        check_mirror_run(shared_cluster, volume, target, "--to-directory", target)
        for file in files:
            os.setxattr(file, "user.note", os.urandom(500))
        with open(disk / "filler", "wb", buffering=0) as filler:
            with pytest.raises(OSError, match="No space"):
                while True:
                    filler.write(bytes(4096))
            os.fsync(filler.fileno())
            # Leaves space for the mirror's state, but not for a block of attributes per file.
            filler.truncate(filler.tell() - (64 << 10))
        result = shared_cluster.run_command(
            "mirror", volume, "--name", "offsite", "--to-directory", target, check=False)
        assert result.returncode != 0 and "setxattr" in result.stderr
        (disk / "filler").unlink()
        check_mirror_run(shared_cluster, volume, target, "--to-directory", target)
