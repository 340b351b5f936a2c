# Sound was held back from a Go program for seconds, and could be lost

**State:** fixed. No release had it.

**Found by:** a model tester, in the fix of [stalled speech](../late-sound.md), in virtual time.

**How it showed:** if a publisher's timestamps stood still in a mute, `OnFrame` got no sound for 300 ms, even in the middle of a sentence. While an uplink slowly caught up, it got none for 4 s. If the track ended meanwhile, 5 s of sound that had arrived were never delivered.

**Cause:** every program waited for right capture times as long as a recorder does, though the manual allows 600 ms. Nothing released what waited at a stream's end.

**Fix:** only a recorder waits that long. Others wait 60 ms, and up to 600 ms while a backlog comes quickly. The end of a track, or a failover, delivers what waits.

**Test:** `TestLiveSoundHardlyWaitsToBeDated` and `TestSoundThatWaitsToBeDatedOutlastsItsTrackAndItsConnection`.

**Cost:** outside a recorder, `Captured` is late for a backlog that comes slowly, if the member sends no video. So it was in a952c4fe.
