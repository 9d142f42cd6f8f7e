# A node whose connections failed counted as healthy

**Found by** a model reading the client, and confirmed in a simulation.

**Symptom.** A node that answered datagrams but no connection stayed in the segment for large stripes, and missed their shards.

**Cause.** The probe that ends a node's exclusion travelled as a datagram.

**Fix.** That probe uses a connection. **Cost.** Such a node gets no small shards either.

**Test.** `NodeThatAnswersOnlyDatagramsStaysAvoided`.
