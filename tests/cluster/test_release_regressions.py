"""Commands that succeeded in 0.6.0, and must still succeed."""

import os
import shutil
import subprocess
import tempfile
import time
import tomllib
import uuid
from pathlib import Path

import pytest

from disk_support import mount_file_system
from local_cluster import BINARY, REPOSITORY_DIRECTORY, wait_until

USER_ID = 1234
AS_USER = ["setpriv", f"--reuid={USER_ID}", f"--regid={USER_ID}", "--clear-groups"]

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@pytest.fixture
def volume(shared_cluster):
    name = uuid.uuid4().hex
    shared_cluster.run_command("volume", "create", f"/{name}")
    return name


@pytest.fixture
def user_directory():
    """A directory of USER_ID with a copy of the binary."""
    with tempfile.TemporaryDirectory() as directory:
        os.chown(directory, USER_ID, USER_ID)
        shutil.copy(BINARY, directory)
        yield Path(directory)


def write_user_config(cluster, key_path):
    os.chown(key_path, USER_ID, USER_ID)
    seeds = tomllib.loads(cluster.config_path.read_text())["seeds"]
    config_path = key_path.with_suffix(".toml")
    config_path.write_text(f"key_file = '{key_path}'\nseeds = {seeds}\n")
    return config_path


def test_put_with_root_squash_replaces_a_writable_file_of_root(
        shared_cluster, volume, user_directory):
    path = shared_cluster.mounts[0] / volume / "status"
    path.parent.chmod(0o777)
    path.write_text("old")
    path.chmod(0o666)
    key_path = user_directory / "client.key"
    shared_cluster.run_command("credential", "create", volume, key_path, "--root-squash")
    result = subprocess.run(
        [*AS_USER, user_directory / "quorumfs", "put", "-", f"/{volume}/status", "--config",
         write_user_config(shared_cluster, key_path)], input="new", capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert path.read_text() == "new"


def test_timer_deletes_expired_backups_beside_an_unreadable_file(shared_cluster, user_directory):
    key_path = Path(shutil.copy(shared_cluster.directory / "node.key", user_directory))
    config_path = write_user_config(shared_cluster, key_path)
    expired_path = user_directory / "metadata-20200101T000000Z"
    shared_cluster.run_command("admin", "backup", expired_path)
    shared_cluster.run_command("admin", "backup", "--release", expired_path)
    os.chown(expired_path, USER_ID, USER_ID)
    os.utime(expired_path, (0, time.time() - 100 * 3600))
    # Root's backup has mode 0600.
    shared_cluster.run_command("admin", "backup", user_directory / "before-upgrade")
    possible_base_path = user_directory / "metadata-20190101T000000Z"
    possible_base_path.touch()
    for path, age_hours in [(user_directory / "before-upgrade", 200), (possible_base_path, 300)]:
        os.utime(path, (0, time.time() - age_hours * 3600))
    script_path = shutil.copy(REPOSITORY_DIRECTORY / "packaging/run_backup.sh", user_directory)
    result = subprocess.run(
        [*AS_USER, script_path, user_directory, "48"], capture_output=True, text=True,
        cwd=user_directory,
        env={"PATH": f"{user_directory}:/usr/bin:/bin", "QUORUMFS_CONFIG": str(config_path)})
    assert result.returncode == 0 and not expired_path.exists(), result.stderr
    assert possible_base_path.exists()


def test_mount_accepts_the_empty_options_of_the_systemd_unit(shared_cluster, tmp_path):
    pid_path = tmp_path / "pid"
    (tmp_path / "mount").mkdir()
    result = shared_cluster.run_command("mount", "-o", "", tmp_path / "mount", "--pid-file",
                                        pid_path, "--log-file", tmp_path / "log", check=False)
    assert result.returncode == 0, result.stderr
    subprocess.run(["umount", tmp_path / "mount"], check=True)
    wait_until(lambda: not pid_path.exists())


def test_mirror_deletes_a_source_directory_that_contains_a_mirror_state(
        shared_cluster, volume, tmp_path):
    root = shared_cluster.mounts[0] / volume
    (root / "frame").write_text("pixels")
    command = ["mirror", f"/{volume}", "--name=vault", "--to-directory", tmp_path]
    shared_cluster.run_command(*command)
    shared_cluster.run_command("put", "-r", tmp_path, f"/{volume}/recovered")
    shared_cluster.run_command(*command)
    shutil.rmtree(root / "recovered")
    shared_cluster.run_command(*command)
    assert not (tmp_path / "recovered").exists()


def test_mirror_keeps_unchanged_files_of_a_target_with_coarse_timestamps(
        shared_cluster, volume, tmp_path):
    (shared_cluster.mounts[0] / volume / "frame").write_text("pixels")
    # Inodes of 128 bytes store whole seconds. SMB and NTFS store multiples of 100 ns.
    subprocess.run(["/usr/sbin/mkfs.ext4", "-q", "-I", "128", tmp_path / "image", "32M"],
                   check=True)
    with mount_file_system(tmp_path / "disk", "-o", "loop", tmp_path / "image") as disk:
        (disk / "vault").mkdir()
        command = ["mirror", f"/{volume}", "--name=vault", "--to-directory", disk / "vault"]
        shared_cluster.run_command(*command)
        with open(disk / "vault/frame") as first_copy:
            shared_cluster.run_command(*command)
            link_count = os.fstat(first_copy.fileno()).st_nlink
    assert link_count == 1, "the second run copied an unchanged file again"


def test_mirror_state_has_only_the_fields_of_release_06_outside_comments(
        shared_cluster, volume, tmp_path):
    shared_cluster.run_command("mirror", volume, "--name=vault", "--to-directory", tmp_path)
    lines = (tmp_path / ".quorumfs-mirror/state").read_text().splitlines()
    assert [line.split(":")[0] for line in lines if not line.startswith("#")] == [
        "cluster_id", "volume_id", "mirror_name", "old_snapshot_name"]
