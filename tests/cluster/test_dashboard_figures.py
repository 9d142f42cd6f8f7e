"""What an operator reads from the dashboard, in a real browser."""

import os
import time

import pytest

from browser import open_page
from library_support import quorumfs
from local_cluster import wait_until
from test_monitoring import (
    find_free_address, list_node_styles, run_dashboard, run_in_background, store_sealed_file,
    wait_for_state,
)


def test_clients_of_one_process_share_a_row_and_file_gone_is_no_failure(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)
    file_systems = [quorumfs.FileSystem(cluster.config_path) for _ in range(3)]
    files = [system.open(f"/log{index}", "ab") for index, system in enumerate(file_systems)]
    deleted_file = file_systems[0].open("/deleted", "ab")
    cluster.run_command("rm", "/deleted")

    def find_activity_of_all_clients():
        for file in files:
            file.write(b"record")
        with pytest.raises(quorumfs.FileGoneError):
            deleted_file.write(b"record")
        activity = wait_for_state(url, bool)["activity"]
        return activity["active_client_count"] == 3 and "<td>" in page.get_document() and activity

    with run_dashboard(cluster) as (url, _), open_page(url, tmp_path) as page:
        page.set_viewport(390, 800)
        activity = wait_until(find_activity_of_all_clients)
        assert page.evaluate_script("document.querySelector('th').clientWidth") >= 120
    assert activity["failed_writes_per_second"] == 0
    [row] = activity["busiest_clients"]
    assert row["name"].endswith(f":{os.getpid()}")
    assert row["writes_per_second"] == pytest.approx(activity["writes_per_second"])


def test_unreadable_data_and_its_problems_are_on_the_first_screen(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0, arguments=["--partitions", 1])
    store_sealed_file(cluster, tmp_path)
    members = cluster.get_report("status")["partitions"][0]["members"]
    with run_dashboard(cluster) as (url, _), open_page(url, tmp_path / "profile") as page:
        page.set_viewport(1280, 800)
        cluster.kill_nodes([index for index in range(14) if f"node.{index}" not in members])
        wait_until(lambda: "Data unreadable. Writes fail at" in page.get_document())
        assert "without 5 silent nodes" in page.get_document()
        assert page.evaluate_script("problems.getBoundingClientRect().bottom") < 800


def test_selected_text_survives_a_refresh(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)
    with run_dashboard(cluster) as (url, _), open_page(url, tmp_path) as page:
        wait_until(lambda: list_node_styles(page.get_document()))
        page.evaluate_script("getSelection().selectAllChildren(legend.children[3])")
        headline = page.evaluate_script("health.textContent")
        wait_until(lambda: page.evaluate_script("health.textContent") != headline)
        assert "0 dead" in page.evaluate_script("getSelection().toString()")


def test_latency_of_an_unfinished_disk_probe_is_a_lower_bound(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0)
    cluster.run_command("fault", 3, "--disk-delay-ms", 3000)
    with run_dashboard(cluster) as (url, _), open_page(url, tmp_path) as page:
        wait_until(lambda: "disk \u2265 " in page.get_document())
    cluster.run_command("fault", 3, "--clear")


def test_dashboard_waits_for_a_stopped_cluster(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0)
    cluster.stop()
    address = find_free_address()
    with run_in_background(cluster, "dashboard", "--listen", address) as process:
        # Other commands fail after 5 s.
        time.sleep(7)
        cluster.start()
        assert address in process.stdout.readline()
        wait_for_state(f"http://{address}/", lambda state: state["status"]["is_writable"])
