# Restored rooms waited for relays that no metric showed

**State:** fixed. It came with [another fix](relay-left-out-of-a-rebuild.md), and was never released.

**Found by:** a model-run outside test of the store.

**How it showed:** after a rebuild with two relays off, changes to 12 of 30 rooms stayed pending. `brightrelay_rooms_awaiting_relay` was 0, and `restore` named one of the two (3 of 3 runs).

**Cause:** the metric counted only peers that are pinged, and those relays are not registered. A restore kept only the first room's error.

**Fix:** the first live relay by name also counts the rooms of relays that are not registered. A restore names all that it waits for.

**Test:** the first went with its patch. [The present rule](../ending-a-wait.md) has `TestARelayThatOnlyARoomNamesIsCountedAndCanBeForgotten` in `internal/node`.

**Cost:** on that relay, one small read for each registered relay every 5 s.

**What failed:** nothing. `relays list` still shows only registered relays.
