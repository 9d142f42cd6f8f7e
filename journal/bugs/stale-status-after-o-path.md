# After an open with O_PATH, other calls used its old attributes

**Found by** a model that tried the project's own suspicions on a real cluster.

**How it showed.** Within 10 ms of the open, `stat` of `/proc/self/fd/N` missed an append, and another user opened the file after `chmod 0600`.

**Cause.** A lookup's result answered the thread's next GETATTR, unless its call was on a list of exceptions.

**Fix.** The lookup records its system call with the arguments, and only that call may use the result. The list is gone.

**Cost.** One more read of `/proc` per lookup of a file. `execve` and io_uring, whose calls cannot be told apart, need one more query.

**Test.** `test_lookup_of_an_open_with_o_path_answers_no_later_call` in `tests/cluster/mount/test_kernel_attributes.py`.
