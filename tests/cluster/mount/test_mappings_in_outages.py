"""A mount without `hard` keeps a mapping usable through an outage that exceeds its timeouts."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from test_page_writes import map_file, pytestmark  # noqa: F401

NODE_COUNT = 14
# The kernel repeats a failed page read, and each attempt of a page read or write has 10 s.
OUTAGE_SECONDS = 23


def test_stores_and_reads_of_a_mapping_outlast_an_outage(start_cluster):
    cluster = start_cluster(node_count=NODE_COUNT, arguments=["--partitions", 1])
    path = cluster.mounts[0] / "file"
    path.write_bytes(b"old")
    read_end, write_end = os.pipe()
    with map_file(path) as (_, mapping), ThreadPoolExecutor(1) as executor, \
            open(read_end, "rb", 0) as pipe_reader, open(write_end, "wb", 0) as pipe_writer:
        mapping[:] = b"new"
        cluster.pause_nodes(range(NODE_COUNT))
        time.sleep(1)
        write = executor.submit(pipe_writer.write, mapping)
        time.sleep(OUTAGE_SECONDS)
        cluster.resume_nodes(range(NODE_COUNT))
        assert pipe_reader.read(write.result(60)) == b"new"
        mapping.flush()
    assert path.read_bytes() == b"new"
