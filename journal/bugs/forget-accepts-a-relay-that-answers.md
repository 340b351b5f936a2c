# A left-out relay was forgotten while it answered at its URL

**State:** fixed for every relay that a backup's `origin` lists. A relay that only a restored room names has no known URL.

**Found by:** a model-run outside test of 5cfdcbc.

**How it showed:** after a rebuild and a restore, `relays forget` took a relay whose peer and store ports alone were cut. A removal was then acknowledged, and the member played on (4 of 4).

**Cause:** the origin had only names, so `Forget` listened at an empty URL.

**Fix:** the origin, live or salvaged, has `urls`. The store keeps them while it awaits those relays, and hands them on to its own backups.

**Test:** the first went with its patch. [The present rule](../ending-a-wait.md) has `TestTheWaitOfARestoreIsNotEndedWhileAnEarlierRelayAnswers` in `internal/node`.

**Cost:** a cluster that only tries out a backup cannot forget the live cluster's relays if it reaches them. It needs a copy of the file without `urls`.

**What failed:** nothing else was tried.
