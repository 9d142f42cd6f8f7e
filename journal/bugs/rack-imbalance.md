# A rack kept up to five fragments of a segment

Found by a model that followed up the limits in the documents.

## Symptom

A segment was placed while nodes were down. After their return, the client kept writing to it, `status` had no problem,
and the loss of one of 7 racks made files unreadable.

## Cause

Placement prefers a third node of a rack to a node that is down, and nothing looked at racks afterwards.

## Fix

A client replaces its segment as soon as placement would spread it better. `RackBalancer` counts the segments above the
rack limit for `status`, and moves their fragments. It examines a segment at each check, and all segments after an
election or a change of the racks. Cost: those copies, at the repair rate.

## Rejected and failed attempts

Moving only sealed segments would leave the cluster exposed for up to 6 minutes after each restart of a node, so idle
open segments move too.

## Tests

`RackTest`.
