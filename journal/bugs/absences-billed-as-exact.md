# Absences were billed as exact

**State:** Fixed.

**Found by:** a model-run outside test.

**How it showed:** a student was billed 51 s for 6 after five failed joins, 33 s for 10 after one failover or drain, 71 s for 9 after a lost quorum, and 16 s for 5 when admitted while their link was down. None was marked as estimated.

**Cause:** a join, an admission and a move each counted as a sign of presence. A move also dropped who had been heard, and the next packet cleared the mark of a guess.

**Fix:** only packets lengthen a visit or bridge a gap. Owners and standbys keep spans of packets across moves, and the owner mirrors its own when someone comes, falls silent or goes. Time that no relay watched is estimated, and stays marked. [The design](../attendance.md#evidence) has the rules.

**Test:** `TestBillsMatchThePacketsThroughMovesOutagesAndBars` in `internal/control/lesson` compares seeded runs with a list of packets. `TestAttendance` in `internal/store/room` has failed joins, slow joins and admissions.

**Cost:** a few more calls to the standbys for each visit, and one each 8 s in a room with a client that has no standby connections. A visit that ends just before a failover may be cut up to 3 s short, since a standby hears only a check each 2.5 s.

**What failed:** the seeded test refuted the first version in about 1 run of 20. A join that was stored before the owner's first write after an outage began a second visit, so the owner now stores what it knows in each join's write. A visit that was stored late also ran on into the next.
