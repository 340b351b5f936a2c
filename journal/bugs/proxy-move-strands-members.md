# A dead proxy moved a lesson to a standby that members' media could not reach

**State.** Fixed where the members have tried that standby. One that was named or restarted after the proxy died is still tried once, which a test marks as expected to fail. No release had it: it came with [the move off a dead proxy](owners-proxy-dies.md).

**Found by.** A model-run outside test.

**How it showed.** One member's UDP reached only the owner, whose proxy then died for 26 s. The room moved, came back and moved again, and she had no sound for 52 s. With the only standby's media port closed to all, the room moved 8 to 10 times in 110 s, and the class was silent for a quarter of that time.

**Cause.** A question about signalling named nobody as carried by the owner, so the rule that a move leaves nobody out had nobody to check. The standby looked only at sockets and dials.

**Fix.** While it is asked, the standby probes the media of each member whom the owner carries. It makes no complaint if one has answered its offer and does not reply, or if that member's last connection there failed (`wouldStrand` in `internal/control/signal/unsignalled.go`). `unsignalled_stays` counts those refusals.

A member who has never been offered a connection there is no obstacle, since an owner without sockets can pass on no offer. If such a move fails and the room comes back, the owner asks that everybody be connected to the next relay first (`broughtBack`). So the room cannot tour several closed standbys either.

**Test.** `TestALessonWithoutSignallingStaysAwayFromAStandbyThatItsMediaHasMissed` and `TestALessonWithoutSignallingTriesAClosedStandbyOnlyOnce` in `internal/node`.

**Cost.** Such a room keeps its sound and pictures, but its rosters and offers are stale until the proxy is back or that member leaves. A standby that was named or restarted after the proxy died knows nothing of the members' paths, nor of their failures at other standbys. The room may go there once, and those who cannot reach it are silent until it is back.

**What failed.** Nothing that was built. To ask for a connection of every member would have kept a room for good from a sound standby that was named after the proxy died.
