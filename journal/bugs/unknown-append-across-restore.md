# A test expected `ESTALE` for a commit that a restore had overtaken

`test_append_to_a_file_that_a_restore_discarded_gives_estale` failed once in a loaded run of the suite, and then in 1 of 12 runs each with and without the latest fixes.

A commit that is in progress when the restore suspends its partition gets no response. The restore discards its session, so the client cannot learn the result, and `outcome_unknown` is true.
A first change accepted that once. A reviewing model noted that the guarantees have no such exception, so it is now a known issue. The test still requires `session_expired`, and `ESTALE` from the next append.

Turning every unknown outcome on a missing file into `file_gone` was not built: after an ordinary deletion, a reader that has the file open could still see that write.
