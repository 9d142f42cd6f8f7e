# `sendfile` returned old bytes from a dirty page

**Fixed,** except during a truncation. Found by a model that read the kernel's source.

**How it showed.** A mount had stored to a page, and could not write it within 40 ms. Another client's change of that page was acknowledged, and `sendfile` still returned the old bytes.

**Cause.** `fuse_launder_folio` keeps a dirty page until the reply to its write, and `filemap_splice_read` takes it without its lock. The mount replied after the commit, which can wait for the writer's mount. So it acknowledged first.

**Fix.** While such a change waits, the mount [answers page writes before their commit](../../docs/design/mapped-pages.md#early-replies). The kernel drops the page, and its next read waits for the commit.

[A review](../reviews/limits-of-mappings.md) had rejected this, because it moves all dirty pages into the mount and a kill loses them. It moves only those whose requests the mount holds anyway, and after a kill `msync` fails as before.

**Cost.** In that case `munmap`, `sync_file_range` and `syncfs` can return before the commit. None of them acknowledges stores.

**What remains.** During a truncation on the same mount, `fuse_set_nowrite` holds the page write back until the reply, so there is nothing to answer. That truncation can wait for the writer's mount, or for any silent watcher.

**Test.** `test_sendfile_of_a_dirty_page_returns_an_acknowledged_change` in `tests/cluster/mount/test_mapping_limits.py`.

The expected failure `test_sendfile_during_a_truncation_returns_an_acknowledged_change` passed in 3 of 3 runs, because its truncation ended after 1.5 s, before the other write.
Only the writer's mount now has the short timeout, and it fails in 3 of 3. Two passing tests of `test_file_watches.py` had the same setup, and now overlap their calls too.

Not built: writing the new bytes into the dirty page with `FUSE_NOTIFY_STORE`. Any drop in progress holds that page's lock until the truncation ends, and the copy would overwrite the program's stores to those bytes without an error.
