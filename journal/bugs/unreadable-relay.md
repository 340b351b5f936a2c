# A relay whose entry in the registry was damaged could never join again

**State:** fixed.

**Found by:** a model-run outside test that followed earlier testers' leads.

**How it showed:** one bit flipped in a relay's entry in an external etcd. That node never got ready, and `relays forget` said that there was no such relay.

**Cause:** registering reads the old entry, though it replaces all of it. `Forget` looked only among the readable entries.

**Fix:** a node deletes an unreadable entry of its own name, and registers again. `Forget` deletes one too.

**Test:** `TestARelayWhoseEntryCannotBeReadJoinsOrIsForgotten` in `internal/node`.

**Cost:** a running relay whose entry is damaged loses its mark of a drain, as at a restart.

**What failed:** nothing.
