"""The file commands treat paths as their namesakes do."""

import os

import pytest


@pytest.mark.parametrize("command", ["mv", "put"])
def test_missing_destination_with_a_trailing_slash_accepts_only_a_directory(
        shared_cluster, shared_directories, command):
    directory = shared_directories[0]
    (directory / "tree").mkdir()
    (directory / "tree/frame").write_text("data")
    arguments, root = (["mv"], directory.name) if command == "mv" else (["put", "-r"], directory)
    destination = f"{directory.name}/new/"
    result = shared_cluster.run_command(*arguments, f"{root}/tree/frame", destination, check=False)
    assert result.returncode == 1 and not (directory / "new").exists()
    (directory / "file").write_text("old")
    for source in ("tree", "tree/frame"):
        result = shared_cluster.run_command(*arguments, f"{root}/{source}",
                                            f"{directory.name}/file/", check=False)
        assert result.returncode == 1 and (directory / "file").read_text() == "old"
    shared_cluster.run_command(*arguments, f"{root}/tree", destination)
    assert (directory / "new/frame").read_text() == "data"


def test_put_follows_a_symlink_as_cp_does(shared_cluster, shared_directories):
    directory = shared_directories[0]
    (directory / "frame").write_text("old")
    (directory / "latest").symlink_to("frame")
    shared_cluster.run_command("put", "-", f"{directory.name}/latest", input="new")
    assert [(directory / name).read_text() for name in ("frame", "latest")] == ["new", "new"]
    (directory / "frame").unlink()
    result = shared_cluster.run_command(
        "put", "-", f"{directory.name}/latest", input="new", check=False)
    assert result.returncode == 1 and os.readlink(directory / "latest") == "frame"
