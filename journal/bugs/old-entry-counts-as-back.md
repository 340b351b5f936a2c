# A relay's old entry in the registry ended the wait for it

**State:** fixed. [One rule for all waits](../ending-a-wait.md) has since replaced the patch below.

**Found by:** a model's reading of the code, during an outside test.

**How it showed:** in a test only. A store that is brought back from `store.old` has entries of relays that have since run on the later store. A restore of that one's backup was acknowledged while such a relay still ran there.

**Cause:** any entry of the name was taken for proof that the earlier process had ended.

**Fix:** the wait ends only when a node hears the relay in its own cluster (`api.LeftOut`). To forget a relay, a node listens at both the registry's URL and the backup's.

**Test:** the first went with its patch. [The present rule](../ending-a-wait.md) has `TestOnlyTheOperatorEndsTheWaitOfARestore` in `internal/node`.

**Cost:** a relay that joined the new store and stopped before the restore is awaited until it is back or forgotten. While any is awaited, each change also asks who is alive.

**What failed:** on paper, comparing the entry's start with the backup's. One wrong clock would decide it.
