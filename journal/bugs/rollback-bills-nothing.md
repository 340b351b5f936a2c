# After a rollback to release 0.6, a running lesson's time was not billed

**State:** fixed.

**Found by:** a model tester, on real processes.

**How it showed:** three upgraded nodes crashed, and were started with 0.6. The lesson went on, and its first 25 s were billed as 0 s. The manual's rollback of a lone node did the same.

**Cause:** 0.6 reads no book, and ends open visits at the store's last pulse. Nothing wrote that any more, so each ended at its join.

**Fix:** below cluster version 4, a relay with someone in a lesson writes the pulse if it is over 2.5 s old. It keeps the last pulse of 0.6 in a field of its own, and estimates only from that. So its own pulses lengthen no visit.

**Cost:** until the raise, one read a second by each such relay, and one write in 3 s for the cluster. A node of 0.7 does not know the field, and estimates as it does beside 0.6. The code can go with the rollback to 0.6.

**Test:** `TestAPulseIsWrittenForRelease06AndEstimatesNothingHere` in `internal/store`.
