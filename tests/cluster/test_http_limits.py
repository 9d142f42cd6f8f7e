"""The HTTP ports need no key, so what a request can make a node store is bounded."""

import socket
import tomllib

import pytest


def test_endless_chunk_header_closes_the_connection(shared_cluster):
    config = tomllib.loads((shared_cluster.directory / "config/node.0.toml").read_text())
    with socket.create_connection(config["metrics_address"].split(":"), timeout=30) as connection:
        connection.sendall(b"GET /metrics HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;")
        # This exceeds the socket buffers of both ends.
        with pytest.raises(ConnectionError):
            connection.sendall(b"x" * (64 << 20))
