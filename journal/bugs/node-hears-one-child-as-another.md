# In Node.js, a track of someone who has left carries the next person

**State:** open. A model found it at f56a07b1.

**How it showed:** the manual's program listened. Ann left and Bob joined, and all of his voice was given to `hear` twice, once as hers.

**Cause:** the relay uses her m-line again, so the binding has one receiver and one track for both. The program never stopped her sink.

**Tried:** the manual's program now stops a sink once its track is no longer that person's. That mends no program which was copied from the old one.
By reading, a clone would not do either: in `@roamhq/wrtc` a sink hangs on the track's source, and `stop` does not take it off.

**Next:** a new mid when an m-line passes to another member, for clients that hand out tracks.

**Test:** `web/test/reused-track.test.js` is expected to fail.
