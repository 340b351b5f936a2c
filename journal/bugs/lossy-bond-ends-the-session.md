# A lossy bond sometimes ends its session

**State:** open, and traced only in part. The build before [the refill of a worn bond](../stale-sound.md#a-buffer-for-overtaken-frames) reconnected too.

**How it shows:** a student in Chromium is on TURN at 15% loss. In [a model's](../testers-of-links.md) four runs of 240 s of the viewer's `school15voices`, two reconnected once. One of those had 2.3 s of silence both ways. An earlier run had 6 s.

**Cause:** in the run with the silence, the relay ended the session with `ErrTURNReset`. So the bond's last connection had ended within a second of a cut for a late resend. Sound had flowed both ways until then.
It is not known why no other connection was left. In the earlier run the bond had eleven only 4 s before. In the second run the relay gave no reason, so the page left by itself.

**Test:** none. The relay's log gives only the code `reconnect`, so the cause was printed by a patched build.
