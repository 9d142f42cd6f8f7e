# One partition's outage discarded the stores to files of the others

**Found by** a model testing the fix of [repeated page writes](repeated-page-write.md). 0.6.0 has it too.

**Symptom.** One partition lost its majority during an `msync` of 16 MiB. An `msync` of one page in a healthy partition failed after 10 to 12 s, and its store was dropped. With `hard`, it waited for the whole outage.

**Cause.** `PageWriter` limited the bytes in flight, and recorded the first failure, for the whole mount. The attempts at the unavailable partition held the whole limit.
A queued write then got their error without an attempt of its own.

**Fix.** Each partition has its own first failure, and its own limit in front of the mount's. An attempt leaves the mount's limit after twice the write timeout.
In the finder's script, the slowest `msync` in the healthy partition then took 4.0 s, and none of 163 failed.

Only a limit per partition was rejected by reading: the writes to many partitions would overload a slow link, and all miss their deadline.

**Cost.** Each unavailable partition can still delay the other page writes by 4 s per attempt.
So in an outage of the whole cluster, a model testing the fix saw `msync` fail after 50 s with dirty pages in 12 partitions, and after 74 s with 20, instead of after 20 s.
Failing the queued writes once two partitions have failed was rejected, because that drops the stores of a healthy third one again.
With 4 MiB in each of 12 partitions, another model saw the `fsync` calls fail at 10 s, 14 s and so on up to 54 s. It built no fix. Failing the queued writes once no node has answered for 10 s would drop stores without an attempt of their own, which the later failure keeps if the outage ends meanwhile.
This is the known issue `late-msync-failure`, and `test_page_writes_of_many_partitions_fail_in_time` is expected to fail.

**Test.** `test_page_write_succeeds_beside_those_of_an_unavailable_partition` failed without the fix.
