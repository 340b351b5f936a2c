# A dead proxy moved a lesson to a standby that members' media could not reach

**State.** Fixed, but for one case: a client with no control channel, whose own network keeps it from a standby that others reach, and that was named after the proxy died. That standby is tried once. The bug came with [the move off a dead proxy](owners-proxy-dies.md).

**Found by.** A model-run outside test.

**How it showed.** One member's UDP reached only the owner, whose proxy then died for 26 s. The room moved, came back and moved again, and she had no sound for 52 s. With the only standby's media port closed to all, the room moved 8 to 10 times in 110 s, and the class was silent for a quarter of that time.

**Cause.** A question about signalling named nobody as carried by the owner, so the rule that a move leaves nobody out had nobody to check. The standby looked only at sockets and dials.

**Fix.** While it is asked, the standby probes the media of each member whom the owner carries. It makes no complaint if one has answered its offer and does not reply, or if that member's last connection there failed (`wouldStrand` in `internal/control/signal/unsignalled.go`). `unsignalled_stays` counts those refusals.

A member who has never been offered a connection there is no obstacle, since an owner without sockets can pass on no offer. If such a move fails and the room comes back, the owner asks that everybody be connected to the next relay first (`broughtBack`). So the room cannot tour several closed standbys either.

A relay whose media no client has reached since it started asks the same. A client with a control channel gets its offers there, so it tries each new standby beforehand.

**Test.** `TestALessonWithoutSignallingStaysAwayFromAStandbyThatItsMediaHasMissed` and `TestALessonWithoutSignallingDoesNotTryAClosedStandby` in `internal/node`. `TestARoomThatHasComeBackMovesOnlyToAStandbyThatAllHaveTried` in `internal/control/lesson` has the open case as a subtest that is expected to fail.

**Cost.** A room that stays keeps its sound and pictures. Its clients without a control channel have stale rosters and offers until the proxy is back, that member leaves, or some client has reached the new standby.

**What failed.** Nothing that was built. To ask for a connection of every member would have kept a room for good from a sound standby that was named after the proxy died.
