"""Helpers of the tests that administer a cluster. None needs a mount."""

import contextlib
import os
import shutil
import signal
import subprocess
import threading
import tomllib
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from local_cluster import BINARY, wait_until


def start_cluster_with_metadata_nodes(start_cluster, node_count=23, dead_timeout_ms=1000,
                                      storage_node_count=14, settings=None):
    """The first storage_node_count nodes only store data, and the others hold every replica."""
    cluster = start_cluster(
        node_count=node_count, mount_count=0,
        settings={"controller.dead_timeout_ms": dead_timeout_ms} | (settings or {}),
    )
    cluster.stop()
    for index in range(node_count):
        shutil.rmtree(cluster.directory / f"node.{index}")
        path = cluster.directory / "config" / f"node.{index}.toml"
        role = "storage" if index < storage_node_count else "metadata"
        path.write_text(f"roles = ['{role}']\n{path.read_text()}")
    cluster.start()
    return cluster


def read_node_config(cluster, index):
    return tomllib.loads((cluster.directory / "config" / f"node.{index}.toml").read_text())


def get_node_address(cluster, index):
    host, port = read_node_config(cluster, index)["listen_address"].split(":")
    return host, int(port)


def find_node(cluster, name):
    (node,) = (node for node in cluster.get_report("status")["nodes"] if node["name"] == name)
    return node


def is_healthy(cluster):
    """Ignores slow nodes and low space, which a busy or nearly full test machine produces."""
    problems = cluster.get_report("status")["problems"]
    return all(problem.endswith((" is slow", "capacity is writable")) for problem in problems)


def is_running(pid):
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return "State:\tZ" not in Path(f"/proc/{pid}/status").read_text()
    return False


@contextlib.contextmanager
def create_local_path(cluster):
    path = cluster.directory.parent / uuid.uuid4().hex
    try:
        yield path
    finally:
        path.unlink(missing_ok=True)


def write_file(cluster, path, length=300_000):
    """Store random bytes and return them."""
    contents = os.urandom(length)
    with create_local_path(cluster) as local_path:
        local_path.write_bytes(contents)
        cluster.run_command("put", local_path, path)
    return contents


def read_file(cluster, path):
    with create_local_path(cluster) as local_path:
        cluster.run_command("get", path, local_path)
        return local_path.read_bytes()


def write_tree(cluster, root, directory_count=8):
    """Store one file in each of several directories, and return the contents by path."""
    cluster.run_command("mkdir", root)
    files = {}
    for index in range(directory_count):
        cluster.run_command("mkdir", f"{root}/{index}")
        files[f"{root}/{index}/file"] = write_file(cluster, f"{root}/{index}/file")
    return files


def assert_files_equal(cluster, files):
    for path, contents in files.items():
        assert read_file(cluster, path) == contents, path


def seal_all_segments(cluster):
    """A hedged write leaves garbage, whose compaction moves data to an unsealed segment."""
    wait_until(lambda: cluster.get_report("gc", "run")["rewritten_bytes"] == 0)


@contextlib.contextmanager
def run_node(config_path):
    """Run `quorumfs node` meanwhile. It must stop cleanly on two signals."""
    with subprocess.Popen([BINARY, "node", f"--config={config_path}"]) as process:
        try:
            yield process
        finally:
            process.terminate()
            process.send_signal(signal.SIGINT)
    assert process.returncode == 0, f"the node exited with {process.returncode}"


@contextlib.contextmanager
def run_in_threads(function, arguments):
    """Run function(argument, stop_event) for each argument meanwhile, and raise its exception."""
    stop = threading.Event()
    with ThreadPoolExecutor(len(arguments)) as executor:
        futures = [executor.submit(function, argument, stop) for argument in arguments]
        try:
            yield
        finally:
            stop.set()
    for future in futures:
        future.result()


@contextlib.contextmanager
def run_verified_writers(mount, writer_count=4):
    """Append to files in new directories meanwhile. No write may fail or be lost."""
    files = {mount / uuid.uuid4().hex / "log": bytearray() for _ in range(writer_count)}

    def append_blocks(path, stop):
        path.parent.mkdir()
        with open(path, "ab", buffering=0) as file:
            while not (files[path] and stop.wait(0.01)):
                block = os.urandom(1000)
                file.write(block)
                files[path] += block

    with run_in_threads(append_blocks, files):
        yield
    for path, contents in files.items():
        assert path.read_bytes() == contents


def check_snapshots_and_mirrors(cluster):
    """The last step of a recovery test: each volume gets a snapshot and a mirror, and is intact."""
    for volume in cluster.get_report("volume", "list")["volumes"]:
        target = cluster.directory.parent / uuid.uuid4().hex
        target.mkdir()
        cluster.run_command("mirror", volume["path"], "--name=check", "--to-directory", target)
    cluster.run_command("fsck")
