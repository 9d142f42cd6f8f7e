# Ordinary reads were refused beside another thread's io_uring

Both short history runs failed on `422bf41`, because reads gave `EOPNOTSUPP`. The refusal of io_uring's
offset -1 had been widened to any unmatched, repeated read while some ring of the process had an unfinished
entry. By reading, an AIO read at offset 0 matches that while another thread uses io_uring. Refusing only
while the caller itself is in io_uring failed the test of a reused entry. The earlier exemption is back instead,
for reads: `O_DIRECT` in a process with an AIO context. That widens the known issue `io-uring-read-offset`.

A history of all default scenarios on `78c4767`, beside builds, had 948,746 calls and no lost or wrong data.
It had 23 unexpected errors, and the three that it printed were these. It also had 3 refused appends at the
end of `client_pause`, which are not diagnosed, and 525 unknown outcomes in `overload_kill_2`.
