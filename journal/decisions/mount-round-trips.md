# Kernel round trips and metadata requests on the mount

## Problem

No mount may see an old state of a file, so the kernel's timeouts for files are 0. It then asks for
everything, and with `default_permissions` it also fetches attributes before each permission check.
Passed on one to one, an open costs two metadata requests and a create four.

## What the kernel sends

From `-o debug` on Linux 7.3 with libfuse 3.14, with the parent directories leased:

| Call | Kernel requests | Metadata requests now |
|---|---|---|
| write | WRITE | 1 commit |
| fsync | FSYNC once per mount, then none | 0 |
| create | LOOKUP, CREATE, GETATTR (file), later GETATTR (directory) | 2 |
| open | LOOKUP, GETATTR, OPEN | 1 |
| stat | LOOKUP, GETATTR | 1 |
| read | READ | 1 |
| close | FLUSH, RELEASE | 0 |

Two guesses were wrong. A `security.capability` request was expected before each write; with
`direct_io` there is none, so `FUSE_HANDLE_KILLPRIV_V2` was not needed. The GETATTR
after CREATE was not expected, and showed only in the trace.

## Choices

- **The GETATTR after a LOOKUP or CREATE is answered from that result.** A short attribute timeout
  would do the same, but would hide other mounts' writes from `fstat`. The reuse is limited to the
  same thread, once, within 10 ms, and after a LOOKUP only while the file is not open: a failing
  `readlink` sends LOOKUP alone, and the next GETATTR may then be an `fstat`. `O_PATH` remains.
- **The parent's GETATTR is answered from the lease.** The client sets the cached mtime to the new
  file's ctime, which the partition uses for both.
- **FSYNC answers ENOSYS**, which the kernel remembers as success. FLUSH cannot be dropped likewise,
  because it is the only notice that a process's fcntl locks end.
- **No extent cache.** A read must ask the partition anyway, and the extents of its range fit in the
  same response.
- **readdirplus is on only with `attribute_timeout_ms`.** With a timeout of 0 the kernel looks each
  entry up again, and answering those lookups from the listing would be a stale cache.

## Measurements

18 local nodes on a shared 32-core host with a load average near 60, three alternating runs each.
Only the ratios mean much.

| Setting | stat, 8 levels, median | List and stat 2,000 files | Cached 13 KiB read, median |
|---|---|---|---|
| default | 780 to 993 us | 1.0 to 1.4 s | 385 to 437 us |
| `use_directory_leases=false` | 10.3 to 11.9 ms | 4.9 to 6.9 s | 352 to 468 us |
| `validate_on_followers=false` | 797 to 1,138 us | 0.9 to 1.3 s | 397 to 712 us |
| `attribute_timeout_ms=5000` | 3 to 4 us | 22 to 28 ms | 368 to 435 us |

Validation on followers has one more hop, which this noise hides. It stays on to keep the readers of
a hot file off the leader; that gain was not measured.

Cold sequential read of 512 MiB: with 1 MiB reads, 198 to 221 MB/s against 91 to 98 without
read-ahead; with 128 KiB reads, 113 to 144 against 66 to 91.

The profile of that read was led by page faults: glibc unmapped each freed multi-megabyte buffer.
Raising `M_MMAP_THRESHOLD` and `M_TRIM_THRESHOLD` took the faults from 180,000 to 248,000 down to
71,000 (the cache filling once), and the mount's system time from 0.79 to 1.29 s down to 0.42 to
0.45 s. Adding `glibc.malloc.hugetlb=1` left 700 faults but raised system time to 0.93 to 1.09 s, so
it is not used.

## A failure worth keeping

The mount's `Node` and the server's `Node` were both in `namespace quorumfs`. The release build passed
every test; the ASan build linked one destructor for both and crashed at mount time.
