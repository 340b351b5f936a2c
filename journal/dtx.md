# Sending no silence

## The problem

Every open microphone sent 50 packets a second, which is about 90 kbit/s on the wire and more with [its copies](audio-copies.md). Seven of them leave little of 2 Mbit/s.
A model-run survey found that such a class froze 27% of the time in `sim`.

## The choice

| Option | Verdict |
| --- | --- |
| **Opus DTX, by `usedtx=1` in every offer** | Chosen. The encoder decides on the very frame that it encodes, so a word needs no warning. A pause takes no sequence numbers, so nothing is rewritten. |
| The relay forwards only the loudest voices | Listeners would see gaps in the numbers, which it may not rewrite, and it would learn of a word after its start. Not built. |
| The SDK gates by level | A threshold cuts soft starts, or needs a delay. Not built. |

Chromium 156 and Firefox 153 both send a frame of background noise and a one-byte frame every 420 ms. Chromium's pause began about 320 ms after a word's end.
Its listeners count no concealment in a pause. In `web/test/silence.test.js`, all 100 ms of a hiss at −40 dB came before each word, with copies and without.
Firefox's word starts were not checked, since its Web Audio gave only silence on our machine. No real voice, room, phone or instrument was tried.

`open-microphones` in `sim`, six seeds pooled:

| The eight | Frozen on screen | On the small picture | Late sound |
| --- | --- | --- | --- |
| Send all the time | 24.0% | 82% | 1.2% |
| **Speak in turn, with DTX** | 1.3% | 18% | 0.7% |
| Are muted | 1.2% | 15% | |

Other scenarios' people never pause, so the figures of capacity still assume full rates.

## What had relied on steady sound

| Part | In a pause, it would have | Now |
| --- | --- | --- |
| Requests for a video's tail | Taken the quiet between two frames for a burst of loss. | The relay follows each voice's pauses, by the one-byte frame or a leap of the timestamp. |
| A link's silent time | Counted one lost pair as an outage. | A paused voice is not expected. |
| The uplink's limit | Given the voice's room to the video, until the next word overfilled the link. | It keeps 85 kbit/s. A downlink keeps none, and `sim` showed no need. |
| The Go client's copies | Held a word for 600 ms if its first packet was lost, since the copy's time did not follow. | Copies also fill by count. |
| Its capture times | Moved the camera by one resent packet. | A slip is judged over ten packets. |
| The recorder | Listed each 400 ms as lost, and begun a file. | With no number missing, nothing is lost. |

Failure detection needed no change, since it already works when everyone is muted.

## What failed: the start of a pause can be lost

DTX alone tripled concealment at 15% loss on both legs: 4.4% of the speaking time against 1.4% in the viewer's `turns`, one run each. With beeps on a far link it was 4.5%.
Our reading is that a listener who misses the one-byte frame takes the pause for loss, and no packet follows to bring a copy.

Chromium passes the unsent frames through the sender's transform as empty ones. On a lossy path the worker fills two of them with that byte and its copy. The beeps then had 0.0% concealed, in three runs, and `turns` had 1.5%.
It costs about five more tiny packets a second, which the stand-ins do not send. Firefox and the Go client send no copies, and so no repeats.

An outside check that counts 45 of 50 audio packets a second now fails on any path, at 29 to 41, since Chromium's fake microphone is mostly silent. Such a check needs a source that never pauses.

`silence.test.js` once heard no word, though the sound played. Its tap saw nothing in 51 of 77 lessons whose pages joined at once, mostly when the speaker got in first. Waiting for the tap's worker did not help, which was our first guess.
With the speaker joining last it saw all 61. We did not find why Chromium passes by that transform.

## A class of eight in Chromium

In three runs of the viewer's `eight`, a student on 2 Mbit/s had the tutor frozen 0.14% of the time at 42.0 dB, and the six classmates 0.13%. The worst stream froze 0.6%. One voice of 21 had 8% concealed, which was not traced, and the rest under 0.6%.
Four more runs, two at a time on an overloaded host, froze about 49%. Their encoders made 14 frames a second, so they measured the machine.
