# Drained relays hand lessons back to a relay that clients cannot reach

**State:** open. It is what df4a5fd left, and 4f52032 is silent for the whole cut.

**Found by:** a model-run outside test of the fix that it names.

**How it showed:** two of three relays were drained, and the third was cut from its clients. The lessons moved in 0.5 s, and 3.7 s later all 11 people fell silent until the cut ended (3 of 3 runs; 0 of 2 with one relay drained).

**Cause:** by reading, `reasonToDrain` in `internal/cluster/plan/drain.go` gives `Draining` without looking at `p.unreached`, so the cut relay takes the rooms back.

**Fix:** none yet. Untried: a relay that has lately lost rooms as unreached takes none from an owner that is only drained, unless its clients are ready.

**Test:** none yet.

**Cost:** none.

**What failed:** nothing else was tried.
