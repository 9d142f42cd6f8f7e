"""The steps of docs/deployment.md, with every machine on one loopback address."""

import contextlib
import random
import shutil
import stat
import tomllib

from administration import run_node
from local_cluster import run_quorumfs, wait_until


def generate_files(tmp_path):
    """Return the output directory of `cluster init`, and the lines of the host list."""
    host = "127." + ".".join(str(random.randint(1, 254)) for _ in range(3))
    lines = [f"{host}:{21000 + 2 * i} name=store{i} rack=r{i % 7}" for i in range(14)]
    (tmp_path / "hosts").write_text("\n".join(lines))
    output = tmp_path / "output"
    run_quorumfs(
        "cluster", "init", tmp_path / "hosts", output, "--directory", "data", "--metrics",
        "--set", "storage.journal_bytes=4194304", "--set", "replication.journal_bytes=4194304",
    )
    return output, lines


def test_generated_files_start_a_cluster(tmp_path):
    output, lines = generate_files(tmp_path)
    assert {stat.S_IMODE(path.stat().st_mode) for path in output.rglob("*.key")} == {0o600}
    admin = ["--config", output / "admin.toml"]
    client = ["--config", output / "client/client.toml"]
    bootstrap = ["cluster", "bootstrap", "--partitions", 2]

    with contextlib.ExitStack() as stack:
        for index in range(13):
            stack.enter_context(run_node(output / f"nodes/store{index}/node.toml"))
        result = run_quorumfs(*bootstrap, *admin, "--timeout", 5, check=False)
        assert result.returncode == 1 and "does not answer" in result.stderr
        stack.enter_context(run_node(output / "nodes/store13/node.toml"))
        assert "client key" in run_quorumfs(*bootstrap, *client, check=False).stderr
        run_quorumfs(*bootstrap, *admin)
        assert "already" in run_quorumfs(*bootstrap, *admin, check=False).stderr

        run_quorumfs("put", tmp_path / "hosts", "/hosts", *client)
        run_quorumfs("get", "/hosts", tmp_path / "copy", *client)
        assert (tmp_path / "copy").read_text() == "\n".join(lines)


def test_bootstrap_is_repeated_after_a_failed_disk_is_replaced(tmp_path):
    output, _ = generate_files(tmp_path)
    admin = ["--config", output / "admin.toml"]
    bootstrap = ["cluster", "bootstrap", *admin, "--partitions"]
    failed_directory = output / "nodes/store0/data"
    with contextlib.ExitStack() as stack:
        for index in range(1, 14):
            stack.enter_context(run_node(output / f"nodes/store{index}/node.toml"))
        with run_node(output / "nodes/store0/node.toml"):
            wait_until((failed_directory / "replication/journal").exists)
            # The node cannot replace a directory with the file of that name.
            (failed_directory / "cluster_map").mkdir()
            assert run_quorumfs(*bootstrap, 2, check=False).returncode == 1
        shutil.rmtree(failed_directory)
        failed_directory.mkdir()
        stack.enter_context(run_node(output / "nodes/store0/node.toml"))
        run_quorumfs(*bootstrap, 2)
        run_quorumfs("put", tmp_path / "hosts", "/hosts", *admin)


def test_repeated_init_keeps_the_keys_and_adds_hosts(tmp_path):
    hosts, output = tmp_path / "hosts", tmp_path / "output"
    hosts.write_text("".join(f"store{index}.invalid\n" for index in range(13)))
    result = run_quorumfs("cluster", "init", hosts, output, check=False)
    assert "needs 14 nodes with the storage role" in result.stderr and not output.exists()
    for index in (13, 14):
        hosts.write_text(f"{hosts.read_text()}store{index}.invalid\n")
        run_quorumfs("cluster", "init", hosts, output)
    assert len({path.read_bytes() for path in output.rglob("node.key")}) == 1
    config = tomllib.loads((output / "nodes/store14.invalid/node.toml").read_text())
    assert config["listen_address"] == "0.0.0.0:7400"
    assert config["advertised_address"] == "store14.invalid:7400"


def test_documented_key_replacement_changes_only_the_keys(tmp_path):
    hosts, output = tmp_path / "hosts", tmp_path / "output"
    hosts.write_text("".join(f"store{index}.invalid\n" for index in range(14)))
    run_quorumfs("cluster", "init", hosts, output, "--name", "huxley", "--port", 8000)
    old_contents = {path: path.read_bytes() for path in output.rglob("*") if path.is_file()}
    key_paths = {*output.rglob("node.key"), *output.rglob("client.key")}
    for path in key_paths:
        path.unlink()
    run_quorumfs("cluster", "init", hosts, output)
    assert {path for path in old_contents if path.read_bytes() != old_contents[path]} == key_paths


def test_repeated_init_keeps_the_earlier_options(tmp_path):
    hosts, output = tmp_path / "hosts", tmp_path / "output"
    hosts.write_text("".join(f"store{index}.invalid\n" for index in range(14)))

    def run_init(*options):
        run_quorumfs("cluster", "init", hosts, output, *options)
        return tomllib.loads((output / "nodes/store0.invalid/node.toml").read_text())

    expected = run_init(
        "--name", "huxley", "--port", 8000, "--metrics", "--directory", "/a", "--directory", "/b",
        "--set", "storage.journal_bytes=4194304", "--set", "controller.dead_timeout_ms=9000")
    assert run_init() == expected
    expected["controller"]["dead_timeout_ms"] = 7000
    del expected["metrics_address"]
    assert run_init("--no-metrics", "--set", "controller.dead_timeout_ms=7000") == expected
    assert run_init() == expected
    (output / "init.toml").unlink()
    assert run_init()["cluster_name"] == "huxley"
