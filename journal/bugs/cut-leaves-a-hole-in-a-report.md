# A relay that was cut off with its class left a hole in the report

**State:** fixed.

**Found by:** a tester (a model), on real processes, first in a random round.

**How it showed:** a relay and its classes were cut off for 30 s, and went on. All of that time was billed. The reports lacked up to 6 s around the takeover, and `missing` named nothing. For a tutor who was alone, they lacked up to 19 s.

**Cause:** the relay that takes a room notes a move for each member, whether or not they come. `dropOutdated` then dropped the old relay's sample that spans the move, which covers up to 10 s. It also drops each later one with no media.

**Fix:** the sample that spans a move is kept if a later one shows that its relay still served the member.

Someone who is alone receives no media, and one who has moved keeps the old path alive, so their samples look the same. Such a sample now counts as served if the member was not silent in it, and no other relay heard them at its start.

**Cost:** none.

**Test:** `TestAMoveThatAMemberNeverMadeDropsNoSample` in `internal/egress/report`.
