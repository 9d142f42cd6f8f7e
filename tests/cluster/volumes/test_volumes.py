"""Volumes and quotas through the command line, a mount and the Python module."""

import errno
import os
import subprocess
import uuid

import pytest

from browser import open_page
from library_support import quorumfs
from local_cluster import wait_until
from mount_support import expect_errno, open_descriptor
from test_monitoring import HOSTILE_NAME, fetch_text, list_metrics_addresses, run_dashboard

BLOCK = bytes(64 << 10)


@pytest.fixture
def volume(shared_cluster):
    """The path of a new volume, relative to the root."""
    path = uuid.uuid4().hex
    shared_cluster.run_command("volume", "create", path)
    yield path
    shared_cluster.run_command("volume", "delete", "-r", path)


def exceeds_quota(function):
    try:
        function()
    except OSError as error:
        assert error.errno == errno.EDQUOT
        return True
    return False


def find_volume(cluster, path):
    volumes = cluster.get_report("volume", "list")["volumes"]
    return next((volume for volume in volumes if volume["path"] == f"/{path}"), None)


def test_byte_limit_shows_in_df_and_gives_a_definite_edquot(shared_cluster, volume):
    directory, other_directory = (mount / volume for mount in shared_cluster.mounts)
    shared_cluster.run_command("volume", "set", volume, "--bytes", "1M", "--inodes", 100)
    (directory / "buffered").touch()
    shared_cluster.run_command("buffering", "on", f"{volume}/buffered")
    with open_descriptor(directory / "file", os.O_CREAT | os.O_WRONLY) as descriptor:
        os.write(descriptor, BLOCK * 4)
        wait_until(lambda: os.statvfs(directory).f_bavail * 4 == os.statvfs(directory).f_blocks * 3)
        status = os.statvfs(directory)
        assert status.f_blocks * status.f_frsize == 1 << 20
        assert (status.f_files, status.f_ffree) == (100, 97)
        status = os.statvfs(shared_cluster.mounts[0])
        assert status.f_files - status.f_ffree >= 4 and status.f_blocks * status.f_frsize > 1 << 20

        os.write(descriptor, BLOCK * 12)
        wait_until(lambda: exceeds_quota(lambda: os.write(descriptor, BLOCK)))
        written_bytes = os.lseek(descriptor, 0, os.SEEK_CUR)
        assert (other_directory / "file").stat().st_size == written_bytes
        assert shared_cluster.get_report("volume", "usage", volume, "--by-user")["users"] == [
            {"uid": os.geteuid(), "used_bytes": written_bytes, "inode_count": 3}]
        with expect_errno(errno.EDQUOT), open(directory / "buffered", "ab", buffering=0) as file:
            file.write(BLOCK)
            os.fsync(file.fileno())
        assert (other_directory / "buffered").stat().st_size == 0

        (other_directory / "file").unlink()
        with expect_errno(errno.ESTALE):
            os.write(descriptor, BLOCK)
    wait_until(lambda: not exceeds_quota(lambda: (directory / "buffered").write_bytes(BLOCK)))
    assert (other_directory / "buffered").read_bytes() == BLOCK


def test_rename_between_volumes_gives_exdev_and_mv_copies(shared_directories, volume):
    source = shared_directories[0] / "frame"
    target = shared_directories[0].parent / volume / "frame"
    source.write_bytes(BLOCK)
    for function in (os.rename, os.link):
        with expect_errno(errno.EXDEV):
            function(source, target)
    with expect_errno(errno.EBUSY):
        target.parent.rmdir()
    subprocess.run(["mv", source, target], check=True)
    assert target.read_bytes() == BLOCK and not source.exists()


def test_bad_arguments_name_their_cause_and_change_nothing(shared_cluster, volume):
    (shared_cluster.mounts[0] / volume / "file").touch()
    (shared_cluster.mounts[0] / volume / "link").symlink_to(".")
    initial_volume = find_volume(shared_cluster, volume)
    for arguments, expected_text in [
        (["create", volume], "already_exists"),
        (["create", "--existing", volume], "already_exists"),
        (["create", "--existing", f"{volume}/file"], "not a directory"),
        (["create", f"{volume}/absent/new"], "not_found"),
        (["usage", f"{volume}/file"], "not the root of a volume"),
        (["delete", volume], "not_empty"),
        (["delete", "-r", f"{volume}/link"], "not the root of a volume"),
        (["delete", "/"], "busy"),
        (["set", volume], "expected a limit"),
        *((["set", volume, "--inodes=1", "--bytes", size], "--bytes")
          for size in ["-1", "1.5G", "1X", "9000P", ""]),
        (["set", volume, "--inodes=1K"], "--inodes"),
        *((["set", volume, "--bytes=1", "--user", uid], "--user") for uid in ["ann", 2**32, ""]),
    ]:
        result = shared_cluster.run_command("volume", *arguments, check=False)
        assert result.returncode != 0 and expected_text in result.stderr, arguments
    assert find_volume(shared_cluster, volume) == initial_volume
    assert shared_cluster.get_report("volume", "usage", volume)["inode_count"] == 3


def test_client_key_reads_usage_and_changes_no_volume(shared_cluster, volume):
    config_path = shared_cluster.config_path.with_name(f"{volume}.toml")
    lines = shared_cluster.config_path.read_text().splitlines(keepends=True)
    config_path.write_text("".join(line for line in lines if "admin_key_file" not in line))
    client = quorumfs.FileSystem(config_path)
    assert client.get_volume_usage(volume).inode_count == 1
    with pytest.raises(PermissionError, match="unauthenticated"):
        client.set_volume_limits(volume, byte_limit=1)
    result = shared_cluster.run_command("volume", "delete", volume, "--config", config_path,
                                        check=False)
    assert "unauthenticated" in result.stderr


def test_python_module_manages_volumes_and_removes_trees(shared_cluster, volume):
    client = quorumfs.FileSystem(shared_cluster.config_path)
    path = f"/{volume}/tree\udcff"
    client.makedirs(f"{path}/a/b")
    with client.open(f"{path}/a/b/file", "wb") as file:
        file.write(BLOCK)
        client.convert_to_volume(path)
        client.create_volume(f"{path}/nested")
        usage = client.get_volume_usage(path)
        assert (usage.used_bytes, usage.users[os.geteuid()].inode_count) == (len(BLOCK), 4)

        client.set_volume_limits(path, byte_limit=1, inode_limit=9, uid=os.geteuid())
        client.set_volume_limits(path, inode_limit=quorumfs.NO_LIMIT, uid=os.geteuid())
        (listed,) = (entry for entry in client.list_volumes() if entry.path == path)
        limits = listed.user_limits[os.geteuid()]
        assert (limits.byte_limit, limits.inode_limit, listed.limits.byte_limit) == (1, None, None)
        wait_until(lambda: exceeds_quota(lambda: file.write(b"x")))
        with pytest.raises(ValueError, match="byte_limit is -1"):
            client.set_volume_limits(path, byte_limit=-1)

        client.rmtree(f"{path}/a")
        with pytest.raises(quorumfs.FileGoneError):
            file.write(b"x")
    client.delete_volume(f"{path}/nested")
    client.delete_volume(path, recursive=True)
    assert client.listdir(volume) == []


def test_dashboard_and_metrics_show_paths_as_text(shared_cluster, volume, tmp_path):
    def fetch_metrics():
        return "".join(fetch_text(f"http://{address}/metrics")
                       for address in list_metrics_addresses(shared_cluster))

    client = quorumfs.FileSystem(shared_cluster.config_path)
    paths = [f'/{volume}/{HOSTILE_NAME}"\n', f"/{volume}/\udcff"]
    for path in paths:
        client.create_volume(path)
        client.set_volume_limits(path, inode_limit=1)
    expected_label = f'volume_limit_inodes{{path="/{volume}/{HOSTILE_NAME}\\"\\n"'
    wait_until(lambda: expected_label in fetch_metrics() and "xff" in fetch_metrics())
    with run_dashboard(shared_cluster) as (url, _), open_page(url, tmp_path) as page:
        wait_until(lambda: f'<tr class="warning"><td>/{volume}/&lt;img' in page.get_document())
        assert "<img" not in page.get_document()
    for path in paths:
        client.delete_volume(path)
    wait_until(lambda: expected_label not in fetch_metrics())
