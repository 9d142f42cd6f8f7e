# Stores to a mapping of a frozen or published file were discarded

Found by a model testing a studio's programs, and by one testing the kernel's caches.

## Symptom

`numpy.load(path, mmap_mode="r+")` and an assignment exited with 0 and changed nothing.
Through `/proc/self/fd` with `O_RDWR|O_TRUNC`, a store even changed what the other readers of a replaced generation read.

## Cause

An open with `O_RDWR` succeeded on a private node, whose page writes were refused later. Only `msync` reported that.
The truncation of an ended generation reported success, which left such a descriptor on the readers' node.

## Fix

`O_RDWR` without `O_TRUNC` gives `EPERM`, as for an immutable local file. A truncation without a lookup never succeeds on final contents.
`O_WRONLY` still opens: it cannot be mapped, an exclusive `fcntl` lock needs it, and io_uring's `O_TRUNC` is not visible before the SETATTR.

`fuse_file_mmap` has no per-file way to refuse a shared mapping. Failing the page reads of a private node would end the program with `SIGBUS`, also one that only reads.

## Tests

`test_frozen_file_gives_no_descriptor_for_a_writable_mapping`, `test_replaced_generation_cannot_be_truncated_through_its_descriptor`, `test_published_tree_refuses_every_change`.

## Cost

A program that opens a frozen or published file with `O_RDWR` only to read it now fails, unless it falls back.
SQLite does: it reads the database, and reports a write as one to a read-only database. numpy's `mmap_mode="r"` works, and `"r+"` raises `PermissionError`. Both gateways read. h5py was not tried.
