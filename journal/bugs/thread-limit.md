# A mount exits when it cannot create a thread (open)

**Found by** a model that ran mounts and nodes at limits of descriptors and threads.

**Symptom.** A mount that could create no thread exited with `fatal system error` at its first write of 8 MiB. Callers got `ECONNABORTED` and `ENOTCONN`.
14 nodes served the same calls at that limit. Without free descriptors, mounts and nodes gave `EIO`, and worked again once the limit was raised.

**Cause.** Each system call that a mount makes on itself runs on a new thread without descriptors, and nothing catches the exception of `std::async`.
By reading, a node exits too if it cannot start a RocksDB compaction or a follower of its event loop.

**Fix.** The event loop now continues without the follower. The rest is open. Two fixes for the mount were rejected by reading, and not built:

- An error in place of the exception. The refresher then treats the mount as unreachable, so `lseek` can return an old size, and an unlock can precede its page writes.
- One reserved thread. These calls can wait for each other, so they would time out with the same result.

An exit loses no acknowledged write and gives no wrong answer, so it is the lesser fault. A full fix needs a reserved pair of threads for each of the 64 possible calls.

**Tests.** `LoopThreadsTest`. `test_mount_survives_a_thread_limit` is expected to fail.
