# No alert fired with every relay drained

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** every new lesson was refused, and no example alert could fire.

**Cause:** those refusals are `unavailable`, and `RoomsRefused` counts `full`. `ClusterNearlyFull` had no relay left to sum over.

**Fix:** the alert `EveryRelayDraining`.

**Test:** "the last relay is drained" in `deploy/alerts_test.yaml`.

**Cost:** none.

**What failed:** nothing.
