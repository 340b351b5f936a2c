# A gap of nearly 15 s splits a visit in three

**State:** open.

**Found by:** [a model tester](../testers-of-succession.md), in three of its first four rounds of faults on real nodes.

**How it showed:** a student's link was down for 14 to 14.4 s. The bill had the visit until then, an adjoining one of 5 to 15 s in the gap, and a third from the return. Each had its own `member.joined` and `member.left`. Up to 11 s of the gap went unbilled, and nothing was billed twice.

**Cause:** relays hear a member at different moments, up to 2.5 s apart. Twice the owner failed just after the link did, so its heir knew only an earlier packet. Once a standby heard the return first. The owner thus saw over 15 s, and ended the visit. Another relay's book then showed a shorter gap, and a visit that has ended never changes.

**Test:** `TestAGapThatOnlyAFormerOwnerKnowsToBeShortIsNoVisitOfItsOwn` in `internal/store/room` is expected to fail.

**Options,** on paper: waiting 18 s after a failover would bill absences of up to 18 s. Books that keep a span's gaps would leave two visits, and bill none of the gap.
