# A lesson that ended without a quorum is billed until its relay restarts

**State:** Fixed. No release has it.

**Found by:** a model tester of fixes.

**How it showed:** on three nodes with data directories:

1. A tutor and a student join. After 6 s, kill the two nodes that do not own the room.
2. After 3 s more, both people leave in the ordinary way.
3. A minute later, stop the owner with SIGTERM, and start all three nodes.

`lesson.ended` and `GET /attendance` give each visit of 9 s as 71 or 72 s, marked as estimated. If the owner is not restarted, the student's bill is 9 s and exact.
The build before [the relay's own pulse](stop-ends-a-visit-as-exact.md) billed 8 s, so that fix brought this bug.
By reading, the excess grows with the outage, up to 16 minutes, or two hours without `webhook-url`.

**Cause:** by reading, `pulseAlone` in `internal/control/cluster` asked the stored record whether anyone is there. Without a quorum that record cannot change, so the pulse goes on in an empty room. The leaves are only in the owner's memory, and after its restart the estimate runs to the last pulse.

**Fix:** the file has, for each member of each room, when they last had a media path. Each estimate ends there, whatever other lessons go on.

**Test:** `TestNoSecondIsBilledTwiceOrUnheardAndNoneInASurvivingBookIsLost` in `internal/control/bills`. [Books](../books.md) have since replaced that fix, and its tests.

**Cost:** the file grows by a few dozen bytes for each member.

**What failed:** my first version noted the room's `Clients`, and still billed 71 s. Without a store, that list keeps the places of those who have left.
