# A still screen's first frame in a move can be missed, which costs 1.2 to 3 s

**State.** The miss of the 3 s is fixed. The early frame is still not shown, so such a screen comes about 0.4 s after other videos.

**Found by.** A model-run outside test of the clients.

**How it showed.** A Go member shared slides, sent one frame for each request for a keyframe, and turned the page as the owner was paused. Viewers showed that page 1.6 to 2.0 s after the fault, not 0.3 to 0.7 s. Chromium did so in 14 of 16 moves. Firefox did in 11 of 12 to kept connections, and in none of 4 to new ones. The links had no delay. With a round trip of 60 ms and a shared Chromium tab, it was 0 of 10.

Another such test brought a room back to its former owner, with one viewer. Firefox then waited for its own next request, and showed the page after 3.2 to 3.4 s in 5 of 49 returns. Chromium never did.

**Cause.** In six traced moves, both browsers decoded the frame at once. The page then waited for the next request for a keyframe, 1.2 s later.

- Chromium keeps no frame for a reader that comes late. The SDK starts [its reader](still-screen-resumes-late.md) 15 to 70 ms after it takes the connection up, and that reader also missed frames that came up to 15 ms after it was made.
- Firefox had decoded the frame, but did not list it among the receiver's sources. On a kept connection that list is how the SDK knows that the [withdrawn picture](../withdrawn-pictures.md) has been replaced.

**Fix.** The SDK asks for the screen again if it has had a frame by 30 ms after the move, and none in the next 90 ms or more (`web/sdk/connections/early-frames.js`). A page cannot ask for a keyframe, so it switches that view off and on. Nothing changes in what keeps an earlier epoch's picture off the screen.

**Test.** `web/test/still-screen.test.js` keeps the news of three moves from each browser until the next relay's frame is decoded. With a hold of 0.8 s, Chromium showed the page after 1.9 to 2.1 s before, and Firefox missed the 3 s on the kept connection. Both now take 1.3 s at most.
`web/test/elements.test.js` has a publisher that answers no further request, and is still expected to fail.

**What failed.** A busy page does not show the bug in Firefox, so the test holds back the SDK's readings and messages. To show the early frame itself was not built: on a kept connection it may be an earlier epoch's. The first guess for Firefox was that the SDK withdraws the new frame along with the old picture. The trace showed no such withdrawal.

**Cost.** One more keyframe of that screen, also where Firefox had shown the first on a new connection.
