# A cut between regions leaves a lesson on two relays

**State:** Open. The lesson is split until the cut heals. The former owner's time [is then billed](cut-off-time-is-not-billed.md).

**Found by:** a model tester.

**How it showed:** members who reached only the cut-off owner stayed with it, while the others moved. The time on the former owner was not billed.

**Cause:** a relay without the store cannot tell a lost quorum, which lessons must outlast, from a cut behind which its rooms have moved. When it learned of the move, it dropped what it had heard.

**Fix:** a relay that loses a room stores each time that it heard and no visit covers, as a visit of its own. That goes into the running lesson's bill, or else into a further one. The split stays: no relay reaches both sides, and ending the cut-off side's sessions would also end every lesson at a lost quorum.

**Test:** `TestAFormerOwnersTimeIsBilledOnce` in `internal/store/room`. `TestACutBetweenItsMembersLeavesALessonOnOneRelay` in `internal/control/cluster/sim` is expected to fail.

**Cost:** one read of the room's earlier visits and one write, after such a cut.

**What failed:** nothing was tried in vain.

**Why the split cannot be mended:** one member reaches only the former owner, another only the other relays, and no packet passes between those. So no rule can give the two each other's media. A standby that left the room alone would have to leave a dead owner's rooms too, since both look the same. A member who reaches both sides is told `isolated`, asks another node, and joins the others.
