# After a rebuild, a recording's event named no lesson

**State:** fixed.

**Found by:** a model tester, on real processes.

**How it showed:** a recorder ran through a rebuild, and the restore came 45 s after the start. The interrupted lesson's only `recording.ready` had no `lesson` and no `metadata`.

**Cause:** a missing room passed for an ended take, so the event was made before the store had the room.

**Fix:** a take that is older than the store is not announced until the store has its lesson. The recorder asks again every 30 s.

**What failed:** on paper, having the recorder send the lesson. It does not know the metadata.

**Cost:** if no restore brings that lesson, the event waits until the store is six hours old.

**Test:** `TestATakeFromBeforeARebuildWaitsForItsRoom` in `internal/egress/events`.
