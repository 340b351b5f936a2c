# Dating sound that comes late

It began as a bug: what was said during a stall of the uplink was left out of the export. Each of our publishers now says what tells a queue from a mute, and [the Go client was the last](#send-times-on-a-programs-sound).

**Found by:** A model tester, at a952c4fe.

**How it showed:** A Chromium student's uplink held its packets for 3.5 s, three times, and lost none. The archive had all 10.5 s of that sound, and the export had 0.1 to 3.6 s. The manifest listed no gap there, and `export` exited 0. That was 3 runs of 3, and 7 stalls of 9. With no stall, or stalls of 1.5 s, nothing was missing.

**To repeat it:** Record a lesson in which a member sends a steady tone through a proxy. Have the proxy hold the uplink for 3.5 s and then release it all. Raise the tone's pitch meanwhile. Compare the length of that pitch in the segments and in the export.

**Cause,** by reading: `least.add` in `internal/client/endpoint/capture.go` forgets the least transit after 2 to 4 s without a packet. The burst's first packet is then dated by its arrival. `captured` never goes back, so the whole burst gets that time, as does `Frame.Captured` for any Go program. `saveSound` in `recording/export.go` drops it as an overlap. `history.gaps` hides the hole, since the next segment follows.

**Fix:** the first packet after a stall looks like one whose timestamp stood still in a mute. A video's send time tells the two apart, so a delay of over half a second that it explains no longer moves the stream's clock (`internal/client/endpoint/backlog.go`).
Sound has no send time, and goes by the member's video. With none, sound whose transit leaps by over a second waits for as long as it is catching up, and is dated then.
A queue that stands shows only when it ends. So the export moves sound that overlaps by 200 ms or more back into the time before it, over the last minute, and no longer drops it. Pauses take up that move first, so such speech can still be late.
Chromium's audio now has [capture times](bugs/recording-briefly-out-of-step.md#sound-that-says-when-it-was-taken), which it sends at once if its timestamps have stood still. Without such word, a leap is a queue, and is treated as a video's is.
If a packet is missing just before the leap, it may have had that word, and the sound waits as before.

**Test:** `TestWhatALinkHeldForSecondsKeepsItsCaptureTimes` and `TestTimestampsThatStoodStillInAPauseAreNoBacklog`. The first plays each queue with capture times too. `TestSoundWithNoVideoKeepsItsCaptureTimesInALastingQueue` has lasting queues.
`TestSoundThatAQueueMadeLateIsAllExportedWhereItWasSaid` has the export.

**Cost:** such sound reaches a recorder 300 ms after it has caught up, and at most 10 s late. [Other programs wait less](bugs/live-sound-held-back.md).

**What failed:** in a queue that grew slowly, the camera and the sound stopped their clocks at different moments, and the camera was then dated 60 ms early or more. It now keeps its last distance from its reports through a backlog.
Keeping the old clock through every silence was not built: it would date the words after a mute into the mute.
I had taken Chromium's sound to have send times too. A real browser behind a standing queue showed otherwise: the relay does not offer them for audio.
To try: a sender report that waited in the queue shows its length. A browser's next may be 7 s away, so the sound must be corrected afterwards. Holding it so long would lose more than 5 s at a recorder's death.

## What the reports vouch for

A report pairs timestamps with the publisher's clock. While that pairing is unchanged the timestamps have not stood still, so a late packet was held (`internal/client/endpoint/vouched.go`). That dates a growing queue with no wait.
After a sudden leap only the next report can tell, and a recorder now waits for it, for 10 s at most. I had rejected that wait above. But it follows only a leap of over half a second in sound with no video, and SDK clients keep their clock running through a mute.
If the recorder dies in that wait, it loses what it held, and the manifest lists that. The Go client reports at once when its timestamps have stood still. A report each second was tried first, and dropped, since it moves the random draws of every seeded scenario.

In virtual time, sound behind a standing queue of 3.5 s was dated 3.5 s late. It is now within 10 ms, with reports 1 s or 5 s apart. No real Firefox was put behind such a queue.

**A trap:** the relay repeats the last report each second, moved on to the present. After a leap such a repeat has the old pairing too, and would date the words after a mute into the mute. So a report counts only if its timestamp is that of the packets beside it.
The test of that showed an older fault: after a mute of 1.2 s, the least transit was still remembered, and words were dated 1.2 s early. The report now ends that.

**Not built:** capture times from the Go client. It knows only when a program wrote a packet. One that stalls and then catches up would have its sound put on one instant, which arrivals date rightly today.
A live program cannot wait seconds, and before the report a queue and a mute are the same packets at the same times.

## The publisher says that its clock runs

In Firefox the SDK's clock never stands still in a mute, so it says `steady_sound` in its `state`. A live program then takes each leap of that sound for a queue. If samples were lost after all, as when a machine sleeps, the next report ends the error. A recorder still waits for that report.

In `web/test/timing.test.js`, real Firefox's path grows by 1.2 s. A Go program dated its sound 20 ms before it came, and now 1,210 ms. Safari was not tried.

**What stayed open** was a Go program as the publisher, unless it sets `SteadySound` itself. Its client cannot know whether its timestamps run through pauses.
I tried taking every leap for a queue. That passed the standing queue, but dated the first word after a mute 5 s early, in `TestTimestampsThatStoodStillInAPauseAreNoBacklog`. The Go client's prompt report would not save it, since the relay passes reports on only once a second.
A correction afterwards was not built: `Captured` would have to go back, which its contract forbids.

## Send times on a program's sound

Each attempt above asked when the sound was taken, which the Go client cannot know. But the listener needs less: how long the network held it. That is the send time, which the client knows exactly.
The relay offers browsers no `abs-send-time` on audio, since [Chromium changes it in a resend](bugs/audio-resends-reuse-a-nonce.md). The Go client resends the same bytes, so it now stamps its sound as it does its video.

The listener takes all of that delay off. A leap that remains is the publisher's own, a mute or a stall of the program, and the 60 ms wait for a burst tells those apart. No report is needed, so a recorder no longer waits for one.

| A Go publisher with no video, in virtual time, with no report | The first frame that is wrong, before | The worst frame, after |
| --- | --- | --- |
| A standing queue of 3.5 s | 3.5 s late | Within 10 ms |
| A queue that grows by a fifth of the time | 168 ms late | The same |
| A mute of 1.2 s, with timestamps that stand still | 1.2 s early | The same |
| That mute, and then that standing queue | 3.5 s late | The same |
| A stalled link, a mute of 5 s, and a program that stalls for 1.2 or 5 s | None | The same |

My first version took off only delays of over half a second, as for video. That left the growing queue 120 ms late.

**Cost:** 4 bytes a packet, or 1.6 kbit/s. The relay's estimate of such an uplink now has the sound's times too.

**Test:** `TestAProgramsSoundIsDatedAtOnceThroughQueuesMutesAndItsOwnStalls`, with the real sender. It replaces the expected failure, whose made-up publisher sent neither times nor `steady_sound`.
For such a client, a Go program of 0.6 among them, a queue and a mute are still the same packets at the same times until its next report. [The protocol](../docs/protocol.md) says what to send.
