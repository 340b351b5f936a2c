# Time on a relay that had no store was not billed

**State:** fixed, for a relay with a `data-dir`. One without keeps it in memory, so [a restart loses it](stop-ends-a-visit-as-exact.md).

**Found by:** a model tester found [the split](cut-region-splits-a-lesson.md). These cases were left by the first fix of its bills, and the second was found by reading.

**How it showed:** a relay served a lesson without the store, and another got the room. The first one's time was in no bill if it was 15 s or less, if the member's visit was still open when the cut healed, or if that relay had restarted.

**Cause:** what it had heard was only in memory, and was judged once. An open visit was taken to cover it, though the next owner could still end that visit earlier.

**Fix:** an owner drops what it has heard only once a stored visit covers it, to 3 s. What lies under an open visit is judged again every 15 s.
While there is any, or the store is away, it is written to the relay's disk every 2 s, and the next process takes it over. Billing it twice adds nothing, since the first visit then covers it.

**Test:** `TestARelayThatRestartsAfterLosingItsRoomBillsWhatOnlyItHeard` in `internal/node`, on real processes. `TestAFormerOwnersLastSecondsAreBilled`, `TestAFormerOwnerBillsNothingThatTheNextOneHeard` and `TestAFurtherBillRepeatsNoMembersTime` in `internal/store/room`.

**Cost:** one read of each room 15 s after a live relay has lost it. For a member who is now in the waiting room, only times of over 15 s count, since their old connection may have outlasted the move.

**What failed:** the first fix had a worse fault, which no release has. If the lesson had ended, the first member's late visit began a new one, which took the earlier visits out of the record. The next member's time was then compared with none of them, and billed again from the relay's last write. Its test had one member.
