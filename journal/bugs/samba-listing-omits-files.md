# A Samba listing lacked files after an outage

**Found by** a model testing the gateways. 0.6.0 has it too.

**How it showed.** The gateway was cut off for 12 s during `ls`, which succeeded with 1,499 of 1,500 names.

**Cause.** The manual's mount was not hard, so a `stat` gave `EIO` after 10 s. Samba skips an entry whose `stat` fails.

**Fix.** The manual's set-up has `-o hard`, as that of NFS has. Existing gateways need a takeover with that option.

The mount does not recognize `smbd` by itself: that would be one more inference from `/proc`, and would override the operator's option.

**Cost.** During an outage, workstations wait until their own timeout.

**Test.** `test_listing_is_complete_after_an_outage` takes its mount options from the manual.
