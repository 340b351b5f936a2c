# A still screen's first frame in a move can be missed, which costs 1.2 to 3 s

**State.** Open. In Firefox it can pass the 3 s.

**Found by.** A model-run outside test of the clients.

**How it showed.** A Go member shared slides, sent one frame for each request for a keyframe, and turned the page as the owner was paused. Viewers showed that page 1.6 to 2.0 s after the fault, not 0.3 to 0.7 s. Chromium did so in 14 of 16 moves. Firefox did in 11 of 12 to kept connections, and in none of 4 to new ones. The links had no delay. With a round trip of 60 ms and a shared Chromium tab, it was 0 of 10.

Another such test brought a room back to its former owner, with one viewer. Firefox then waited for its own next request, and showed the page after 3.2 to 3.4 s in 5 of 49 returns. Chromium never did.

**Cause.** In six traced moves, both browsers decoded the frame at once. The page then waited for the next request for a keyframe, 1.2 s later.

- Chromium keeps no frame for a reader that comes late. The SDK starts [its reader](still-screen-resumes-late.md) 15 to 70 ms after it takes the connection up, and that reader also missed frames that came up to 15 ms after it was made.
- Firefox had decoded the frame, but did not list it among the receiver's sources. On a kept connection that list is how the SDK knows that the [withdrawn picture](../withdrawn-pictures.md) has been replaced.

**Fix.** None. Chromium would need a reader on each idle connection's screens, and Firefox another sign of a new frame. Both change what keeps an earlier epoch's picture off the screen, and a mistake there is worse than the wait.

**Test.** `web/test/elements.test.js`, expected to fail. It keeps Chromium's page busy through a move, so that the frames always come first. Without that it passes. Firefox has no test.

**What failed.** Nothing was built. The first guess for Firefox was that the SDK withdraws the new frame along with the old picture. The trace showed no such withdrawal.
