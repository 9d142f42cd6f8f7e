"""A storage node that reaches only some followers of the controller, and no other process."""

import time

from administration import find_node, get_node_address, write_file
from link_support import enter_network_namespace, run_nft, start_node
from local_cluster import wait_until

NODE_COUNT = 16
# A route check probes 4 of the 8 followers, so it finds one of these.
FOLLOWER_COUNT = 5
ISOLATED_GROUP_ID = 5001
FOLLOWER_GROUP_ID = 5002
# A sealed fragment leaves a silent node that is up after 10 times relocation_delay_ms.
SETTINGS = {"controller.dead_timeout_ms": 10_000, "maintenance.relocation_delay_ms": 1000}
OBSERVATION_SECONDS = 45


def isolate_node(cluster, index, reachable_indexes):
    port = get_node_address(cluster, index)[1]
    ports = ", ".join(str(get_node_address(cluster, i)[1]) for i in [index, *reachable_indexes])
    run_nft(f"""
        add rule inet links faults th dport {port} meta skgid != {FOLLOWER_GROUP_ID} drop
        add rule inet links faults meta skgid {ISOLATED_GROUP_ID} th sport != {port} \
            th dport != {{ {ports} }} drop
    """)


def test_fragments_of_an_unreachable_node_are_rebuilt(start_cluster, tmp_path):
    with enter_network_namespace():
        cluster = start_cluster(node_count=NODE_COUNT, mount_count=0, settings=SETTINGS)
        paths = [f"/frame{index}" for index in range(6)]
        for path in paths:
            write_file(cluster, path, 4 << 20)
        for _ in range(2):
            cluster.run_command("gc", "run")
        controller = cluster.get_report("status")["controller"]
        members = [int(name.removeprefix("node.")) for name in controller["members"]]
        index = max((i for i in range(NODE_COUNT) if i not in members),
                    key=lambda i: find_node(cluster, f"node.{i}")["used_bytes"])
        followers = [i for i in members if f"node.{i}" != controller["leader"]][:FOLLOWER_COUNT]
        for i in [index, *followers]:
            cluster.kill_nodes([i])
            start_node(cluster, i, ISOLATED_GROUP_ID if i == index else FOLLOWER_GROUP_ID)
        wait_until(lambda: all(node["is_responding"] and node["state"] == "up"
                               for node in cluster.get_report("status")["nodes"]))
        cluster.run_command("backfill", "wait")
        time.sleep(5)
        isolate_node(cluster, index, followers)
        time.sleep(OBSERVATION_SECONDS)
        state = find_node(cluster, f"node.{index}")["state"]
        cluster.kill_nodes([i for i in range(NODE_COUNT) if i not in (index, *followers)][:4])
        time.sleep(3)
        unreadable_paths = [path for path in paths if cluster.run_command(
            "get", path, tmp_path / "copy", check=False).returncode != 0]
        assert not unreadable_paths, f"state={state}"
