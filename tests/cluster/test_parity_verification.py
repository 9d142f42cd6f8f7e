"""A shard has wrong bytes and a valid page checksum, as after a memory error."""

import struct

from administration import read_file, seal_all_segments, write_file
from checksum import compute_crc32c
from local_cluster import wait_until

BLOCK_LENGTH = 4092
# Shards of this file bypass the journal, so they are in their fragment files at once.
FILE_LENGTH = 3 << 20


def encode_first_page(segment, shard_index, block):
    identity = struct.pack("<3Q", int(segment["segment_id"], 16), shard_index, 0)
    return block + struct.pack("<I", compute_crc32c(identity + block))


def get_segment(cluster):
    (segment,) = cluster.get_report("inspect", "/file")["segments"]
    return segment


def get_node_index(segment, shard_index):
    (name,) = (location["node"] for location in segment["locations"]
               if location["shard_index"] == shard_index)
    return int(name.removeprefix("node."))


def find_fragment_path(cluster, segment, shard_index):
    node_directory = cluster.directory / f"node.{get_node_index(segment, shard_index)}"
    (path,) = node_directory.glob(f"**/fragments/*/{segment['segment_id']}.{shard_index}")
    return path


def store_file_with_wrong_shard(cluster):
    """Leave the cluster stopped, with a wrong bit in shard 0. Return the contents and segment."""
    contents = write_file(cluster, "/file", FILE_LENGTH)
    seal_all_segments(cluster)
    cluster.run_command("backfill", "wait")
    segment = get_segment(cluster)
    cluster.stop()
    with open(find_fragment_path(cluster, segment, 0), "r+b") as fragment:
        block = bytearray(fragment.read(BLOCK_LENGTH))
        assert block + fragment.read(4) == encode_first_page(segment, 0, block)
        block[100] ^= 1
        fragment.seek(0)
        fragment.write(encode_first_page(segment, 0, block))
    return contents, segment


def is_wrong_shard_logged(cluster, segment):
    message = f"shard 0 on node.{get_node_index(segment, 0)} differs from the others"
    return any(message in cluster.read_log(index) for index in range(cluster.node_count))


def test_rebuild_does_not_decode_from_a_wrong_shard(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0, settings={
        "storage.scrub_bytes_per_second": 0, "maintenance.reclamation_interval_ms": 3_600_000})
    contents, segment = store_file_with_wrong_shard(cluster)
    paths = [find_fragment_path(cluster, segment, shard_index) for shard_index in (10, 11)]
    expected_blocks = [path.read_bytes()[:BLOCK_LENGTH] for path in paths]
    # While nodes are still starting, a rebuild may have only ten sources.
    cluster.start()
    cluster.run_command("backfill", "wait")
    for path in paths:
        path.unlink()

    cluster.run_command("backfill", "wait")
    assert [path.read_bytes()[:BLOCK_LENGTH] for path in paths] == expected_blocks
    assert read_file(cluster, "/file") == contents


def test_scrub_has_a_segment_with_a_wrong_shard_rewritten(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=0, settings={
        "storage.scrub_interval_ms": 1000, "maintenance.reclamation_interval_ms": 500})
    contents, segment = store_file_with_wrong_shard(cluster)

    cluster.start()
    wait_until(lambda: is_wrong_shard_logged(cluster, segment))
    wait_until(lambda: get_segment(cluster)["segment_id"] != segment["segment_id"])
    cluster.run_command("backfill", "wait")
    cluster.kill_nodes([get_node_index(segment, shard_index) for shard_index in range(10, 14)])
    assert read_file(cluster, "/file") == contents


def test_wrong_shard_that_only_a_backup_refers_to_is_corrected(start_cluster, tmp_path):
    cluster = start_cluster(node_count=14, mount_count=0, settings={
        "storage.scrub_interval_ms": 1000, "experiment.reclamation": False})
    _, segment = store_file_with_wrong_shard(cluster)
    path = find_fragment_path(cluster, segment, 0)
    expected_block = bytearray(path.read_bytes()[:BLOCK_LENGTH])
    expected_block[100] ^= 1

    cluster.start()
    cluster.run_command("admin", "backup", tmp_path / "backup")
    cluster.run_command("rm", "/file")
    wait_until(lambda: is_wrong_shard_logged(cluster, segment))
    cluster.run_command("gc", "run")
    cluster.run_command("backfill", "wait")
    wait_until(lambda: path.read_bytes()[:BLOCK_LENGTH] == expected_block)
