# Write-once trees, published trees and temporary files

## Problem

OpenEXR writes and reads a frame in about 1,600 calls, and each was a round trip. Each start of Python repeated about 950 requests.
Read leases on files had removed some of them, but needed recalls and clocks. Data that cannot change needs neither.

## Results

Metadata requests by the nodes' `rpc_requests_total`, on a local cluster of 18 nodes, one run each.

| Job | Ordinary tree | Write-once or published |
|---|---|---|
| `oiiotool` writes a frame of 2048 x 1080 | 1,620 | 29 |
| Another mount reads it, cold | 1,699 | 36, of which 1 is for extents |
| The same, warm | 1,686 | 26, for its opens and `stat` calls |
| 100 times `open`, `pread` and `close` | 204 | 102 |
| Python imports numpy, cold | 885 | 54 |
| The same, warm | 974 | 0, or 2 for the leases on the ancestors |
| Another mount reads 1,000 files of one directory | 6,047 | 14 |

| Single change | Before | After |
|---|---|---|
| A buffered commit waits for 1 MiB or 100 ms | 103 commits per frame | 14 |
| A read also maps the next files of its directory | 1,000 extent queries for those files; 94 for numpy | 7; 19 |

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Are the contents still those of the closing client? | Comparing `version`. Compaction raises it, so a file would sometimes not freeze | A flag in the writer's registration |
| How are writers registered? | As claims. Those are sent after 1 to 2 s, which is too late for a buffered write | In the inode, by the creation, a commit or a mutation of their own |
| How does a library's first write register? | By a mutation before it, which would add to the write's 2 s | The commit registers its client |
| A store to a shared mapping of a frozen file | Invalidating the page after its refused write. Other readers see the store until then | A separate kernel inode for each `O_RDWR` |
| Absent names | A flag in each lookup response. A search path would still cost one request per name | The directory's listing answers them |
| Reads of published data without a read barrier | An isolated replica would serve a deleted tree without a bound | Any replica, with the barrier. Listings leave few requests |
| `FOPEN_CACHE_DIR` | The kernel's listing has no timeout | The mount answers from its own |
| `O_TMPFILE` | A hidden name, which listings, `rmdir` and a dead mount would expose | A retained inode with an owner |
| `sendfile` of an ordinary file | `EINVAL` for every destination. nginx has sent its headers by then, and delivers no body | The page cache for sockets, which the file's watch invalidates. Such a call can be torn |

## Mistakes

- The first version mapped no further files on a mount, although its simulation passed: the mount calls the directory cache directly, and only `Client::look_up_entry` told the extent cache of a file. Counting the requests of a real program showed it.
- The first version let an `O_RDWR` whose flags it could not read share the readers' pages. It now gets its own inode, at the price of `EPERM` if it has `O_TRUNC`.
- The first version recreated the file in the SETATTR, if the thread had just looked it up. An independent test called `stat` and then opened a bind mount of the file: the open failed, and the file was empty. The recreation now waits for the repetition's lookup, which also removed the test of the path's text.
- The same test found four more faults. A recreation gave the old node a link count of 0, for which the kernel refuses `link`. A repeated open could meet the next freeze, so its lookup now registers the mount. A closed `O_TMPFILE` was charged until its deletion. A file kept the exemption from P3 after it had left its tree.
- A library's release that was repeated after an outage could arrive after the next open's first write, and freeze that part. The open now waits for it.

## Caches and repeated opens in 0.6.0

| Cache | Filled by | Lifetime | Limit |
|---|---|---|---|
| Published directories | The first lookup lists up to 1,024 entries with their attributes. Above 4,096 entries, it lists 64 from its name on. Each further partition costs one request | 10 minutes | 64 MiB |
| Extents of final files | The first read. In a published directory, it also maps the next 8, then 32, 128 and 512 files | 1 minute, or until a read fails | 32 MiB |

These requests go to any replica. They pass a read barrier, so an isolated replica cannot prolong the life of a deleted tree.

The kernel repeats an open once after `ESTALE`, with new lookups. The mount uses that twice:

| Open | Problem | Repetition |
|---|---|---|
| `O_TRUNC` | It arrives as a SETATTR on the old node, whose readers need its pages | The lookup recreates the file and registers the mount, so no other client freezes the new generation first |
| `O_RDWR` | `mmap` sends no request, so a store would change the pages of all readers | The lookup returns a node of its own |

The mount reads the caller's system call to tell them apart. It cannot read an open by io_uring, which counts as one without `O_TRUNC`.
A repetition through `/proc/self/fd` or a bind mount has no lookup. It meets the old node again, and gets `EPERM`.

| Call on a frozen file | Result |
|---|---|
| `read`, `mmap`, `sendfile` | Served from the page cache, which outlasts the `close` |
| `open`, `stat` | One metadata request |
| `write`, `fallocate`, `ftruncate`, `truncate` to another size than 0 | `EPERM` |
| A store to a shared mapping | No other open sees it, and `msync` fails |
| `open` with `O_TRUNC`, `truncate` to 0 | Starts an empty generation, for all hard links. Open descriptors keep the old contents |
| `O_TRUNC` or `O_RDWR` through `/proc/self/fd`, or through a bind mount of the file | `EPERM` |
| `O_RDWR` with `O_TRUNC`, through io_uring | `EPERM` |
| `rename`, `link`, `unlink`, `chmod`, `chown`, `utimensat`, `setxattr` | As usual |
