# A data disk of another cluster replaced genuine fragments

## Symptom

Found by a model testing disks and their replacement. A node with an empty first directory and a data disk of an earlier cluster
joined. Its fragments were adopted, the genuine ones were deleted, and `get` returned the other cluster's bytes.

## Cause

Segment ids repeat in every cluster. Only the stored map names the cluster, and it is on the first disk.

## Fix

A node with fragments but no map accepts only a map that lists its random id, and refuses a bootstrap. `node --check` applies the
same rule. Cost: a removed node that has also lost its first disk must be erased before it joins again.

My first version counted only the fragments of working disks. A model testing it started the node once without the data disk, and it
joined. A recorded disk that is missing now counts too, so a node that loses a disk before it first joins must also be erased.

The report suggested a cluster id in each identity file. That would not protect against the disks of earlier releases, which lack
it.

## Tests

`test_data_disk_of_an_earlier_cluster_does_not_join`.
