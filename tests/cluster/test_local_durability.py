"""A command syncs a local file before that replaces an older one."""

import re
import subprocess

from local_cluster import BINARY


def check_sync_precedes_rename(destination, *arguments):
    trace = subprocess.run(
        ["strace", "--follow-forks", "--decode-fds=path", "--status=successful",
         "--trace=fsync,/^rename", BINARY, *arguments],
        capture_output=True, text=True, check=True, timeout=120).stderr
    rename = re.search(rf'rename[^"]*"([^"]+)".*"{re.escape(str(destination))}"', trace)
    assert rename, trace
    assert f"<{rename[1]}>)" in trace[:rename.start()], trace


def test_get_syncs_a_replacement(shared_cluster, shared_directories, tmp_path):
    (shared_directories[0] / "frame").write_text("new")
    destination = tmp_path / "frame"
    destination.write_text("old")
    check_sync_precedes_rename(destination, "get", "--config", shared_cluster.config_path,
                               f"/{shared_directories[0].name}/frame", destination)


def test_cluster_init_syncs_its_options(tmp_path):
    hosts = tmp_path / "hosts"
    hosts.write_text("".join(f"127.0.0.{index}\n" for index in range(1, 19)))
    check_sync_precedes_rename(tmp_path / "site/init.toml", "cluster", "init", hosts,
                               tmp_path / "site")
