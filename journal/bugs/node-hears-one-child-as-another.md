# In Node.js, a track of someone who has left carried the next person

**State:** fixed. A model found it at f56a07b1.

**How it showed:** the manual's program listened. Ann left and Bob joined, and all of his voice was given to `hear` twice, once as hers.

**Cause:** the relay uses her m-line again, so the binding has one receiver and one track for both. The program never stopped her sink.

**Tried first:** the manual's program now stops a sink once its track is no longer that person's. That mends no program which was copied from the old one.
By reading, a clone would not do either: in `@roamhq/wrtc` a sink hangs on the track's source, and `stop` does not take it off.

**Fix:** on that binding the SDK names the feature `fresh_lines`, and the relay then uses no m-line again. A new mid for an old m-line was the earlier plan, but both sides take a mid for its place. Keeping a line for the same member would give an old program their voice twice after a return.

**Cost:** each visit leaves about three idle m-lines. Past 60 the relay has that client connect anew, so after about 20 visits it misses a moment. A relay of 0.7 ignores the feature.

**Test:** `web/test/reused-track.test.js`, which now runs the real binding, and `TestAFreshLineNeverCarriesASecondEncoding`. The tester's script gave none of Bob's voice as Ann's.
