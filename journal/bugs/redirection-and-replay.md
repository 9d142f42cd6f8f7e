# Redirected connections and repeated datagrams

**Suspected by** a model that read the project's records. Neither breaks a promise of `docs/security.md`.

**Connections.** One key serves both TLS roles on all nodes, so a connection that is redirected, or reflected to its sender, completes its handshake. That happens by accident
when nodes exchange their addresses. The receiver executes nothing, because each request names its node. Only `get_node_status` and `get_cluster_map` are sent without a node id.
They change nothing, and their callers accept any node's answer. The sender did [keep such a connection](sockets-to-wrong-node.md), which is fixed.

**Datagrams.** The shards of a file were recorded, and sent again to all nodes after the file and its segment were deleted. At most 14 fragments reappeared, the file did not,
`gc run` removed them, and `fsck` found nothing.

**Tests.** `WrongNodeTest` and `test_shard_that_is_repeated_after_its_deletion_is_reclaimed_again`.
