# Restarting on a full file system

All 14 nodes aborted at a restart after another program had filled their file systems, on an assertion in RocksDB's
`WritableFileWriter`. RocksDB's logger ignores a failed write of its `LOG` file and uses the writer again, and Debian builds
the library with assertions.

| Option | Result |
|---|---|
| No log | Loses the warnings about stalls and background errors |
| **A logger that writes to the node's log** | No abort, and one place to look |

That alone would turn the abort into an error, because opening a store writes a manifest. Opening it read-only needs no space,
but would need a reopening under running reads once space returns. The replicas already kept a reserve file for this, which the
storage role, opened first, lacked. Both now use one function. A node whose replicas cannot start for lack of space still serves its fragments.

A second restart, after the other program has taken the reserve too, fails with `no_space` until space is freed.

A failed flush of the index is [repeated with the same batch](../bugs/stores-fail-on-exhaustion.md). A new checkpoint would see the memtable's newer rows, find partial blocks
absent that it expects, and drop them as damaged.
