# With `attribute_timeout_ms`, truncating opens gave `ESTALE` during replacements

**Found by** a model testing the mount, which saw the share of failed calls rise from 11% in 0.4.0 to 34%.

**Cause.** The kernel repeats an open only once. Without the option, a second replacement counts as later than the truncation. With it, the mount could not tell whether a cached entry named a file that was gone before the call,
so it refused. The truncation had moved from the OPEN to a later SETATTR, which lengthens the interval in which a replacement fails the call.

**Fix.** The mount refuses only if a reply has made the node's entry cacheable. The repetition's lookup is not cacheable, nor are any thread's lookups of the name that failed last.
With only the first rule, one thread had no failure in 1,500 calls, but three threads still had 29%, because they cached the entry for each other.

**Cost.** That name is looked up on each use until another one fails. A thread whose repetition truncated no file caches no files until its next truncating open.

A listing or another thread could still cache the entry during the repetition. The mount now records which node the repetition's own lookup has found, and accepts that one.

**Still open.** Threads outside the PID namespace cannot be told apart, so that rule does not cover them.

**Tests.** `tests/cluster/test_cached_entries.py`.
