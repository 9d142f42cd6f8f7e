"""A mirror's target directory is on a mount."""

import os
import shutil

import pytest

from test_mirror_update_in_place import create_volume


@pytest.mark.parametrize("is_in_source", [False, True])
def test_run_does_not_enter_a_volume_in_its_target(shared_cluster, tmp_path, is_in_source):
    source, target = (shared_cluster.mounts[0] / f"{tmp_path.name}-{role}" for role in "ab")
    for path in [source, target]:
        shared_cluster.run_command("volume", "create", f"/{path.name}")
    arguments = ["mirror", f"/{source.name}", "--name=vault", "--to-directory", target]
    shared_cluster.run_command(*arguments)
    shared_cluster.run_command("volume", "create", f"/{target.name}/other")
    (target / "other/file").write_text("only copy")
    if is_in_source:
        (source / "other").mkdir()

    assert "busy" in shared_cluster.run_command(*arguments, check=False).stderr
    assert (target / "other/file").read_text() == "only copy"


@pytest.mark.parametrize("change", ["unlink", "rename", "rmtree"])
def test_run_does_not_enter_a_volume_that_replaces_a_directory(shared_cluster, change):
    source, target = create_volume(shared_cluster), create_volume(shared_cluster)
    arguments = ["mirror", f"/{source.name}", "--name=vault", "--to-directory", target]
    (source / "shot").mkdir()
    (source / "shot/scene").write_text("version 1")
    shared_cluster.run_command(*arguments)
    shutil.rmtree(target / "shot")
    shared_cluster.run_command("volume", "create", f"/{target.name}/shot")
    (target / "shot/scene").write_text("only copy")
    if change == "unlink":
        (source / "shot/scene").unlink()
    elif change == "rename":
        (source / "shot/scene").rename(source / "scene")
    elif change == "rmtree":
        shutil.rmtree(source / "shot")
    shared_cluster.run_command(*arguments, check=False)
    assert [path.read_text() for path in (target / "shot").iterdir()] == ["only copy"]


@pytest.mark.parametrize("change", ["rename", "swap", "replace"])
def test_run_keeps_the_mirror_of_a_nested_volume(shared_cluster, tmp_path, change):
    source = create_volume(shared_cluster)
    outer = ["mirror", f"/{source.name}", "--name=vault", "--to-directory", tmp_path]
    shared_cluster.run_command("volume", "create", f"/{source.name}/shot")
    (source / "shot/scene").write_text("only copy")
    (source / "scene").write_text("other")
    os.link(source / "scene", source / "kept")
    shared_cluster.run_command(*outer)
    inner = shared_cluster.run_command("mirror", f"/{source.name}/shot", "--name=vault",
                                       "--to-directory", tmp_path / "shot")
    if change == "replace":
        snapshot = inner.stdout.split()[1].rstrip(":")
        shared_cluster.run_command("snapshot", "release", f"/{source.name}/shot", snapshot,
                                   "mirror-vault")
        shared_cluster.run_command("snapshot", "delete", f"/{source.name}/shot", snapshot)
        (source / "shot/scene").unlink()
        shared_cluster.run_command("volume", "delete", f"/{source.name}/shot")
    else:
        (source / "shot").rename(source / "shot.old")
    if change != "rename":
        (source / "shot").mkdir()
        os.link(source / "scene", source / "shot/scene")
    shared_cluster.run_command(*outer, check=False)
    assert "only copy" in [path.read_text() for path in tmp_path.rglob("scene")]
