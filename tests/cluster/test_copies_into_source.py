"""`put` and `get` refuse a destination that is their source, or inside it, on a mount."""

import subprocess

import pytest


@pytest.mark.parametrize("source, destination", [
    ("shots", "shots"), ("shots", "."), ("shots/.", "shots/empty"), ("shots", "link/new/"),
    ("shots/frame", "shots"),
])
@pytest.mark.parametrize("command", ["put", "get"])
def test_copy_into_its_source_is_refused(shared_cluster, shared_directories, command, source,
                                         destination):
    directory = shared_directories[0]
    (directory / "shots/empty").mkdir(parents=True)
    (directory / "link").symlink_to("shots/empty")
    roots = [directory, f"/{directory.name}"]
    source_root, destination_root = roots if command == "put" else reversed(roots)
    with open(directory / "shots/frame", "wb", buffering=0) as frame:
        result = shared_cluster.run_command(
            command, "-r", f"{source_root}/{source}", f"{destination_root}/{destination}",
            check=False, timeout=30)
        assert result.returncode == 1 and "invalid_argument" in result.stderr
        frame.write(b"not fenced")
    assert sorted(path.name for path in (directory / "shots").rglob("*")) == ["empty", "frame"]


def test_root_is_copied_only_to_another_cluster(shared_cluster, shared_directories, start_cluster):
    cluster = start_cluster(node_count=14)
    (cluster.mounts[0] / "frame").write_text("data")
    result = cluster.run_command("get", "-r", "/", cluster.mounts[0] / "copy", check=False,
                                 timeout=30)
    assert result.returncode == 1 and "invalid_argument" in result.stderr
    directory = shared_directories[0]
    cluster.run_command("get", "-r", "/", directory / "first")
    shared_cluster.run_command("put", "-r", cluster.mounts[0], f"/{directory.name}/second")
    for name in ("first", "second"):
        assert (directory / name / "frame").read_text() == "data"


def test_put_skips_its_destination_below_a_mount_point_in_the_source(
        shared_cluster, shared_directories, tmp_path):
    directory = shared_directories[0]
    (directory / "frame").write_text("data")
    (tmp_path / "mount").mkdir()
    if subprocess.run(["mount", "--bind", directory, tmp_path / "mount"]).returncode != 0:
        pytest.skip("bind mounts are not permitted")
    try:
        result = shared_cluster.run_command("put", "-r", tmp_path, f"/{directory.name}/copy",
                                            check=False, timeout=30)
    finally:
        subprocess.run(["umount", "--lazy", tmp_path / "mount"], check=True)
    assert result.returncode == 1 and "is the destination of this copy" in result.stderr
    assert sorted(path.name for path in (directory / "copy").rglob("*")) == ["frame", "mount"]
