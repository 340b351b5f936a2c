# A copied spool brought back an erased room

**State:** fixed.

**Found by:** a model tester.

**How it showed:** a spool that was moved with `cp -r` after an erasure was uploaded whole.

**Cause:** it went by each file's time of modification.

**Fix:** each upload goes by [its capture time](erase-leaves-last-seconds.md), which is in the file's name or text.

**Test:** `TestAnErasureInAnOutageCostsOnlySecondsOfWhatFollows` in `internal/egress/recording`. Its clock is virtual, so every spooled file seems newer than the erasure.

**Cost:** none.

**What failed:** nothing.
