# A link died of erasures in other rooms

**State:** fixed.

**Found by:** a model tester.

**How it showed:** after 10,050 erasures elsewhere, a link answered 404.

**Cause:** the store keeps 10,000 jobs, and any dropped job that was newer than the link counted as one of its lesson.

**Fix:** the recorder refuses a link that is older than a note of its lesson. Notes last, so the node no longer looks at dropped jobs.

**Test:** `TestALinkPlaysOneChildInRangesUntilAnErasure` in `internal/egress/recording`.

**Cost:** none.
