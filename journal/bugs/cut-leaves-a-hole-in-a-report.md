# A relay that was cut off with its class left a hole in the report

**State:** fixed for a member who receives media. It is open for one who is alone.

**Found by:** a tester (a model), on real processes, first in a random round.

**How it showed:** a relay and its classes were cut off for 30 s, and went on. All of that time was billed. The reports lacked up to 6 s around the takeover, and `missing` named nothing. For a tutor who was alone, they lacked up to 19 s.

**Cause:** the relay that takes a room notes a move for each member, whether or not they come. `dropOutdated` then dropped the old relay's sample that spans the move, which covers up to 10 s. It also drops each later one with no media.

**Fix:** the sample that spans a move is kept if a later one shows that its relay still served the member.

**What is open:** someone who is alone receives no media, and their samples look like those of a relay that has lost them. No fix was tried for that.

**Cost:** none.

**Test:** `TestAMoveThatAMemberNeverMadeDropsNoSample` in `internal/egress/report`. Its last part is expected to fail.
