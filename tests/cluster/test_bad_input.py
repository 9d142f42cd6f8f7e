"""Bad frames and bad starts give clear errors, and leave the cluster and its data intact."""

import os
import re
import socket
import struct
import subprocess
import tomllib

import pytest

from local_cluster import run_quorumfs, wait_until

FRAME_MAGIC = 0x31534651
PROTOCOL_VERSION = 4
HEADER_FORMAT = struct.Struct("<IBBHQQIIII")
CLIENT_METHOD_IDS = {
    100, 101, 105, 110, 111, 200, 201, 202, 208, 209, 220, 300, 307, 308, 314, 316, 400, 401, 402,
    403, 404, 405, 406, 407, 408, 412, 415, 416, 417, 420, 421, 426, 440, 441, 445, 449, 470, 471,
    472, 480, 481, 484, 485, 486, 500, 501, 502, 503, 504, 550, 551, 552, 556, 604, 612,
}


def encode_header(magic=FRAME_MAGIC, version=PROTOCOL_VERSION, kind=1, message_length=0,
                  payload_length=0):
    return HEADER_FORMAT.pack(magic, version, kind, 200, 1, 0, 0, message_length, payload_length, 0)


def encode_empty_request(method_id):
    """The request id equals method_id."""
    header = HEADER_FORMAT.pack(
        FRAME_MAGIC, PROTOCOL_VERSION, 1, method_id, method_id, 0, 0, 0, 0, 0)[:-4]
    checksum = 0xFFFFFFFF
    for byte in header:
        checksum ^= byte
        for _ in range(8):
            checksum = (checksum >> 1) ^ (0x82F63B78 * (checksum & 1))
    return header + struct.pack("<I", checksum ^ 0xFFFFFFFF)


def parse_messages(frames):
    """Return the messages of consecutive frames by request id."""
    messages = {}
    while frames:
        *_, request_id, _, _, message_length, payload_length, _ = HEADER_FORMAT.unpack_from(frames)
        body = frames[HEADER_FORMAT.size:]
        messages[request_id] = body[:message_length]
        frames = body[message_length + payload_length:]
    return messages


def send_with_client_key(cluster, address, request):
    """Return what the node answers to `request` before it closes the TLS connection."""
    secret = (cluster.directory / "client.key").read_text().split()[1]
    command = ["openssl", "s_client", "-quiet", "-connect", address, "-alpn", "qfs",
               "-psk_identity", "client", "-psk", secret]
    return subprocess.run(command, input=request, capture_output=True, timeout=30).stdout


@pytest.fixture
def cluster(start_cluster, tmp_path):
    """A cluster with one file. After the test, the file and every node must be intact."""
    cluster = start_cluster(node_count=14, mount_count=0)
    contents = os.urandom(100_000)
    (tmp_path / "original").write_bytes(contents)
    cluster.run_command("put", tmp_path / "original", "/file")
    pids = [cluster.get_pid(index) for index in range(cluster.node_count)]
    yield cluster
    cluster.start()
    assert [cluster.get_pid(index) for index in range(cluster.node_count)] == pids
    cluster.run_command("get", "/file", tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == contents


def get_node_config_path(cluster):
    return cluster.directory / "config/node.0.toml"


def get_listen_address(cluster):
    return tomllib.loads(get_node_config_path(cluster).read_text())["listen_address"]


def start_edited_node(cluster, old_text, new_text):
    """Run node 0 again with an edited configuration, and return its error output."""
    text = get_node_config_path(cluster).read_text()
    assert old_text in text
    edited_path = cluster.directory / "config/edited.toml"
    edited_path.write_text(text.replace(old_text, new_text))
    result = run_quorumfs("node", "--config", edited_path, check=False, timeout=60)
    assert result.returncode == 1
    return result.stderr


def test_malformed_and_oversized_frames_get_errors(cluster):
    address = get_listen_address(cluster)
    for request, expected_message in [
        (encode_header(magic=7), b"malformed frame: magic is 0x7"),
        (encode_header(version=2), b"protocol version 2"),
        (encode_header(kind=9), b"unknown kind 9"),
        (encode_header(payload_length=2**32 - 1), b"oversized frame"),
        (encode_header(message_length=4) + b"data", b"expected checksum"),
    ]:
        assert expected_message in send_with_client_key(cluster, address, request)

    host, port = address.split(":")
    with socket.create_connection((host, int(port)), timeout=30) as connection:
        connection.sendall(b"GET / HTTP/1.1\r\n\r\n")
        while connection.recv(4096):
            pass
    wait_until(lambda: "TLS handshake failed" in cluster.read_log(0))


def test_client_key_is_refused_for_every_other_method(cluster):
    method_ids = set(range(1, 1000))
    # The malformed last frame makes the node close the connection.
    requests = b"".join(map(encode_empty_request, method_ids)) + encode_header(magic=7)
    messages = parse_messages(send_with_client_key(cluster, get_listen_address(cluster), requests))
    refused_ids = {
        method_id for method_id, message in messages.items()
        if re.search(b"requires the node key|does not serve method", message)
    }
    assert method_ids - refused_ids == CLIENT_METHOD_IDS
    for method_id, name in [
        (103, b"inject_fault"), (203, b"rebuild_fragment"), (204, b"delete_fragments"),
        (303, b"import_group"), (310, b"deliver_raft_batch"), (603, b"remove_node"),
    ]:
        assert name + b" requires the node key" in messages[method_id]


def test_bad_node_starts_name_their_cause(cluster):
    locked = start_edited_node(cluster, 'name = "node.0"', 'name = "second"')
    assert "node.0 is locked by another node" in locked

    port_in_use = start_edited_node(cluster, "../node.0", "../another-directory")
    assert "Address already in use" in port_in_use
    assert get_listen_address(cluster).split(":")[0] in port_in_use

    unknown_key = start_edited_node(cluster, "allow_fault_injection", "alow_fault_injection")
    assert "edited.toml:1" in unknown_key and "alow_fault_injection" in unknown_key

    wrong_type = start_edited_node(cluster, "= true", '= "yes"')
    assert "edited.toml:1" in wrong_type and "allow_fault_injection" in wrong_type

    assert "edited.toml:1" in start_edited_node(cluster, "= true", "= = true")
