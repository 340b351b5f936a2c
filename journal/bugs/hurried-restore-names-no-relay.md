# A restore with `wait=false` named no relay that only its origin listed

**State:** fixed.

**Found by:** a model-run outside test, as a lead.

**How it showed:** the `pending` answer had no `relays`, though every change then waited for a relay of the earlier store. The call with a wait named it, and so did the command.

**Cause:** the answer looked only at the relays that the page's rooms name.

**Fix:** it adds the silent relays that the store awaits, as the wait does.

**Test:** the first went with its patch. [The present rule](../ending-a-wait.md) has `TestOnlyTheOperatorEndsTheWaitOfARestore` in `internal/node`.

**Cost:** one more read for each such page.

**What failed:** nothing.
