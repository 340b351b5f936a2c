# A new machine with an old relay's name ended the wait for that relay

**State:** fixed by [one rule for all waits](../ending-a-wait.md). The patches below are those that it replaced.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** a backup was restored onto new machines that kept the names, and one old relay was left running. The restore and a removal were acknowledged, and the member still played a minute later.

**Cause:** a relay of the backup counted as back once any relay of its name was heard.

**Fix:** the node first asks at the URL that the backup gives, where `/healthz` now names its store too. If the relay answers for another store, or the URL is not the new relay's and is silent,
the wait goes on under the name `NAME@earlier` until that is forgotten. Backups and nodes of 1fc6ab4 treat that name like any other.

**Test:** the first went with its patch. [The present rule](../ending-a-wait.md) has `TestAnEarlierRelayIsKnownByItsProcessThoughItsStoreHasTheSameIdentity` in `internal/node`, and `TestOnlyTheOperatorEndsTheWaitOfARestore` in `internal/node`.

**Cost:** up to a second, once after a restore. A machine that is off, and whose successor has another URL, must now be forgotten.

**Limit:** an old machine whose name and URL have both been taken cannot be asked, and looks the same as one that has restarted. A firewall that rejects connections passes for a closed port, which a later outside test showed with nft.
A test played both, and was expected to fail until the present rule came.
A node of 1fc6ab4 in the new cluster still goes by the name, and forgets `NAME@earlier` while that answers.

**What failed:** on paper, asking again at each change. One lost answer would then have ended the wait.
Also on paper, awaiting a namesake in the open cases. The new cluster gets the same answers as when the old relay has stopped, so every rebuild on the same machines would wait for an operator to forget each relay.
