"""A cluster with host names, in private network and mount namespaces with a mock DNS server."""

import contextlib
import os
import socket
import struct
import subprocess
import sys
import threading
import time
from pathlib import Path

import pytest

from administration import run_node
from local_cluster import BUILD_DIRECTORY, run_quorumfs, wait_until

sys.path.insert(0, str(BUILD_DIRECTORY / "python"))
import quorumfs  # noqa: E402

HOST_NAMES = [f"store{index}.test" for index in range(14)]
UNSHARE_COMMAND = ["unshare", "--map-root-user", "--net", "--mount"]
DNS_HEADER_BYTES = 12
DNS_TYPE_A = 1


class MockDnsServer:
    """Resolves every name to 127.0.0.1 while is_responding is true."""

    def __init__(self):
        self.is_responding = True
        self.resolved_names = set()
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind(("127.0.0.1", 53))
        threading.Thread(target=self.serve_queries, daemon=True).start()

    def serve_queries(self):
        while True:
            query, sender = self.socket.recvfrom(512)
            if not self.is_responding:
                continue
            labels, offset = [], DNS_HEADER_BYTES
            while length := query[offset]:
                labels.append(query[offset + 1:offset + 1 + length].decode())
                offset += 1 + length
            has_answer = struct.unpack_from("!H", query, offset + 1) == (DNS_TYPE_A,)
            header = query[:2] + struct.pack("!5H", 0x8180, 1, has_answer, 0, 0)
            question = query[DNS_HEADER_BYTES:offset + 5]
            answer = struct.pack("!3HIH4B", 0xC00C, DNS_TYPE_A, 1, 0, 4, 127, 0, 0, 1)
            self.socket.sendto(header + question + answer * has_answer, sender)
            # A lookup ends with the query of type AAAA.
            if not has_answer:
                self.resolved_names.add(".".join(labels))


def configure_namespaces(directory):
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    for name, text in ("resolv.conf", "nameserver 127.0.0.1\n"), ("nsswitch.conf", "hosts: dns\n"):
        (directory / name).write_text(text)
        subprocess.run(["mount", "--bind", directory / name, f"/etc/{name}"], check=True)


def run_outage(directory):
    configure_namespaces(directory)
    dns_server = MockDnsServer()
    hosts, site = directory / "hosts", directory / "site"
    lines = [f"{name}:{7400 + index} name={name}" for index, name in enumerate(HOST_NAMES)]
    hosts.write_text("\n".join(lines))
    run_quorumfs(
        "cluster", "init", hosts, site, "--directory", "data",
        "--set", "storage.journal_bytes=4194304", "--set", "replication.journal_bytes=4194304",
    )
    client_config = site / "client/client.toml"
    with contextlib.ExitStack() as stack:
        for name in HOST_NAMES:
            stack.enter_context(run_node(site / "nodes" / name / "node.toml"))
        run_quorumfs("cluster", "bootstrap", "--partitions", 2, "--config", site / "admin.toml")
        dns_server.resolved_names.clear()
        client = quorumfs.FileSystem(client_config)
        wait_until(lambda: dns_server.resolved_names.issuperset(HOST_NAMES))
        dns_server.is_responding = False

        # Exceeds TCP_USER_TIMEOUT, so the nodes must connect to each other again.
        subprocess.run(["ip", "link", "set", "lo", "down"], check=True)
        time.sleep(5)
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)

        def create_file():
            with contextlib.suppress(OSError):
                return client.open("/file", "w+b")

        with wait_until(create_file, timeout=20) as file:
            for length in (100, 4 << 20):
                contents = os.urandom(length)
                assert file.pread(length, file.append(contents)) == contents

        result = run_quorumfs("ls", "/", "--config", client_config, check=False)
        assert result.returncode == 1 and "DNS lookup" in result.stderr, result.stderr


def test_writes_need_no_dns_and_a_new_client_reports_the_outage(tmp_path):
    if subprocess.run([*UNSHARE_COMMAND, "true"], capture_output=True).returncode != 0:
        pytest.skip("namespaces are unavailable")
    subprocess.run([*UNSHARE_COMMAND, sys.executable, __file__, tmp_path], check=True)


if __name__ == "__main__":
    run_outage(Path(sys.argv[1]))
