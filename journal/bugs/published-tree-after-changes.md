# Published trees after a recovery, a conversion or an early entry

Found by models testing the administration commands and volumes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a lossy recovery, `unpublish` gave `not_empty` for ever | It took a lost directory for one whose entry was removed too | It removes the entry, whose name nothing else can have taken in a published parent | `test_published_tree_with_a_lost_directory_can_be_unpublished` |
| A converted published directory had no `.snapshots` for 10 minutes | Its cached attributes had the old volume | That lookup fetches them again, at the cost of one query | `test_converted_directory_has_the_snapshots_of_its_new_volume` |

A third fault was the [empty listing after `unpublish`](unpublished-empty-listing.md).
