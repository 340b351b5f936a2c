# A spool was never uploaded after a rolling restart

**State:** fixed.

**Found by:** a model-run outside test of the connectors.

**How it showed:** the new recorder started before the old one stopped. About 50 files stayed on the disk, and `recording.ready` came without them.

**Cause:** a recorder locked the first free folder once, and never looked at the others.

**Fix:** each second, a recorder moves the files of unlocked folders into its own, while that is under half full.

**Test:** `TestARecorderTakesOverTheSpoolsThatOthersLeftForItsArchiveAlone` in `internal/egress/archive`. `TestRecordingsMatchAModelThroughFaults` in `internal/egress/recording`.

**Cost:** none.

**What failed:** nothing.
