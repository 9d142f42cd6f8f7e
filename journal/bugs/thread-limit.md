# A mount or node exits when it cannot create a thread (open for nodes)

**Found by** a model that ran mounts and nodes at limits of descriptors and threads.

**Symptom.** A mount that could create no thread exited with `fatal system error` at its first write of 8 MiB. Callers got `ECONNABORTED` and `ENOTCONN`.
14 nodes served the same calls at that limit. Without free descriptors, mounts and nodes gave `EIO`, and worked again once the limit was raised.

**Cause.** Each system call that a mount made on itself ran on a new thread without descriptors, and nothing caught the exception of `std::async`.
A node also needs threads for compactions, for the followers of its event loop, and for RocksDB's recovery from a failed write.

**Fix.** The event loop continues without the follower (2f3b17eb), a compaction is skipped (ddd187ed), and the mount keeps running (6a685c1d).
Two fixes for the mount were rejected by reading:

- An error in place of the exception. The refresher then treats the mount as unreachable, so `lseek` can return an old size, and an unlock can precede its page writes.
- One reserved thread. These calls can wait for each other, so they would time out with the same result.

**A full file system.** A node at the limit then exited, because RocksDB does not catch the failure of the thread that resumes a store (`SstFileManagerImpl::StartErrorRecovery`).
A listener now creates a thread first. If it cannot, it turns that recovery off, and the next write or flush calls `Resume()`.
Calling `Resume()` always was rejected, because it would change the recovery of every full disk. Cost: one short thread per failed write of a store.

**Open.** A node still exits if it cannot create the threads of its start, or if another thread takes the last slot between that probe and RocksDB's own thread. It restarts with all acknowledged data.

**Tests.** `LoopThreadsTest`, `test_mount_survives_a_thread_limit`, `test_nodes_survive_a_thread_limit` and `test_nodes_survive_a_failed_checkpoint_at_a_thread_limit`.
`test_node_that_cannot_create_its_threads_names_the_cause` is expected to fail. The race has no test.
