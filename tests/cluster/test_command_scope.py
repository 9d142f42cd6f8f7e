"""A command changes only what its arguments name, and keeps the permissions of what it replaces."""

import json
import os
import subprocess
import uuid

import pytest

from disk_support import mount_file_system
from library_support import quorumfs
from local_cluster import BINARY

needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="needs root")


@pytest.fixture
def mounted_directory(shared_directories):
    return shared_directories[0]


@pytest.fixture
def directory(mounted_directory):
    return f"/{mounted_directory.name}"


@pytest.fixture
def volume(shared_cluster):
    path = f"/{uuid.uuid4().hex}"
    shared_cluster.run_command("volume", "create", path)
    return path


def get_error(cluster, *arguments, **options):
    result = cluster.run_command(*arguments, check=False, **options)
    assert result.returncode != 0, arguments
    return result.stderr


def create_file(path, contents="pixels"):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(contents)
    return path


def read_acl(path):
    return subprocess.check_output(["getfacl", "-np", path], text=True).split("\n", 1)[1]


def test_flag_refuses_a_value(shared_cluster, mounted_directory, directory):
    file = create_file(mounted_directory / "tree/file")
    for flag in ["--recursive=4b", "--recursive=", "--recursive=no"]:
        get_error(shared_cluster, "rm", flag, f"{directory}/tree")
    assert file.exists()


def test_integers_are_decimal_and_values_are_not_empty(shared_cluster, volume):
    shared_cluster.run_command("snapshot", "schedule", volume, "--hourly", "024", "--daily=09")
    for arguments in [["--hourly", "", "--daily", 1], ["--hourly=", 1], ["--hourly", "-1"]]:
        get_error(shared_cluster, "snapshot", "schedule", volume, *arguments)
    report = shared_cluster.get_report("snapshot", "list", volume)
    shared_cluster.run_command("snapshot", "schedule", volume, "--hourly", 0, "--daily", 0)
    assert (report["hourly_count"], report["daily_count"]) == (24, 9)


@pytest.mark.parametrize("is_absolute", [False, True])
def test_mv_refuses_a_symlink_to_its_destination(
        shared_cluster, mounted_directory, directory, is_absolute):
    frame = create_file(mounted_directory / "frames/a.exr")
    (mounted_directory / "selected").mkdir()
    (mounted_directory / "selected/a.exr").symlink_to(frame if is_absolute else "../frames/a.exr")
    (mounted_directory / "link").hardlink_to(frame)
    for source, destination in [("selected/a.exr", "frames"), ("link", "frames/a.exr")]:
        assert "same file" in get_error(
            shared_cluster, "mv", f"{directory}/{source}", f"{directory}/{destination}")
    assert frame.read_text() == "pixels"


@pytest.mark.parametrize("is_mounted", [True, False])
def test_put_refuses_a_symlink_to_its_destination(
        shared_cluster, mounted_directory, directory, tmp_path, is_mounted):
    frame = create_file(mounted_directory / "shot/a.exr")
    create_file(tmp_path / "shot/new")
    (tmp_path / "shot/a.exr").symlink_to(frame if is_mounted else f"/absent{directory}/shot/a.exr")
    assert "same file" in get_error(shared_cluster, "put", "-r", tmp_path / "shot", directory)
    assert frame.read_text() == (frame.parent / "new").read_text() == "pixels"


def test_get_refuses_a_symlink_to_its_destination(
        shared_cluster, mounted_directory, directory, tmp_path):
    frames = [create_file(tmp_path / "shot/a.exr"), create_file(mounted_directory / "x/shot/b.exr")]
    (mounted_directory / "shot").mkdir()
    (mounted_directory / "shot/a.exr").symlink_to(frames[0])
    (mounted_directory / "shot/b.exr").symlink_to("../x/shot/b.exr")
    for frame in frames:
        assert "same file" in get_error(
            shared_cluster, "get", "-r", f"{directory}/shot", frame.parent.parent)
        assert frame.read_text() == "pixels"


def test_copies_follow_only_a_directory_symlink_that_is_their_argument(
        shared_cluster, mounted_directory, directory, tmp_path):
    for root in [mounted_directory, tmp_path]:
        create_file(root / "library/wood", "library")
        create_file(root / "textures/wood", "new")
        (root / "show").mkdir()
        (root / "show/textures").symlink_to("../library")
    get_error(shared_cluster, "put", "-r", tmp_path / "textures", f"{directory}/show")
    get_error(shared_cluster, "get", "-r", f"{directory}/textures", tmp_path / "show")
    for root in [mounted_directory, tmp_path]:
        assert (root / "library/wood").read_text() == "library"
    shared_cluster.run_command("put", "-r", f"{tmp_path}/textures/.", f"{directory}/show/textures")
    assert (mounted_directory / "library/wood").read_text() == "new"


@needs_root
@pytest.mark.parametrize("name", ["bid", "link"])
def test_put_keeps_the_permissions_of_the_file_that_it_replaces(
        shared_cluster, mounted_directory, directory, name):
    file = create_file(mounted_directory / "bid")
    (mounted_directory / "link").symlink_to("bid")
    os.chown(file, 1001, 1001)
    os.utime(file, (1, 1))
    os.setxattr(file, "user.state", b"final")
    subprocess.run(["setfacl", "-m", "u:1002:rw,g::-,o::-", file], check=True)
    subprocess.run(["setfacl", "-m", "d:u:1003:rw", mounted_directory], check=True)
    expected_acl = read_acl(file)
    file.chmod(file.stat().st_mode | 0o4000)
    shared_cluster.run_command("put", "-", f"{directory}/{name}", input="new")
    assert (file.read_text(), read_acl(file)) == ("new", expected_acl)
    assert os.getxattr(file, "user.state") == b"final" and file.stat().st_mtime > 1


def test_node_key_is_refused_beside_a_key_with_another_root(shared_cluster, volume, tmp_path):
    shared_cluster.run_command("volume", "create", f"{volume}{volume}")
    shared_cluster.run_command("credential", "create", volume[1:], tmp_path / "key",
                               "--volume", volume, "--volume", f"{volume}{volume}")
    lines = shared_cluster.config_path.read_text().splitlines()
    config_path = tmp_path / "mixed.toml"
    config_path.write_text("\n".join([
        f"key_file = '{tmp_path}/key'", f"admin_key_file = '{shared_cluster.directory}/node.key'",
        *(line for line in lines if not line.startswith(("key_file", "admin_key_file")))]))
    result = subprocess.run([BINARY, "snapshot", "create", "--config", config_path, volume, "x"],
                            capture_output=True, text=True)
    assert result.returncode == 1 and "paths start at" in result.stderr
    with pytest.raises(PermissionError, match="paths start at"):
        quorumfs.FileSystem(config_path).delete_volume(volume, recursive=True)


def test_changes_of_snapshot_paths_are_refused(shared_cluster, volume):
    client = quorumfs.FileSystem(shared_cluster.config_path)
    client.makedirs(f"{volume}/shot")
    client.open(f"{volume}/file", "wb").close()
    client.create_snapshot(volume, "monday")
    snapshot = f"{volume}/.snapshots/monday"
    client.makedirs(f"{snapshot}/shot")
    for arguments in [("mkdir", "-p", f"{snapshot}/new"), ("rm", "-rf", f"{snapshot}/shot"),
                      ("mkdir", f"{volume}/.snapshots"), ("rm", "-rf", f"{volume}/.snapshots"),
                      ("mv", f"{volume}/file", f"{volume}/.snapshots")]:
        assert "read-only" in get_error(shared_cluster, *arguments)
    assert client.listdir(volume) == client.listdir(snapshot) == ["file", "shot"]


def test_reports_keep_the_bytes_of_names(shared_cluster, mounted_directory, directory):
    names = [b"sc\xe8ne", b"sc\xe9ne", "scène\U0001f3ac\\udc80".encode(), b"x\xed\xa0\x80\xf0\x9f"]
    for name in names:
        (mounted_directory / os.fsdecode(name)).touch()
    entries = json.loads(shared_cluster.run_command("ls", "--json", directory).stdout)
    assert [os.fsencode(entry["name"]) for entry in entries] == sorted(names)
    assert "\x1b" not in get_error(shared_cluster, "stat", f"{directory}/\x1b[2J")


def run_unprivileged_get(cluster, *arguments):
    """The process is no longer root, but can still read the configuration."""
    capability = "+dac_read_search"
    return subprocess.run([
        "setpriv", "--reuid=1001", "--regid=1001", "--clear-groups", f"--inh-caps={capability}",
        f"--ambient-caps={capability}", BINARY, "get", "--config", cluster.config_path, *arguments])


@needs_root
def test_unprivileged_get_skips_the_attributes_of_root(
        shared_cluster, mounted_directory, directory, tmp_path):
    os.setxattr(create_file(mounted_directory / "shot/file"), "security.NTACL", b"x")
    tmp_path.chmod(0o777)
    result = run_unprivileged_get(shared_cluster, "-r", f"{directory}/shot", tmp_path)
    assert result.returncode == 0 and (tmp_path / "shot/file").read_text() == "pixels"


@needs_root
def test_get_links_a_file_of_a_directory_without_search_permission(
        shared_cluster, mounted_directory, directory, tmp_path):
    file = create_file(mounted_directory / "a/file")
    link_path = "b/" * 30 + "link"
    (mounted_directory / link_path).parent.mkdir(parents=True)
    (mounted_directory / link_path).hardlink_to(file)
    file.parent.chmod(0o644)
    subprocess.run(["setpriv", "--bounding-set=-dac_override,-dac_read_search", BINARY, "get",
                    "--config", shared_cluster.config_path, "-r", directory, tmp_path / "copy"],
                   check=True)
    assert (tmp_path / "copy" / link_path).samefile(tmp_path / "copy/a/file")
    assert (tmp_path / "copy/a").stat().st_mode == file.parent.stat().st_mode


@needs_root
def test_acl_aliases_of_xfs_are_not_copied(shared_cluster, volume, tmp_path):
    image_path = tmp_path / "image"
    image_path.touch()
    os.truncate(image_path, 300 << 20)
    subprocess.run(["/usr/sbin/mkfs.xfs", "-q", image_path], check=True)
    mounted_volume = shared_cluster.mounts[0] / volume[1:]
    with mount_file_system(tmp_path / "xfs", "-o", "loop", image_path) as xfs:
        file = create_file(xfs / "shot/file")
        subprocess.run(["setfacl", "-m", "u:1001:rw", file], check=True)
        subprocess.run(["setfacl", "-m", "d:u:1002:r", file.parent], check=True)
        shared_cluster.run_command("put", "-r", xfs / "shot", volume)
        copy = mounted_volume / "shot/file"
        assert os.listxattr(copy) == ["system.posix_acl_access"]
        # As in a file that 0.6.0 has imported.
        os.setxattr(copy, "trusted.SGI_ACL_FILE", os.getxattr(file, "trusted.SGI_ACL_FILE"))
        subprocess.run(["setfacl", "-b", copy], check=True)
        shared_cluster.run_command("get", "-r", f"{volume}/shot", xfs / "copy")
        (xfs / "vault").mkdir()
        for name in ["first", "second"]:
            create_file(mounted_volume / "shot" / name)
            shared_cluster.run_command("mirror", volume, "--name=a", f"--to-directory={xfs}/vault")
        assert read_acl(xfs / "copy/file") == read_acl(xfs / "vault/shot/file") == read_acl(copy)
        assert read_acl(xfs / "vault/shot/second") == read_acl(mounted_volume / "shot/second")


def test_empty_paths_are_refused(shared_cluster, volume, tmp_path):
    shared_cluster.run_command("snapshot", "create", volume, "monday")
    assert "is empty" in get_error(
        shared_cluster, "snapshot", "restore", volume, "monday", "", f"{volume}/copy")
    (tmp_path / "hosts").write_text("\n".join(f"store{index}" for index in range(14)))
    get_error(shared_cluster, "cluster", "init", "hosts", "", cwd=tmp_path)
    assert os.listdir(tmp_path) == ["hosts"]
