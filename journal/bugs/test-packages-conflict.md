# The test packages did not install on a new machine

Found by a model that set up a new machine.

## Symptom

`make install-test-packages`, and so `.ci/run`, failed: `libboost1.81-dev` conflicts with `libboost1.74-dev`.

## Cause

matplotlib needs fonttools, which needs scipy or munkres. apt chose scipy, which needs pythran and Debian's default Boost.
Machines that already have matplotlib do not resolve that dependency again, so a passing CI did not show it.

## Fix

`tools/test_packages.txt` names `python3-munkres`.

## Tests

None in the suite. Both lists were installed on the new machine, in the order of `.ci/run`.

## Cost

One more test package.
