# `shutil.copyfile` fails for a partly mapped file

**Found by** a model testing mounts and gateways. **Open.**

**How it showed.** A process had the first page of a file mapped. `shutil.copyfile` of that file on the same mount raised `EINVAL`, and left a partial target.

**Cause.** The mount refuses `sendfile` to a file, so that programs fall back to `read`. It sees only the first page that is not cached. `shutil` falls back only if it has copied nothing.

**No fix.** These were rejected by reading, and none was built:

| Option | Reason |
|---|---|
| Serve a page read that follows a cached page | The whole copy would then use the page cache, and could store [zeros](sendfile-of-appended-page.md) or part of a write without an error |
| Drop the file's pages at each open for reading | A running mapper reads them again before the copy starts, and an asynchronous read into them would be lost |
| Another error number | `shutil` raises every error after the first byte |

**Test.** `test_copyfile_copies_a_partly_mapped_file` is expected to fail. It still requires `EINVAL` and a correct prefix.
