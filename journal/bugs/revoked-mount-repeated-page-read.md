# A page fault kept a revoked mount in a loop

**Found by** a model testing mounts and gateways. It was a regression of [the fix of hanging mappings](revoked-mount-hangs-mappings.md), and was never released.

**How it showed.** A file was mapped, then frozen or published, and then read. After the revocation, a page fault took the mount's whole event loop for up to 60 s.

**Cause.** A page read is repeated while reads are suspended. The earlier fix ended its wait, and assumed that the cluster would refuse it. The caches of final files answered it instead, without a suspension of the coroutine.

**Fix.** Such a read fails at once, as that of any other file does. It has no other cost.

**Test.** `test_revocation_fails_a_page_fault_that_the_read_cache_could_answer` hung in the fault without the fix.
