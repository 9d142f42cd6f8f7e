"""Drops packets between processes with nftables, in a private network namespace.

A process is identified by its group id. Each connection is marked with the group id of the process
that opened it, and its other end is identified by the listening port.
"""

import contextlib
import shutil
import subprocess
from collections.abc import Iterator

_FIRST_NODE_GROUP = 60000
_FIRST_CLIENT_GROUP = 61000


def get_node_group(node: int) -> int:
    return _FIRST_NODE_GROUP + node


def get_client_group(client: int) -> int:
    return _FIRST_CLIENT_GROUP + client


def can_create_namespace() -> bool:
    return bool(shutil.which("nft")) and subprocess.run(
        ["unshare", "--net", "nft", "add", "table", "ip", "probe"], capture_output=True
    ).returncode == 0


class Network:
    def __init__(self, first_port: int, node_count: int, client_count: int) -> None:
        """Must run in a new network namespace. Node N listens on `first_port` + N."""
        if "<LOOPBACK>" not in subprocess.check_output(["ip", "link", "show", "lo"], text=True):
            raise RuntimeError("loopback is up: run network faults under `unshare --net`")
        self._first_port = first_port
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        groups = [*map(get_node_group, range(node_count))]
        groups += map(get_client_group, range(client_count))
        marks = ", ".join(f"{group} : {group}" for group in groups)
        # Dropping at input is silent. Dropping at output would report an error to the sender.
        _run_nft(f"""
            table ip faults {{
              chain mark_connections {{
                type filter hook output priority 0
                ct state new ct mark set meta skgid map {{ {marks} }}
              }}
              chain drop_packets {{ type filter hook input priority 0; }}
            }}""")

    @contextlib.contextmanager
    def drop_packets(
        self, directions: list[tuple[list[int], list[int]]], percent: int = 100
    ) -> Iterator[None]:
        """Each direction is (sender groups, receiver groups)."""
        verdict = "drop" if percent == 100 else f"numgen random mod 100 < {percent} drop"
        rules = []
        for senders, receivers in directions:
            for direction, port, openers, listeners in (
                ("original", "dport", senders, receivers), ("reply", "sport", receivers, senders)
            ):
                ports = {
                    self._first_port + group - _FIRST_NODE_GROUP
                    for group in listeners if group < _FIRST_CLIENT_GROUP
                }
                if ports:
                    rules.append(
                        f"add rule ip faults drop_packets ct direction {direction} "
                        f"ct mark {set(openers)} meta l4proto {{ tcp, udp }} "
                        f"th {port} {ports} {verdict}"
                    )
        _run_nft("\n".join(rules))
        try:
            yield
        finally:
            _run_nft("flush chain ip faults drop_packets")


def _run_nft(script: str) -> None:
    subprocess.run(["nft", "--file", "-"], input=f"{script}\n", text=True, check=True)
