# `recording.ready` came for a recording that was partial or empty

**State:** fixed.

**Found by:** a model-run outside test of recordings.

**How it showed:** it came with 3.5 of 20 s stored, while the rest was in another recorder's spool. With a full disk, it came with nothing stored.

**Cause:** a recorder looked only at its own spool, and never at the archive.

**Fix:** recorders tell the relays which takes they hold, and a take is announced only if three relays know of no holder and the archive lists media of it.

**Test:** `TestRecordingsMatchAModelThroughFaults` and `TestFilesThatComeAfterTheirRecorderWasGivenUpGetASecondEvent` in `internal/egress/recording`.

**Cost:** the event comes 2 to 4 s later. It waits 30 s for a dead recorder, or 15 minutes for one with files in its spool.

**What failed:** no wait can be long enough for every recorder that returns. Its files then get a second event.
