# A store to a mapping undid another mount's write, although both used locks

**Found by** a model that tested the documented limits of the mount against the brief.

**How it showed.** Mount 0 had a page mapped. Mount 1 changed 3 bytes of it under `flock`. Mount 0 then took the lock, saw the old bytes, stored to another byte, and its `msync` restored the old ones.

**Cause.** The kernel keeps a mapping's pages across lock calls, and writes whole pages.

**Fix.** For a file that has had pages read, every lock call first makes the kernel write and drop them, and a grant drops them again. Every grant also fetches the size.
So stores before an unlock need no `msync`.

That does not cover two mounts that lock different records of one page at the same time. `SharedPages` keeps a copy of each page in which a byte-range lock begins or ends, divides it at those boundaries,
and omits the unchanged pieces from a page write.

A model that tested the first version found two faults. Dropping a dirty page commits that page alone, so an unlock with 64 MiB of them took 59 s. And 32 such calls occupied every thread of the refresher,
whose timeout of 2 s then let another unlock skip its pages. The mount now first opens and closes the file itself, which writes the pages in large requests. Lock calls use at most 16 threads, and wait without that timeout.

**Options that were not built.**

- `FUSE_NOTIFY_INVAL_INODE`. It waits for dirty pages inside a write to `/dev/fuse`, which keeps the device open, so a mount that is killed then would never exit. The
  [attribute refresher](../../docs/design/kernel-caches.md) drops the pages from a thread without that descriptor.
- Compare every page with a copy. That doubles the memory of all mappings, and loses a store of the value that a stale page already has.

**Cost.** One attribute request per granted lock. A mapped file is read again after each lock call. If the refresher cannot reach the mount, as after `umount -l`, a lock on such a file is refused.
Mappings without locks [still overwrite whole pages](store-overwrites-page.md).

**Tests.** The tests with locks in `tests/cluster/test_page_writes.py`.
