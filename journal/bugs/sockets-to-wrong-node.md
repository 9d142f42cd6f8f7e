# Sockets to the wrong node were kept

**Found by** a model testing the runtime and the transport.

**Symptom.** After three nodes had exchanged their IP addresses, a client refused every write until its restart, and Raft groups lacked voters.

**Cause.** A name is resolved only when a socket is opened, and the wrong node's refusal looked like any other response. One-way requests got no refusal at all.

**Fix.** The refusal now closes the connection, and a response to a datagram names its node. A connection belongs to an address and a node id, not
to the address alone: otherwise the probes for a replaced node would keep closing the connection to its successor.

**Failed attempt.** That first gave seeds, which have no id, a connection of their own, so that each client paid one more handshake. The first request with an id now takes it over.

**Cost.** After such a refusal, requests to that node fail for 500 ms.

**Tests.** `WrongNodeTest`.
