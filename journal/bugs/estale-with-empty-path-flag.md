# `AT_EMPTY_PATH` with a path gives `ESTALE` beside replacements

**Found by** a model testing the mount. **Open,** as a case of the known issue `twice-replaced-file`.

**How it showed.** `setxattrat` with that flag and a path that was not empty gave `ESTALE` while another mount kept replacing the file. `fchownat` does too.

**Cause.** `path_calls.h` decides from the registers alone, and takes every call with the flag for one by descriptor. Such a call must not follow a replacement.

**No fix** was tried. It needs a read of the caller's memory at each use of those predicates, and a mistake would change the wrong file. The present error changes nothing.

**Test.** `test_fchownat_with_at_empty_path_succeeds_during_replacements` is expected to fail.
