"""No entry blocks a mirror, and a run succeeds only if its target equals its snapshot."""

import os
import shutil
import signal
import stat
import subprocess
import time
from pathlib import Path

import pytest

from administration import start_cluster_with_metadata_nodes
from disk_support import mount_file_system, mount_tmpfs
from known_issue import KnownIssue, check_known_issue
from library_support import quorumfs
from local_cluster import BINARY, wait_until
from mount_support import write_at_offset
from test_mirror import (  # noqa: F401
    check_mirror_run, delete_volume, start_mirror, target_volume, volume)

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@pytest.fixture
def source(shared_cluster, volume):  # noqa: F811
    return shared_cluster.mounts[0] / volume


@pytest.fixture
def directory_target(tmp_path):
    return tmp_path, "--to-directory", tmp_path


@pytest.fixture(params=["directory_target", "target_volume"])
def any_target(request):
    return request.getfixturevalue(request.param)


def run_mirror(cluster, source, *arguments, dropped_capabilities=None):
    prefix = ["setpriv", f"--bounding-set={dropped_capabilities}"] if dropped_capabilities else []
    return subprocess.run([*prefix, BINARY, "mirror", source.name, "--name=offsite", "--quiet",
                           "--config", cluster.config_path, *arguments],
                          capture_output=True, text=True, timeout=300)


def test_run_corrects_every_change_of_the_target(shared_cluster, source, any_target):
    target = any_target[0]
    (source / "shot").mkdir()
    for name in ["removed", "written", "patched", "mode", "attribute", "type", "linked", "twin"]:
        (source / "shot" / name).write_text(name[:4])
        os.utime(source / "shot" / name, (1, 1))
    check_mirror_run(shared_cluster, source.name, *any_target)
    subprocess.run(["sh", "-ec", "rm removed type; mkdir -p type/below surplus/below; "
                    "echo -n 1234 | tee written patched; chmod 600 mode; ln -f linked twin"],
                   cwd=target / "shot", check=True)
    os.setxattr(target / "shot/attribute", "user.state", b"x")
    write_at_offset(source / "shot/patched", 0, b"P")
    check_mirror_run(shared_cluster, source.name, *any_target)


def test_trusting_run_follows_the_source_and_skips_unchanged_trees(
        shared_cluster, source, tmp_path):
    for name in ["old", "moved", "changed"]:
        (source / name).mkdir()
        (source / name / "file").write_text(name)
    arguments = [tmp_path, "--to-directory", tmp_path, "--trust-target"]
    check_mirror_run(shared_cluster, source.name, *arguments)
    subprocess.run(["sh", "-ec", "mv moved changed; mkdir -p new/below; echo x >new/below/file; "
                    "echo x >>changed/file; ln changed/file link"], cwd=source, check=True)
    check_mirror_run(shared_cluster, source.name, *arguments)
    (tmp_path / "old/surplus").touch()
    assert run_mirror(shared_cluster, source, *arguments[1:]).returncode == 0
    assert (tmp_path / "old/surplus").exists()


@needs_root
def test_every_run_names_each_entry_that_the_target_lacks(shared_cluster, source, tmp_path):
    device_names = [f"device{index}" for index in range(120)]
    for name in device_names:
        os.mknod(source / name, stat.S_IFCHR | 0o600, os.makedev(1, 3))
    for name in ["first", "second"]:
        (source / name).write_text(name)
        result = run_mirror(shared_cluster, source, "--to-directory", tmp_path, "--trust-target",
                            dropped_capabilities="-mknod")
        assert result.returncode == 1 and (tmp_path / name).read_text() == name
        assert all(f"{device_name}:" in result.stderr for device_name in device_names)
    check_mirror_run(shared_cluster, source.name, tmp_path, "--to-directory", tmp_path)


@needs_root
def test_run_without_privileges_copies_foreign_and_unsearchable_files(
        shared_cluster, source, tmp_path):
    link_path = "b/" * 30 + "link"
    (source / link_path).parent.mkdir(parents=True)
    (source / "a").mkdir()
    (source / "a/file").write_text("pixels")
    (source / link_path).hardlink_to(source / "a/file")
    os.chown(source / "a/file", 1001, 1001)
    (source / "a").chmod(0o644)
    for _ in range(2):
        result = run_mirror(shared_cluster, source, "--to-directory", tmp_path,
                            dropped_capabilities="-chown,-dac_override,-dac_read_search")
        assert result.returncode == 0, result.stderr
        assert (tmp_path / link_path).samefile(tmp_path / "a/file")
        assert (tmp_path / "a").stat().st_mode == (source / "a").stat().st_mode


@needs_root
def test_privileged_run_keeps_the_mode_of_the_root(shared_cluster, source, tmp_path):
    source.chmod(0o070)
    assert run_mirror(shared_cluster, source, "--to-directory", tmp_path).returncode == 0
    assert tmp_path.stat().st_mode == source.stat().st_mode


def test_target_keeps_its_files_while_the_source_cannot_read_their_successors(
        start_cluster, tmp_path):
    cluster = start_cluster_with_metadata_nodes(start_cluster, dead_timeout_ms=600_000)
    cluster.run_command("volume", "create", "show")
    client = quorumfs.FileSystem(cluster.config_path)
    names, source = ["overwritten", "replaced", "shot/frame"], Path("show")
    client.mkdir("show/shot")
    # A read needs only its own shards, so the contents span all 10 data shards.
    old_text, new_text = "first" * 2000, "FIRST" * 2000
    arguments = ["--to-directory", tmp_path]

    def store_file(name, contents):
        """Neither the size nor the mtime shows the change."""
        local_path = cluster.directory / Path(name).name
        local_path.write_text(contents)
        os.utime(local_path, (1, 1))
        cluster.run_command("put", "-r", local_path, (source / name).parent)

    for name in names:
        store_file(name, old_text)
    assert run_mirror(cluster, source, *arguments).returncode == 0
    store_file("replaced", new_text)
    cluster.run_command("rm", "-r", "show/shot")
    client.mkdir("show/shot")
    store_file("shot/frame", new_text)
    with client.open("show/overwritten", "r+b") as file:
        file.write(new_text.encode())
    cluster.kill_nodes(range(5))
    for new_name in ["a", "b"]:
        client.symlink("target", f"show/{new_name}")
        result = run_mirror(cluster, source, *arguments)
        assert result.returncode == 1 and (tmp_path / new_name).is_symlink()
        assert all(name in result.stderr for name in names), result.stderr
        assert [(tmp_path / name).read_text() for name in names] == [old_text] * len(names)
    cluster.start()
    wait_until(lambda: run_mirror(cluster, source, *arguments).returncode == 0)
    assert [(tmp_path / name).read_text() for name in names] == [new_text] * len(names)


def test_full_directory_recovers_once_the_source_has_shrunk(shared_cluster, source, tmp_path):
    with mount_tmpfs(tmp_path / "disk", 1 << 20) as target:
        arguments = ["--to-directory", target]
        (source / "old").write_bytes(os.urandom(300_000))
        check_mirror_run(shared_cluster, source.name, target, *arguments)
        (source / "cache").mkdir()
        for index in range(250):
            (source / "cache" / str(index)).write_bytes(bytes(4096))
        assert "no_space" in run_mirror(shared_cluster, source, *arguments).stderr
        shutil.rmtree(source / "cache")
        (source / "new").write_text("pixels")
        check_mirror_run(shared_cluster, source.name, target, *arguments)


def fill_file_system(path):
    with open(path, "wb", buffering=0) as filler:
        with pytest.raises(OSError, match="No space"):
            while True:
                filler.write(bytes(4096))


def test_full_target_keeps_moved_and_replaced_files(shared_cluster, source, tmp_path):
    with mount_tmpfs(tmp_path / "disk", 1 << 20) as disk:
        target = disk / "target"
        target.mkdir()
        arguments = ["--trust-target", "--to-directory", target]
        (source / "shot/frames").mkdir(parents=True)
        for path in ["shot/frames/v1", "shot/notes"]:
            (source / path).write_text("old version")
        check_mirror_run(shared_cluster, source.name, target, *arguments)
        (source / "shot").rename(source / "earlier")
        (source / "earlier/notes").unlink()
        (source / "shot/frames").mkdir(parents=True)
        (source / "shot/notes").write_text("new")
        fill_file_system(disk / "filler")
        assert "no_space" in run_mirror(shared_cluster, source, *arguments).stderr
        for path in ["shot/frames/v1", "shot/notes"]:
            assert (target / path).read_text() == "old version"
        (disk / "filler").unlink()
        check_mirror_run(shared_cluster, source.name, target, *arguments)


def test_full_target_loses_a_half_updated_file_that_the_source_has_deleted(
        shared_cluster, source, tmp_path):
    with mount_tmpfs(tmp_path / "disk", 1 << 20) as target:
        arguments = ["--to-directory", target]
        (source / "log").write_text("start")
        check_mirror_run(shared_cluster, source.name, target, *arguments)
        # An update in place that fills the target leaves the same state.
        fill_file_system(target / "log")
        (source / "log").unlink()
        check_mirror_run(shared_cluster, source.name, target, *arguments)


def test_moved_files_stay_if_their_directories_do_not_fit(shared_cluster, source, tmp_path):
    file_count = 20
    with mount_file_system(tmp_path / "disk", "-t", "tmpfs", "-o", f"nr_inodes={file_count + 15}",
                           "tmpfs") as target:
        arguments = ["--to-directory", target]
        for index in range(file_count):
            (source / f"frame{index}").write_text("pixels")
        check_mirror_run(shared_cluster, source.name, target, *arguments)
        for index in range(file_count):
            (source / f"shot{index}").mkdir()
            (source / f"frame{index}").rename(source / f"shot{index}/frame")
        assert "no_space" in run_mirror(shared_cluster, source, *arguments).stderr
        assert sum(path.is_file() and path.read_text() == "pixels"
                   for path in target.rglob("*")) == file_count
        subprocess.run(["mount", "-o", "remount,nr_inodes=1000", target], check=True)
        report = shared_cluster.get_report("mirror", source.name, "--name=offsite", *arguments)
        assert report["copied_bytes"] == 0
        check_mirror_run(shared_cluster, source.name, target, *arguments)
        assert not (target / ".quorumfs-mirror/staging").exists()


def test_replacements_that_fit_only_one_at_a_time_are_copied(shared_cluster, source, tmp_path):
    with mount_tmpfs(tmp_path / "disk", 38 << 20) as target:
        for _ in range(2):
            for index in range(3):
                (source / f"frame{index}").unlink(missing_ok=True)
                (source / f"frame{index}").write_bytes(os.urandom(9 << 20))
            result = run_mirror(shared_cluster, source, "--to-directory", target)
            assert result.returncode == 0, result.stderr
        for path in source.iterdir():
            assert (target / path.name).read_bytes() == path.read_bytes()


def test_target_without_inodes_recovers_from_deleted_directories(shared_cluster, source, tmp_path):
    with mount_file_system(tmp_path / "disk", "-t", "tmpfs", "tmpfs") as target:
        arguments = ["--to-directory", target]
        (source / "shot/frames").mkdir(parents=True)
        (source / "shot/latest").symlink_to("frames")
        check_mirror_run(shared_cluster, source.name, target, *arguments)
        usage = os.statvfs(target)
        option = f"remount,nr_inodes={usage.f_files - usage.f_ffree}"
        subprocess.run(["mount", "-o", option, target], check=True)
        shutil.rmtree(source / "shot")
        check_mirror_run(shared_cluster, source.name, target, *arguments)


@pytest.mark.parametrize("moved_path", ["shot/frame.tmp", "next/frame"])
def test_file_stays_until_the_moved_file_that_replaces_it_is_updated(
        shared_cluster, source, tmp_path, moved_path):
    """A lack of space stands for any failure of the update."""
    with mount_tmpfs(tmp_path / "disk", 1 << 20) as target:
        arguments = ["--to-directory", target]
        for path, text in [("shot/frame", "complete"), (moved_path, "header")]:
            (source / path).parent.mkdir(exist_ok=True)
            (source / path).write_text(text)
        check_mirror_run(shared_cluster, source.name, target, *arguments)
        write_at_offset(source / moved_path, 6, bytes(2 << 20))
        if moved_path.startswith("shot"):
            (source / moved_path).rename(source / "shot/frame")
        else:
            shutil.rmtree(source / "shot")
            (source / "next").rename(source / "shot")
        for _ in range(2):
            assert "no_space" in run_mirror(shared_cluster, source, *arguments).stderr
            assert (target / "shot/frame").read_bytes() == b"complete"
        subprocess.run(["mount", "-o", "remount,size=4m", target], check=True)
        check_mirror_run(shared_cluster, source.name, target, *arguments)


def test_moved_file_that_replaces_another_is_updated_in_place(shared_cluster, source, any_target):
    (source / "log").write_bytes(bytes(100_000))
    (source / "log.1").write_text("earlier")
    check_mirror_run(shared_cluster, source.name, *any_target)
    write_at_offset(source / "log", 100_000, b"end")
    (source / "log").rename(source / "log.1")
    report = shared_cluster.get_report("mirror", source.name, "--name=offsite", *any_target[1:])
    assert report["copied_bytes"] == 3
    check_mirror_run(shared_cluster, source.name, *any_target)


@pytest.mark.parametrize("replaced_bytes", [300_000, 500_000])
def test_moved_file_gets_the_space_of_the_file_that_it_replaces(
        shared_cluster, source, tmp_path, replaced_bytes):
    with mount_tmpfs(tmp_path / "disk", 1 << 20) as target:
        arguments = ["--to-directory", target]
        (source / "log").write_bytes(os.urandom(400_000))
        (source / "log.1").write_bytes(os.urandom(replaced_bytes))
        check_mirror_run(shared_cluster, source.name, target, *arguments)
        write_at_offset(source / "log", 390_000, os.urandom(500_000))
        (source / "log").rename(source / "log.1")
        check_mirror_run(shared_cluster, source.name, target, *arguments)


def test_target_keeps_both_files_while_the_source_cannot_read_the_moved_one(
        start_cluster, tmp_path):
    cluster = start_cluster_with_metadata_nodes(start_cluster, dead_timeout_ms=600_000)
    cluster.run_command("volume", "create", "show")
    client = quorumfs.FileSystem(cluster.config_path)
    source, arguments = Path("show"), ["--to-directory", tmp_path]
    names = ["error_log", "log"]
    for name in names:
        cluster.run_command("put", "-", f"show/{name}", input=name)
        cluster.run_command("put", "-", f"show/{name}.1", input="yesterday")
    assert run_mirror(cluster, source, *arguments).returncode == 0
    # A read needs only its own shards, so the appended bytes span all 10 data shards.
    for name in names:
        with client.open(f"show/{name}", "ab") as file:
            file.write(b"later" * 2000)
    cluster.kill_nodes(range(5))
    # The second file is moved after a run has failed to update it.
    for name in names:
        client.rename(f"show/{name}", f"show/{name}.1")
        assert run_mirror(cluster, source, *arguments).returncode == 1
    assert [(tmp_path / f"{name}.1").read_text() for name in names] == ["yesterday"] * 2
    retained_paths = tmp_path.glob(".quorumfs-mirror/retained-*")
    assert sorted(path.read_text() for path in retained_paths) == names
    cluster.start()
    wait_until(lambda: run_mirror(cluster, source, *arguments).returncode == 0)
    assert all((tmp_path / f"{name}.1").read_text() == name + "later" * 2000 for name in names)
    assert not list(tmp_path.glob(".quorumfs-mirror/retained-*"))


def test_symlink_stays_if_its_replacement_does_not_fit(shared_cluster, source, tmp_path):
    with mount_tmpfs(tmp_path / "disk", 1 << 20) as target:
        arguments = ["--to-directory", target]
        (source / "latest").symlink_to("v1")
        check_mirror_run(shared_cluster, source.name, target, *arguments)
        (source / "latest").unlink()
        (source / "latest").write_bytes(bytes(2 << 20))
        assert "no_space" in run_mirror(shared_cluster, source, *arguments).stderr
        assert (target / "latest").readlink() == Path("v1")
        (source / "latest").unlink()
        (source / "latest").symlink_to("v2")
        fill_file_system(target / "filler")
        assert "no_space" in run_mirror(shared_cluster, source, *arguments).stderr
        assert (target / "latest").readlink() == Path("v1")
        (target / "filler").unlink()
        check_mirror_run(shared_cluster, source.name, target, *arguments)


def test_full_target_recovers_from_the_deletion_of_staged_files(shared_cluster, source, tmp_path):
    with mount_file_system(tmp_path / "disk", "-t", "tmpfs", "-o", "nr_inodes=35",
                           "tmpfs") as target:
        arguments = ["--to-directory", target]
        (source / "shot").mkdir()
        for index in range(25):
            (source / f"shot/{index}").touch()
        check_mirror_run(shared_cluster, source.name, target, *arguments)
        archive = source.joinpath(*["archive"] * 10)
        archive.mkdir(parents=True)
        (source / "shot").rename(archive / "shot")
        assert "no_space" in run_mirror(shared_cluster, source, *arguments).stderr
        shutil.rmtree(archive / "shot")
        check_mirror_run(shared_cluster, source.name, target, *arguments)


def test_run_with_a_staged_file_recovers_from_the_deletion_of_new_directories(
        shared_cluster, source, tmp_path):
    with mount_file_system(tmp_path / "disk", "-t", "tmpfs", "-o", "nr_inodes=20",
                           "tmpfs") as target:
        arguments = ["--to-directory", target]
        (source / "frame").write_text("pixels")
        check_mirror_run(shared_cluster, source.name, target, *arguments)
        (source / "shot/final/v1").mkdir(parents=True)
        (source / "frame").rename(source / "shot/final/v1/frame")
        for index in range(30):
            (source / f"scratch/{index}").mkdir(parents=True)
        assert "no_space" in run_mirror(shared_cluster, source, *arguments).stderr
        shutil.rmtree(source / "scratch")
        check_mirror_run(shared_cluster, source.name, target, *arguments)


@pytest.mark.xfail(raises=KnownIssue, strict=True, reason="mirror-needs-spare-space")
def test_run_recovers_once_its_staged_file_has_left_the_new_directories(
        shared_cluster, source, tmp_path):
    with mount_file_system(tmp_path / "disk", "-t", "tmpfs", "-o", "nr_inodes=20",
                           "tmpfs") as target:
        arguments = ["--to-directory", target]
        (source / "frame").write_text("pixels")
        check_mirror_run(shared_cluster, source.name, target, *arguments)
        archive = source.joinpath(*["archive"] * 30)
        archive.mkdir(parents=True)
        (source / "frame").rename(archive / "frame")
        assert "no_space" in run_mirror(shared_cluster, source, *arguments).stderr
        (archive / "frame").rename(source / "frame")
        shutil.rmtree(source / "archive")
        results = [run_mirror(shared_cluster, source, *arguments) for _ in range(2)]
        check_mirror_run(shared_cluster, source.name, target, *arguments, "--copy-all")
        check_known_issue(results[-1].returncode == 0, results[-1].stderr)


def test_concurrent_replacements_share_the_staging_directory(shared_cluster, source, tmp_path):
    for index in range(8):
        (source / str(index)).write_text("pixels")
    check_mirror_run(shared_cluster, source.name, tmp_path, "--to-directory", tmp_path)
    # The delay lets each thread find the directory absent.
    result = subprocess.run(
        ["strace", "-f", "-o", "/dev/null", "--trace=mkdirat", "--inject=mkdirat:delay_enter=300ms",
         BINARY, "mirror", source.name, "--name=offsite", "--copy-all", "--to-directory", tmp_path,
         "--config", shared_cluster.config_path], capture_output=True, text=True, timeout=300)
    assert result.returncode == 0, result.stderr


def test_file_stays_if_its_replacement_does_not_fit(shared_cluster, source, tmp_path):
    with mount_tmpfs(tmp_path / "disk", 1 << 20) as target:
        arguments = ["--to-directory", target]
        old_contents = os.urandom(600_000)
        (source / "frame").write_bytes(old_contents)
        check_mirror_run(shared_cluster, source.name, target, *arguments)
        (source / "frame").unlink()
        (source / "frame").write_bytes(os.urandom(600_000))
        assert "no_space" in run_mirror(shared_cluster, source, *arguments).stderr
        assert (target / "frame").read_bytes() == old_contents
        (target / "frame").unlink()
        check_mirror_run(shared_cluster, source.name, target, *arguments)


def test_volume_over_its_quota_recovers_once_the_source_has_shrunk(
        shared_cluster, source, target_volume):  # noqa: F811
    client = quorumfs.FileSystem(shared_cluster.config_path)
    (source / "cache").write_bytes(bytes(200_000))
    check_mirror_run(shared_cluster, source.name, *target_volume)
    shared_cluster.run_command("volume", "set", target_volume[-1], "--bytes", "100K")
    wait_until(lambda: "quota" in run_mirror(shared_cluster, source, *target_volume[1:]).stderr)
    client.unlink(f"{source.name}/cache")
    check_mirror_run(shared_cluster, source.name, *target_volume)


def test_files_change_in_a_write_once_directory_of_a_mount(
        shared_cluster, source, shared_directories):
    target = shared_directories[0]
    os.setxattr(target, "quorumfs.write_once", b"1")
    (source / "frame").write_bytes(b"first")
    check_mirror_run(shared_cluster, source.name, target, "--to-directory", target)
    wait_until(lambda: os.getxattr(target / "frame", "quorumfs.frozen") == b"1")
    write_at_offset(source / "frame", 0, b"F")
    check_mirror_run(shared_cluster, source.name, target, "--to-directory", target)


def test_volume_gets_the_flags_of_trees(shared_cluster, source, target_volume):  # noqa: F811
    (source / "shot").mkdir()
    for value in [b"1", b"0"]:
        for name in ["quorumfs.write_once", "quorumfs.temporary_files"]:
            os.setxattr(source / "shot", name, value)
        check_mirror_run(shared_cluster, source.name, *target_volume)
        for name in ["quorumfs.write_once", "quorumfs.temporary_files"]:
            assert os.getxattr(target_volume[0] / "shot", name) == value


def test_target_of_a_nested_mirror_is_never_changed(shared_cluster, source, any_target):
    client = quorumfs.FileSystem(shared_cluster.config_path)
    target, *arguments = any_target
    client.create_volume(f"{source.name}/nested")
    (source / "nested/scene").write_text("pixels")
    assert run_mirror(shared_cluster, source, *arguments).returncode == 0
    is_volume = "--to-volume" in arguments
    if is_volume:
        (target / "nested").rmdir()
        client.create_volume(f"{target.name}/nested")
    try:
        shared_cluster.run_command("mirror", f"{source.name}/nested", "--name=inner",
                                   *arguments[:-1], f"{arguments[-1]}/nested")
        assert run_mirror(shared_cluster, source, *arguments).returncode == 0
        delete_volume(client, f"{source.name}/nested")
        for name in ["new", "nested"]:
            (source / name).mkdir()
            result = run_mirror(shared_cluster, source, *arguments)
            assert result.returncode == 1 and "nested in the target is another" in result.stderr
        assert (target / "nested/scene").read_text() == "pixels" and (target / "new").is_dir()
    finally:
        if is_volume:
            delete_volume(client, f"{target.name}/nested")


def test_paused_run_creates_no_directory_after_its_successor(
        shared_cluster, source, target_volume):  # noqa: F811
    client = quorumfs.FileSystem(shared_cluster.config_path)
    check_mirror_run(shared_cluster, source.name, *target_volume)
    for index in range(200):
        client.mkdir(f"{source.name}/{index}")
    with start_mirror(shared_cluster, source.name, *target_volume[1:]) as process:
        try:
            while len(client.listdir(target_volume[-1])) == 1:
                assert process.poll() is None
                process.send_signal(signal.SIGCONT)
                time.sleep(0.005)
                process.send_signal(signal.SIGSTOP)
            for index in range(200):
                client.rmdir(f"{source.name}/{index}")
            wait_until(lambda: run_mirror(
                shared_cluster, source, *target_volume[1:]).returncode == 0)
        finally:
            process.send_signal(signal.SIGCONT)
    # Each of its two jobs may have passed the check of the lock.
    assert process.returncode == 1 and len(client.listdir(target_volume[-1])) <= 3
    check_mirror_run(shared_cluster, source.name, *target_volume)


def test_copy_all_continues_after_the_deletion_of_the_snapshot(shared_cluster, source, tmp_path):
    client = quorumfs.FileSystem(shared_cluster.config_path)
    arguments = ["--to-directory", tmp_path]
    (source / "frame").write_bytes(b"first")
    name = check_mirror_run(shared_cluster, source.name, tmp_path, *arguments)
    client.release_snapshot(source.name, name, "mirror-offsite")
    client.delete_snapshot(source.name, name)
    write_at_offset(source / "frame", 0, b"F")
    assert "--copy-all" in run_mirror(shared_cluster, source, *arguments).stderr
    check_mirror_run(shared_cluster, source.name, tmp_path, *arguments, "--copy-all")
