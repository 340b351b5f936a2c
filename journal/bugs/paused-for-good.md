# A paused video never returned to a viewer who was sent no sound

**State.** Fixed.

**Found by.** A model-run outside test with real browsers.

**How it showed.** A muted tutor showed a camera. A student's downlink fell to 100 kbit/s for 1.5 s, and the video was paused. It stayed so, though the link was sound again.

**Cause.** A probe waited for the queue to clear, or for a crowd's trial to end. Only a report changes either, and a viewer who is sent nothing reports nothing.

**Fix.** A report keeps a probe back for 500 ms at most. The probe then brings news.

**Test.** `TestAPausedVideoReturnsToAViewerWhoIsSentNoSound` in `internal/lab/edgecases`. Without the fix, 3 of its 48 viewers get their video back. In Chromium, both students of one run had theirs again within about 5 s of the dip's end.

**Cost.** A link that is still congested and carries no sound gets a probe of up to 80 ms about twice a second, as one that is only small does.

**What failed.** Nothing.
