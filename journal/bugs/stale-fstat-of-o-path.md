# `fstat` of an `O_PATH` descriptor could be 10 ms old

**Found by** a model reading the project's records, which documented it as a difference.

**How it showed.** A thread opened a file with `O_PATH`, another mount's write was acknowledged, and the thread's `fstat` returned the old size.

**Cause.** The mount answers the GETATTR after a lookup from that lookup's result. `O_PATH` sends neither GETATTR nor OPEN, so the later `fstat` got that result.

**Fix.** The result is not reused if the caller's system call asks for the status of a descriptor. Never reusing it would double the metadata requests of `stat` and `open`.

**Cost.** One read of `/proc` per `stat` or `open` whose lookup went to the cluster.

**Still open.** Callers in the mount's PID namespace that it may not trace keep the old behaviour.

**Test.** `test_fstat_of_an_o_path_descriptor_is_current` in `tests/cluster/test_kernel_attributes.py`.
