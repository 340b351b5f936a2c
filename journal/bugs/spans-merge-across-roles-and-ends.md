# A relay's evidence was merged across a change of role, and across an end

**State:** fixed

**Found by:** two testers (models), on f56a07b1.

**How it showed:**

- An observer sat in an empty room, and was made the tutor while a standby was paused. All their time as an observer was billed as a tutor's.
- A student dropped out, the nodes restarted in turn, and the lesson was ended. They joined the next within 15 s. The first lesson got a further bill, for 6 to 8 s with no packet in them.

**Cause:** `addSpan` joined any two spans of a member that overlapped or lay within 15 s, and kept one's role. Only a span's `Ended` kept them apart, and a relay set that only for a member who had a session there.

**Fix:** a span has the role and the `Term` under which it was heard, and joins none with others. The term rises at each `end`. When a member ceases to count or changes role, a relay also sets `Cut` on their spans, with or without a session. That covers the waiting room, a removal and the room's hours, which leave no stamp in the record.

**Tests:** `TestSpansJoinOnlyUnderOneStamp` and `TestACutOutlastsALateCopyOfItsSpan` in `internal/store/room`. `TestNoSpanBridgesAnAbsenceInWhichItsMemberCeasedToCount` and `TestALaggingStandbyMergesNoSpanIntoOneOfAnotherRole` in `internal/control/lesson`.

**Cost:** about 9 bytes for each span in a mirror call or a book.

**What was not chosen:** setting `Ended` on a span with no session. That also says that its end was seen, so a visit that a dead owner had cut short would have lost its mark as an estimate.
The term was first to be the record's `Ended` itself. But zero must mean "from an earlier release", whose spans match any term, so it is one more.
