# A short outage between zones moves a lesson that has no standby connection yet

**State:** open.

**Found by:** a model that listed the manual's promises.

**How it showed:** the manual says that such an outage moves no lesson that still works, and also that the standbys do not wait for a lesson without a standby connection. In the cluster simulator, a blip of 1 s amid joins moved 38 rooms.

**Cause:** a standby tells a blip from a lost zone by the clients' search. Clients with no connection to it cannot show it that in time.

**Fix:** none. Waiting the 2.5 s would break the resume within 3 s whenever the zone is really lost. A needless move costs one keyframe. That was reasoned, and not tried.

**Test:** `TestABlipBetweenZonesMovesNoLessonThatHasJustBegun` in `internal/control/cluster/sim` is expected to fail.
