# A second rotation of the token key ended every running lesson

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** the restarts of the second rotation moved each room, and its clients were refused with `bad_token`.

**Cause:** a token was renewed only in its last ten minutes, so clients kept one of the retired key for hours.

**Fix:** an owner sends a new token, with the same expiry, to each client that is not known to hold one of its signing key. A rolling restart leaves every room with a restarted owner.

**Test:** `TestALessonOutlastsRotationsOfTheTokenKey` in `internal/node`.

**Cost:** one message at a takeover, for each client that had a socket with the standby. Rotations no longer put out somebody who is in a lesson on a forged token. Removing that member does.

**What failed:** leaving that renewal to the next upkeep, up to 2 s after a takeover. The test's restarts came faster than that.
