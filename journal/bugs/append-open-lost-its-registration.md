# The library's open for appending could return a frozen file

**Found by** the history checker in an overload: a write directly after `open(path, "ab")` gave `not_permitted`. Nothing was lost.

**Cause.** That open registers its client as a writer in its own mutation. Another thread of the client had the file open with `r+b`, and its close sent the client's release just afterwards.
The release removed the one registration that both share, and the last close of an unchanged update freezes the file. A mount confirms such a registration; the library did not.

**Fix.** The library confirms it for an existing file with contents, and starts another update if the file has frozen. An empty file cannot freeze.

**Cost.** One more log entry for an open with `a` of a write-once file that has contents and is not frozen. New files and frames that are rendered again cost nothing.

**Test.** `test_library_appends_beside_the_close_of_another_thread` failed in 2 of 2 runs without the fix. Its first version started the close before the open, and passed without the fix.
