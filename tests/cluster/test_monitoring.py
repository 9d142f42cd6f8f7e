"""The dashboard in a real browser, and the alert rules in a real Prometheus."""

import contextlib
import functools
import http.server
import itertools
import json
import os
import re
import signal
import socket
import subprocess
import threading
import tomllib
import urllib.error
import urllib.parse
import urllib.request

import pytest

from administration import seal_all_segments
from browser import open_page
from local_cluster import BINARY, REPOSITORY_DIRECTORY, wait_until

RULES_PATH = REPOSITORY_DIRECTORY / "packaging/alerts.yml"
HOSTILE_NAME = "<img src=x onerror=alert(1)>"


def fetch_text(url, method="GET"):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(urllib.request.Request(url, method=method), timeout=30) as response:
        return response.read().decode()


def find_free_address():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


def render_page(url, profile_directory):
    """Return the document once the page has shown a state."""
    with open_page(url, profile_directory) as page:
        wait_until(lambda: list_node_styles(page.get_document()))
        return page.get_document()


def read_figures(document):
    return dict(re.findall(r'id="(\w+)" class="figure[^>]*>([^<]*)<', document))


def list_node_styles(document):
    return re.findall(r'<div class="node (\w+)"', document)


@contextlib.contextmanager
def run_process(command):
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


def run_in_background(cluster, *arguments):
    return run_process([BINARY, *arguments, "--config", cluster.config_path])


@contextlib.contextmanager
def serve_directory(directory):
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=directory)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}/"
        server.shutdown()


@contextlib.contextmanager
def run_dashboard(cluster):
    """Yield the page's URL and the server's process."""
    address = find_free_address()
    with run_in_background(cluster, "dashboard", "--listen", address) as process:
        assert address in process.stdout.readline()
        yield f"http://{address}/", process


def wait_for_state(url, predicate):
    def find_state():
        state = json.loads(fetch_text(url + "state.json"))
        return state and predicate(state) and state

    return wait_until(find_state)


def store_sealed_file(cluster, directory):
    (directory / "input").write_bytes(os.urandom(1 << 20))
    cluster.run_command("put", directory / "input", "/file")
    seal_all_segments(cluster)


def list_metrics_addresses(cluster):
    return [tomllib.loads(path.read_text())["metrics_address"]
            for path in cluster.directory.glob("config/node.*.toml")]


def test_dashboard_shows_faults_latency_and_clients(start_cluster, tmp_path):
    cluster = start_cluster(mount_count=0)
    cluster.kill_nodes([4])
    cluster.run_command("fault", 9, "--network-delay-ms", 300)
    cluster.run_command("fault", 11, "--disk-delay-ms", 1500)

    def find_complete_state():
        state = json.loads(fetch_text(url + "state.json"))
        is_complete = (state and state["activity"]["writes_per_second"] > 0
                       and state["status"]["nodes"][9]["slow_causes"] == ["network"]
                       and state["status"]["nodes"][11]["slow_causes"] == ["disk"])
        return is_complete and state

    with (run_dashboard(cluster) as (url, _),
          run_in_background(cluster, "bench", "night", "--quiet", "--rate", "50", "--clients", "2",
                            "--duration", "600", "--set", f"client.name='{HOSTILE_NAME}'")):
        state = wait_until(find_complete_state)
        document = render_page(url, tmp_path / "profile")
        for name, path in [("index.html", ""), ("dashboard.js", "dashboard.js")]:
            (tmp_path / name).write_text(fetch_text(url + path))
        with pytest.raises(urllib.error.HTTPError, match="405"):
            fetch_text(url + "state.json", method="DELETE")
        address = urllib.parse.urlsplit(url).netloc
        second = cluster.run_command("dashboard", "--listen", address, check=False)
        assert "Address already in use" in second.stderr

    styles = list_node_styles(document)
    assert (len(styles), styles[4]) == (18, "down")
    assert "Degraded at" in document
    assert state["status"]["nodes"][11]["round_trip_ms"] > 0
    assert "a disk of node.11 is slow" in state["status"]["problems"]
    assert re.search(r">~ node.11 \([a-z, ]*disk\)<", document)
    assert re.search(r'id="latency" class="figure">[0-9.,]+ ms<', document)
    assert "<td>&lt;img src=x" in document and "<img" not in document

    nodes = state["status"]["nodes"]
    healthy_node = nodes[0] | {"is_slow": False, "is_responding": True, "state": "up"}
    nodes[:] = [healthy_node] * 998 + [nodes[9], nodes[4] | {"state": "dead"}]
    nodes[:] = [node | {"name": f"storage-london-{index:04}.render.example"}
                for index, node in enumerate(nodes)]
    state["status"]["backfill"] |= {"repair_bytes": 3 << 30, "unknown_partition_count": 0}
    (tmp_path / "state.json").write_text(json.dumps(state))
    with serve_directory(tmp_path) as large_url:
        large_document = render_page(large_url, tmp_path / "profile")
    assert list_node_styles(large_document) == ["up"] * 998 + ["slow", "dead"]
    assert ">~ \u20260998\u2026 (network)<" in large_document
    assert read_figures(large_document)["repair"].endswith("3 GiB")


def test_dashboard_shows_lost_redundancy_and_a_stopped_cluster(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)
    store_sealed_file(cluster, tmp_path)
    with run_dashboard(cluster) as (url, _):
        cluster.kill_nodes([1, 5, 9])
        wait_for_state(url, lambda state: state["status"]["backfill"]["lowest_shard_count"] == 11)
        wait_until(lambda: read_figures(render_page(url, tmp_path / "profile"))["redundancy"]
                   == "11 of 14")
        cluster.stop()
        wait_for_state(url, lambda state: state["status"]["capacity"]["capacity_bytes"] == 0)
        document = render_page(url, tmp_path / "profile")
    assert "Unknown: no node answers" in document
    assert list(read_figures(document).values()) == ["unknown"] * 6


def test_dashboard_page_withdraws_its_figures_while_the_server_hangs(shared_cluster, tmp_path):
    with run_dashboard(shared_cluster) as (url, dashboard), open_page(url, tmp_path) as page:
        wait_until(lambda: read_figures(page.get_document()).get("capacity", "").endswith("used"))
        dashboard.send_signal(signal.SIGSTOP)
        try:
            wait_until(lambda: ">Unknown: " in page.get_document())
            assert list(read_figures(page.get_document()).values()) == ["unknown"] * 6
        finally:
            dashboard.send_signal(signal.SIGCONT)
        wait_until(lambda: ">Unknown: " not in page.get_document())


def test_dashboard_ranks_a_short_lived_client_and_a_mount(start_cluster, tmp_path):
    cluster = start_cluster()
    (tmp_path / "input").write_bytes(os.urandom(1 << 20))
    mount_name = f"{socket.gethostname()}:{cluster.get_pid(0, role='client')}"

    def find_activity_of_both():
        cluster.run_command("put", tmp_path / "input", "/large")
        with open(cluster.mounts[0] / "small", "ab", buffering=0) as small_file:
            for _ in range(20):
                small_file.write(b"x")
        activity = wait_for_state(url, bool)["activity"]
        names = [client["name"] for client in activity["busiest_clients"]]
        return len(names) > 1 and names[0] == mount_name and activity

    with run_dashboard(cluster) as (url, _):
        busiest_client = wait_until(find_activity_of_both)["busiest_clients_by_bytes"][0]
    assert busiest_client["name"] != mount_name
    assert busiest_client["written_bytes_per_second"] == pytest.approx((1 << 20) / 5)


def test_dashboard_marks_client_figures_as_partial_while_a_node_is_silent(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0,
                            settings={"controller.down_timeout_ms": 200_000})
    with run_dashboard(cluster) as (url, _):
        cluster.kill_nodes([1, 5, 9])
        wait_for_state(url, lambda state: len(state["status"]["slow_nodes"]) >= 3
                       and not state["status"]["nodes"][9]["is_responding"])
        document = render_page(url, tmp_path / "profile")
    assert read_figures(document)["writes"] == "\u2265 0/s"
    assert "Writes fail at" in document


def test_alert_rules_use_exported_metrics_and_have_runbooks(shared_cluster, tmp_path):
    rules = RULES_PATH.read_text()
    runbooks = (REPOSITORY_DIRECTORY / "docs/monitoring.md").read_text()
    assert re.findall(r"alert: (\w+)", rules) == re.findall(r"### (\w+)", runbooks)

    addresses = [*list_metrics_addresses(shared_cluster), find_free_address()]
    required_names = set(re.findall(r"quorumfs_\w+", rules))
    # Only a volume with limits exports them.
    shared_cluster.run_command("volume", "create", "/limited")
    shared_cluster.run_command("volume", "set", "/limited", "--bytes", "1G", "--inodes", 100)

    def list_exported_names():
        text = "".join(fetch_text(f"http://{address}/metrics") for address in addresses)
        return set(re.findall(r"^quorumfs_\w+", text, re.MULTILINE))

    with run_in_background(shared_cluster, "mount", tmp_path, "--foreground",
                           "--metrics-address", addresses[-1]):
        wait_until(tmp_path.is_mount)
        wait_until(lambda: required_names <= list_exported_names())
    shared_cluster.run_command("volume", "delete", "/limited")


def test_prometheus_raises_the_redundancy_alerts_as_nodes_fail(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--partitions", 1])
    store_sealed_file(cluster, tmp_path)
    status = cluster.get_report("status")
    controller, partition = ({int(name.removeprefix("node.")) for name in group["members"]}
                             for group in (status["controller"], status["partitions"][0]))
    # Both groups keep their quorum without the first five. The sixth ends only the controller's.
    indexes = next([*five, sixth] for five in map(set, itertools.combinations(range(14), 5))
                   for sixth in controller - five
                   if len(five & controller) == 4 and len((five | {sixth}) & partition) <= 4)
    (tmp_path / "prometheus.yml").write_text(json.dumps({
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": [str(RULES_PATH)],
        "scrape_configs": [{"job_name": "quorumfs",
                            "static_configs": [{"targets": list_metrics_addresses(cluster)}]}],
    }))
    address = find_free_address()

    def query_series(expression):
        query = urllib.parse.urlencode({"query": expression})
        try:
            text = fetch_text(f"http://{address}/api/v1/query?{query}")
        except urllib.error.URLError:
            return []
        return [series["metric"] for series in json.loads(text)["data"]["result"]]

    def list_alerts():
        return {labels["alertname"].removeprefix("Quorumfs")
                for labels in query_series('ALERTS{alertname=~"Quorumfs(Redundancy|Data).*"}')}

    with run_process(["prometheus", f"--config.file={tmp_path}/prometheus.yml",
                      f"--storage.tsdb.path={tmp_path}/data", f"--web.listen-address={address}"]):
        wait_until(lambda: query_series("sum(up) == 14") and not query_series("ALERTS"))
        cluster.kill_nodes(indexes[:3])
        wait_until(lambda: list_alerts() == {"RedundancyLow"})
        cluster.kill_nodes(indexes[3:5])
        wait_until(lambda: list_alerts() == {"RedundancyLow", "DataUnavailable"})
        cluster.kill_nodes(indexes[5:])
        wait_until(lambda: list_alerts() == {"RedundancyLow", "DataUnavailable",
                                             "RedundancyUnknown"})
        cluster.kill_nodes(partition - set(indexes))
        wait_until(lambda: list_alerts() == {"RedundancyUnknown"})


# The series that make each alert fire, in promtool's notation, and their healthy values.
ALERT_INPUTS = {
    "BackfillLate": ("backfill_oldest_age_seconds", "301x30", "300x30"),
    "RedundancyLow": ("most_missing_shards", "3x30", "2x30"),
    "DataUnavailable": ("unavailable_segments", "1x30", "0x30"),
    "RedundancyUnknown": ('redundancy_known{partition="1"}', "0x30", "1x30"),
    "GroupLeaderless": ("raft_leaders", "2x30", "3x30"),
    "NodeDown": ('controller_nodes{state="down"}', "1x30", "0x30"),
    "NodeSlow": ("client_slow_nodes_total", "0+5x30", "0+1x30"),
    "DiskFailed": ("storage_failed_disks", "1x30", "0x30"),
    "CapacityLow": ("controller_writable_bytes", "14x30", "16x30"),
    "SnapshotOverdue": ("volume_newest_snapshot_time_seconds", "0x30", "0+60x30"),
    "SnapshotDamaged": ("volume_damaged_snapshots", "1x30", "0x30"),
}


@pytest.mark.parametrize("alert_name", ALERT_INPUTS)
def test_each_fault_fires_only_its_alert(alert_name, tmp_path):
    values = {"controller_partitions": "2x30", 'redundancy_known{partition="0"}': "1x30",
              "controller_capacity_bytes": "100x30", "volume_snapshot_interval_seconds": "120x30"}
    for name, (series, faulty_values, healthy_values) in ALERT_INPUTS.items():
        values[series] = faulty_values if name == alert_name else healthy_values
    (tmp_path / "test.yml").write_text(json.dumps({"rule_files": [str(RULES_PATH)], "tests": [{
        "interval": "1m",
        "input_series": [{"series": f"quorumfs_{series}", "values": values[series]}
                         for series in values],
        "promql_expr_test": [{
            "expr": 'count by (alertname) (ALERTS{alertstate="firing"})', "eval_time": "25m",
            "exp_samples": [{"labels": f'{{alertname="Quorumfs{alert_name}"}}', "value": 1}],
        }],
    }]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "test.yml"], check=True)
