"""A failure of a directory must not make a mirror forget the stale files below it."""

import os

import pytest


def replace_file(paths, text):
    """Like `tar x` of an archive with a fixed mtime."""
    for path in paths:
        path.unlink(missing_ok=True)
    paths[0].write_text(text)
    os.utime(paths[0], (1, 1))
    for path in paths[1:]:
        os.link(paths[0], path)


@pytest.mark.parametrize("names", [["a/b/version"], ["a/b/version", "z"], ["0", "a/b/version"]])
def test_run_after_the_failure_of_a_directory_has_the_replaced_file(
    shared_cluster, tmp_path, names
):
    volume = shared_cluster.mounts[0] / tmp_path.name
    shared_cluster.run_command("volume", "create", f"/{volume.name}")
    (volume / "a/b").mkdir(parents=True)
    arguments = ["mirror", f"/{volume.name}", "--name=vault", "--to-directory", tmp_path]
    replace_file([volume / name for name in names], "1.0")
    shared_cluster.run_command(*arguments)
    replace_file([volume / name for name in names], "2.0")

    (tmp_path / "a/.quorumfs-mirror").mkdir()
    result = shared_cluster.run_command(*arguments, check=False)
    assert result.returncode == 1 and "another volume, file system or mirror" in result.stderr
    (tmp_path / "a/.quorumfs-mirror").rmdir()

    shared_cluster.run_command(*arguments)
    assert {(tmp_path / name).read_text() for name in names} == {"2.0"}
