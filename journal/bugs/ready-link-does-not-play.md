# A link was ready, and its download broke off

**State:** fixed.

**Found by:** a model tester.

**How it showed:** a recorder applied an old erasure of the room while another stored a later lesson's video. The first pieces were gone, and the index was written.

**Cause:** a job removed each video with a lower number, and a later lesson's had none. The index was trusted.

**Fix:** a job removes only videos whose lesson it has changed. A video is served only if every piece is listed, and is otherwise made again: see [the design](../videos-as-a-cache.md).

**Test:** `TestAnErasureRemovesOnlyTheVideosThatItHasAShareIn` and `TestAVideoThatLacksAPieceIsNotServedAndIsMadeAgain` in `internal/egress/recording`.

**Cost:** one more listing for each request.
