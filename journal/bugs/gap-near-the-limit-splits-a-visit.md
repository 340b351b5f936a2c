# A gap of nearly 15 s splits a visit in three

**State:** fixed. The gap is billed whole, as a visit of its own.

**Found by:** [a model tester](../testers-of-succession.md), in three of its first four rounds of faults on real nodes.

**How it showed:** a student's link was down for 14 to 14.4 s. The bill had the visit until then, an adjoining one of 5 to 15 s in the gap, and a third from the return. Each had its own `member.joined` and `member.left`. Up to 11 s of the gap went unbilled, and nothing was billed twice.

**Cause:** relays hear a member at different moments, up to 2.5 s apart. Twice the owner failed just after the link did, so its heir knew only an earlier packet. Once a standby heard the return first. The owner thus saw over 15 s, and ended the visit. Another relay's book then showed a shorter gap, and a visit that has ended never changes.

**Fix:** [a gap is judged on all books](../books.md#gaps-near-the-limit).

**Test:** `TestAGapThatOnlyAnotherBookShowsToBeShortIsBilledWhole` in `internal/store/room`, and `TestAGapThatAnyBookShowsToBeShortIsBilled` in `internal/control/bills`.
