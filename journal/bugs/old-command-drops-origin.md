# The backup and restore commands of 4f52032 drop a backup's list of relays

**State:** fixed. [One rule for all waits](../ending-a-wait.md) has since replaced the patch below.
the commands of 38a3309, an earlier release's `backup --from-disk`, and an earlier command's backup or restore of no rooms.

**Found by:** a model-run outside test of 5cfdcbc.

**How it showed:** with every node new, either old command exited 0. A removal was then acknowledged while a relay that was left out of the rebuild served the member (3 of 3).

**Cause:** only the command carried `origin` from the node to the file and back, and the file is still of version 1.

**Fix:** the old commands keep the fields of a room that they do not know. So every 500th room of a backup, and the last, carries the origin too (`api.StampOrigin`), and a node takes it from there.
In the three cases above, no new code touches the list on its way, or nothing can carry it. What the node gets is then what a released backup gives, and to refuse that would lose stored data.

**Test:** the first went with its patch. [The present rule](../ending-a-wait.md) has `TestOnlyTheOperatorEndsTheWaitOfARestore` in `internal/node`. `TestAnUnreadableRecordFailsEachCommandAndCostsOnlyItself` in `cmd/brightrelay` checks that each page of a file has a copy.

**Cost:** about 2 kB for 500 rooms, with 40 relays. While a relay is awaited, an old `restore` spends its whole `--wait` on each page, until the relay is back or forgotten.

**What failed:** on paper, a copy in every room, which is 300 MB for 150,000 rooms, and a made-up room for the list, which an old node would restore.
