# A test of the host resolver hangs

Found by CI.

## How it showed

One of 1,342 C++ tests never ended, and CI ran into its limit of 90 minutes. The end of the log did not name it. `HostResolverTest.ErrorsOfAnUnknownNameMentionDns` was among the last 20 results of two good runs, and missing from that one. With 100 copies at once on a busy machine, it hung in 13 of 1,500 runs.

## Cause

The test left a lookup pending, gave the mock DNS a response, and then called `prefetch_address`. If the pending lookup took the response first, the prefetch started another lookup, which never got one. A real lookup ends by the timeout of the C library, so the resolver itself was right. CTest had no timeout.

## Fix

The loop adds the response after the prefetch has started to wait. The assertions are unchanged. `make test` gives each C++ test 15 minutes, so that a hang is reported by name.

## Rejected or failed

Posting the response before `run_task` does not order it: the loop runs posted functions before it starts the task.

## Test

The same test. It hung in none of 1,500 runs after the change.
