# A write to other bytes of a page discarded its stores

**Found by** a model that read the manual's limits against the brief.

**How it showed.** One mount stored to a page, and another client wrote different bytes of it. The stores were discarded. A program that only called `munmap` saw no error.

**Cause.** The mount had only a checksum of the page, so it could not tell which bytes were stores.

**Fix.** It keeps copies of the last 256 MiB of mapped pages, and merges by byte in one conditional commit.
[An earlier attempt](store-overwrites-page.md) failed because a store of an unchanged value is invisible. That matters only for a store after the other write's acknowledgement.
The leader acknowledges only after this mount has dropped the page, or has lost its watch. So one request to the leader, after the page write has arrived, proves the order. Without that proof the page fails as before.

| Option | Finding |
|---|---|
| A copy of every page | The kernel evicts pages without a message, so the memory would grow with the file |
| Rebuild the original from the notified ranges, and verify it by the checksum | Not built. It needs no memory, but a page write notifies its whole page, so two mappings would still conflict |

**Cost.** Up to 256 MiB per mount while files are mapped and open for writing, and one request per merge.

**What remains.** The page still fails with `EIO` if its mount was silent during the other write, after a change of leader or a takeover, or if its copy was evicted.
It can also fail if the mount had to acknowledge early, because two mounts' page writes waited for each other. With two storing processes on each of two mounts, 8 of about 320 calls of `fsync` failed. None lost a byte silently.

**Tests.** `tests/cluster/mount/test_page_merges.py`.
