# A truncating creation gave `ESTALE` beside removals of its name

Found by a model testing the mount, with 8 jobs on two mounts: 2% of the opens in an ordinary tree, and 0.4% in a write-once tree. The kernel repeats a call only once, so the repetition must not give `ESTALE`.

| Tree | Cause | Fix |
|---|---|---|
| Ordinary | The repetition's revalidation gave `ENOENT`, which dropped the record of the first attempt. The kernel's second lookup then found the next job's file | With `O_CREAT`, the record stays until the truncation or the creation |
| Write-once | The node could not change its generation, because another open file was on it, whose writer probably waited for the inode's lock. The call failed without noticing that the file had been deleted | It checks for the deletion first |

The second cause was found by logging the node's state at each refusal; the first guess had been an `ESTALE` from CREATE.
Such a call still waits 1 s for the other file's close. The test is `test_creation_succeeds`.

**Cost.** None is known; it was not measured.
