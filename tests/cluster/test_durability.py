"""P1: acknowledged data survives crashes and node losses."""

import itertools
import os
import random
import shutil
import threading

import pytest

from local_cluster import wait_until

WRITE_SIZES = (1, 100, 4096, 13_312, 40_921, 300_000, 1_044_480)


def write_files(directory, seed=0):
    """Write files in eight new directories and return their contents by relative path."""
    generator = random.Random(seed)
    expected = {}
    for directory_index in range(8):
        name = f"shot-{seed}-{directory_index}/frame"
        (directory / name).parent.mkdir()
        chunks = [generator.randbytes(size) for size in WRITE_SIZES]
        with open(directory / name, "xb", buffering=0) as file:
            for chunk in chunks:
                assert file.write(chunk) == len(chunk)
        expected[name] = b"".join(chunks)
    return expected


def check_files(directory, expected):
    for name, contents in expected.items():
        assert (directory / name).read_bytes() == contents, name


def choose_victims(cluster, count, excluded=()):
    """Return count node indexes: partition leaders first, then random other nodes."""
    others = random.Random(count).sample(range(cluster.node_count), cluster.node_count)
    candidates = dict.fromkeys(cluster.get_leader_indexes() + others)
    return [index for index in candidates if index not in excluded][:count]


def test_acknowledged_appends_survive_sigkill_of_every_process(start_cluster):
    cluster = start_cluster()
    expected = write_files(cluster.mounts[0])
    acknowledged = {f"log-{index}": [] for index in range(8)}
    record_size = 5000

    def append_until_error(name):
        with open(cluster.mounts[0] / name, "ab", buffering=0) as file:
            while True:
                record = os.urandom(record_size)
                file.write(record)
                acknowledged[name].append(record)

    def run_writer(name):
        with pytest.raises(OSError):
            append_until_error(name)

    writers = [threading.Thread(target=run_writer, args=(name,)) for name in acknowledged]
    for writer in writers:
        writer.start()
    wait_until(lambda: all(len(records) > 50 for records in acknowledged.values()))
    cluster.kill_nodes(range(cluster.node_count))
    cluster.kill_mount(0)
    for writer in writers:
        writer.join()

    cluster.start()
    check_files(cluster.mounts[0], expected)
    for name, records in acknowledged.items():
        contents = (cluster.mounts[0] / name).read_bytes()
        assert contents.startswith(b"".join(records))
        # The write that was in flight is wholly present or absent.
        assert len(contents) - len(records) * record_size in (0, record_size)


def test_data_on_twelve_nodes_is_readable_after_two_of_them_are_lost(start_cluster):
    cluster = start_cluster(node_count=14, mount_count=2)
    absent_nodes = [12, 13]
    cluster.kill_nodes(absent_nodes)
    expected = write_files(cluster.mounts[0])
    cluster.kill_mount(0)

    cluster.kill_nodes(choose_victims(cluster, 2, excluded=absent_nodes))
    check_files(cluster.mounts[1], expected)


def test_backfill_without_the_writer_makes_data_survive_any_four_losses(start_cluster):
    cluster = start_cluster(node_count=14)
    absent_nodes = [0, 1]
    cluster.kill_nodes(absent_nodes)
    expected = write_files(cluster.mounts[0])
    cluster.kill_mount(0)
    assert cluster.run_command("backfill", "wait", "--timeout", 3, check=False).returncode != 0

    cluster.start()
    cluster.run_command("backfill", "wait", "--timeout", 120)
    # The backfilled nodes stay, so that every read needs their shards.
    survivors = itertools.cycle(range(2, cluster.node_count))
    victim_sets = [None] + [list(itertools.islice(survivors, 4)) for _ in range(3)]
    for victims in victim_sets:
        cluster.kill_nodes(victims or choose_victims(cluster, 4, excluded=absent_nodes))
        check_files(cluster.mounts[0], expected)
        # A new mount has an empty cache.
        cluster.kill_mount(0)
        cluster.start()


def test_data_is_readable_after_four_nodes_with_leaders_lose_their_disks(start_cluster):
    cluster = start_cluster(mount_count=2)
    expected = write_files(cluster.mounts[0])
    cluster.run_command("backfill", "wait", "--timeout", 120)
    victims = choose_victims(cluster, 4)
    cluster.kill_nodes(victims)
    for index in victims:
        shutil.rmtree(cluster.directory / f"node.{index}")

    check_files(cluster.mounts[1], expected)
    check_files(cluster.mounts[0], write_files(cluster.mounts[1], seed=1))
