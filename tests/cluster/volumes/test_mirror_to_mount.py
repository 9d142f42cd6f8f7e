"""A mirror's target directory is on a mount."""

import pytest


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
