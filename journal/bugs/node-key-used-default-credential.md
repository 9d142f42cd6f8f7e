# The node key could not write after the withdrawal of `default`

**Found by** a model testing the administration commands.

**How it showed.** Every `mirror --to-config` to such a cluster failed with `unavailable`. The manual's procedure also removed the only node key of `admin.toml`.

**Cause.** A datagram names a client credential, and the node key used `default`. The revoked key could also still decrypt those datagrams.

**Fix.** The node key sends its shards on connections, and `admin.toml` has `admin_key_file`. A reserved credential id was rejected, because 0.6.0 would take it for a revoked one.

**Cost.** Small writes with the node key use TCP.

**Test.** `test_node_key_writes_after_the_withdrawal_of_default`.
