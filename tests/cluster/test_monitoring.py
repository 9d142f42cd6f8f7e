"""The dashboard in a real browser, and the alert rules against real metrics."""

import contextlib
import functools
import http.server
import json
import os
import re
import socket
import subprocess
import threading
import tomllib
import urllib.error
import urllib.request

import pytest

from local_cluster import BINARY, REPOSITORY_DIRECTORY, wait_until

HOSTILE_NAME = "<img src=x onerror=alert(1)>"


def fetch_text(url, method="GET"):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(urllib.request.Request(url, method=method), timeout=30) as response:
        return response.read().decode()


def find_free_address():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def render_page(url, profile_directory):
    """Return the document after Chromium has run its scripts."""
    command = [
        "chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run",
        "--disable-background-networking", "--disable-component-update", "--disable-sync",
        f"--user-data-dir={profile_directory}", "--virtual-time-budget=1000", "--dump-dom",
        *(["--no-sandbox"] if os.geteuid() == 0 else []), url,
    ]
    return subprocess.run(command, capture_output=True, text=True, timeout=180, check=True).stdout


def list_node_styles(document):
    return re.findall(r'<div class="node (\w+)"', document)


@contextlib.contextmanager
def run_in_background(cluster, *arguments):
    command = [BINARY, *arguments, "--config", cluster.config_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def serve_directory(directory):
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=directory)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}/"
        server.shutdown()


def test_dashboard_shows_faults_latency_and_clients(start_cluster, tmp_path):
    cluster = start_cluster(mount_count=0)
    cluster.kill_nodes([4])
    cluster.run_command("fault", 9, "--network-delay-ms", 300)
    address = find_free_address()
    url = f"http://{address}/"

    def find_complete_state():
        state = json.loads(fetch_text(url + "state.json"))
        is_complete = (state and state["activity"]["writes_per_second"] > 0
                       and state["status"]["nodes"][9]["is_slow"])
        return is_complete and state

    with (run_in_background(cluster, "dashboard", "--listen", address) as dashboard,
          run_in_background(cluster, "bench", "night", "--quiet", "--rate", "50", "--clients", "2",
                            "--duration", "600", "--set", f"client.name='{HOSTILE_NAME}'")):
        assert url in dashboard.stdout.readline()
        state = wait_until(find_complete_state)
        document = render_page(url, tmp_path / "profile")
        for name, path in [("index.html", ""), ("dashboard.js", "dashboard.js")]:
            (tmp_path / name).write_text(fetch_text(url + path))
        with pytest.raises(urllib.error.HTTPError, match="405"):
            fetch_text(url + "state.json", method="DELETE")
        second = cluster.run_command("dashboard", "--listen", address, check=False)
        assert "Address already in use" in second.stderr

    styles = list_node_styles(document)
    assert (len(styles), styles[4]) == (18, "down")
    assert "Degraded at" in document
    assert re.search(r'id="latency" class="figure">[0-9.,]+ ms<', document)
    assert "<td>&lt;img src=x" in document and "<img" not in document

    nodes = state["status"]["nodes"]
    healthy_node = nodes[0] | {"is_slow": False, "is_responding": True, "state": "up"}
    nodes[:] = [healthy_node] * 998 + [nodes[9], nodes[4] | {"state": "dead"}]
    (tmp_path / "state.json").write_text(json.dumps(state))
    with serve_directory(tmp_path) as large_url:
        large_document = render_page(large_url, tmp_path / "profile")
    assert list_node_styles(large_document) == ["up"] * 998 + ["slow", "dead"]


def test_alert_rules_use_exported_metrics_and_have_runbooks(shared_cluster, tmp_path):
    rules = (REPOSITORY_DIRECTORY / "packaging/alerts.yml").read_text()
    runbooks = (REPOSITORY_DIRECTORY / "docs/monitoring.md").read_text()
    assert re.findall(r"alert: (\w+)", rules) == re.findall(r"### (\w+)", runbooks)

    addresses = [tomllib.loads(path.read_text())["metrics_address"]
                 for path in shared_cluster.directory.glob("config/node.*.toml")]
    addresses.append(find_free_address())
    required_names = set(re.findall(r"quorumfs_\w+", rules))

    def list_exported_names():
        text = "".join(fetch_text(f"http://{address}/metrics") for address in addresses)
        return set(re.findall(r"^quorumfs_\w+", text, re.MULTILINE))

    with run_in_background(shared_cluster, "mount", tmp_path, "--foreground",
                           "--metrics-address", addresses[-1]):
        wait_until(tmp_path.is_mount)
        wait_until(lambda: required_names <= list_exported_names())
