# What is said during a stall of the uplink is left out of the export

**State:** fixed in the export. `Frame.Captured` is still late behind a queue that stands for seconds or empties slowly, if the member sends no video and its audio has no capture times, as Firefox's and the Go client's have none.

**Found by:** A model tester, at a952c4fe.

**How it showed:** A Chromium student's uplink held its packets for 3.5 s, three times, and lost none. The archive had all 10.5 s of that sound, and the export had 0.1 to 3.6 s. The manifest listed no gap there, and `export` exited 0. That was 3 runs of 3, and 7 stalls of 9. With no stall, or stalls of 1.5 s, nothing was missing.

**To repeat it:** Record a lesson in which a member sends a steady tone through a proxy. Have the proxy hold the uplink for 3.5 s and then release it all. Raise the tone's pitch meanwhile. Compare the length of that pitch in the segments and in the export.

**Cause,** by reading: `least.add` in `internal/client/endpoint/capture.go` forgets the least transit after 2 to 4 s without a packet. The burst's first packet is then dated by its arrival. `captured` never goes back, so the whole burst gets that time, as does `Frame.Captured` for any Go program. `saveSound` in `recording/export.go` drops it as an overlap. `history.gaps` hides the hole, since the next segment follows.

**Fix:** the first packet after a stall looks like one whose timestamp stood still in a mute. A video's send time tells the two apart, so a delay of over half a second that it explains no longer moves the stream's clock (`internal/client/endpoint/backlog.go`).
Sound has no send time, and goes by the member's video. With none, sound whose transit leaps by over a second waits for as long as it is catching up, and is dated then.
A queue that stands shows only when it ends. So the export moves sound that overlaps by 200 ms or more back into the time before it, over the last minute, and no longer drops it. Pauses take up that move first, so such speech can still be late.
Chromium's audio now has [capture times](recording-briefly-out-of-step.md#sound-that-says-when-it-was-taken), which it sends at once if its timestamps have stood still. Without such word, a leap is a queue, and is treated as a video's is.
If a packet is missing just before the leap, it may have had that word, and the sound waits as before.

**Test:** `TestWhatALinkHeldForSecondsKeepsItsCaptureTimes` and `TestTimestampsThatStoodStillInAPauseAreNoBacklog`. The first plays each queue with capture times too. `TestSoundWithNoVideoKeepsItsCaptureTimesInALastingQueue` plays what is open, and is expected to fail.
`TestSoundThatAQueueMadeLateIsAllExportedWhereItWasSaid` has the export.

**Cost:** such sound reaches a recorder 300 ms after it has caught up, and at most 10 s late. [Other programs wait less](live-sound-held-back.md).

**What failed:** in a queue that grew slowly, the camera and the sound stopped their clocks at different moments, and the camera was then dated 60 ms early or more. It now keeps its last distance from its reports through a backlog.
Keeping the old clock through every silence was not built: it would date the words after a mute into the mute.
I had taken Chromium's sound to have send times too. A real browser behind a standing queue showed otherwise: the relay does not offer them for audio.
To try: a sender report that waited in the queue shows its length. A browser's next may be 7 s away, so the sound must be corrected afterwards. Holding it so long would lose more than 5 s at a recorder's death.
