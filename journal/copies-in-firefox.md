# Redundant audio in Firefox

## The problem

At 15% loss Firefox 153 concealed 1.5% of the sound, where Chromium concealed 0.1 to 0.2%. Two runs of `afirefox` before this work had 1.7 and 2.6%.
Nobody had measured the other way: Chromium concealed 2.1 and 1.7% of Firefox's voice.

Firefox has no codec for RED, so it neither played nor sent [the copies](audio-copies.md), and had resends alone. Its `packetsLost` after resends was 1.4%, which is most of the figure.
It also declines transport-wide numbers on audio, so the relay insures none of it. That turned out not to matter.

## Options

| Option | Concealed % | Verdict |
| --- | --- | --- |
| Make a frame of each copy with `new RTCEncodedAudioFrame` | | Firefox drops it: none of 147 reached the buffer, with or without a new timestamp. It also drops frames that are written out of order. |
| Decode with WebCodecs, and play from a buffer of our own | | Not built. It would replace the browser's time stretching and lip sync. |
| The packet before a gap carries the lost frames, and waits until 20 ms before its turn | 0.34, 1.09, 0.58; 0.70 on another machine | |
| **The same, but it waits as long as a copy can come** | 0.95, 0.11, 0.48, 0.34, 0.72, 0.17: **0.46** | Chosen. The seeds differ from the row above. |
| That, and the relay insures such audio once video reports show a long burst | 0.68, 0.16, 0.49, 0.41, 0.59, 0.33: 0.44 | The same seeds. Removed. With the shorter wait it had 0.74 for 0.67. |
| Put empty frames in place of those with no copy, to reach later ones | | Not built. Opus would conceal them, and the statistics would not say so. |

An Opus packet may hold 120 ms. So the worker holds each packet until the next has come. After a gap it waits for the copies, and appends up to five frames. Playing them is the browser's usual work.
The rest of a longer gap needs a resend, which then carries its own successors. A change of Opus's mode or bandwidth inside the gap ends the run, since one packet has one of each.

My first deadline was the buffer's. But after a burst of 160 ms, the first lost frame's copy comes 200 ms after the held packet, so five frames were given up to save one.
Everything later is held too, so the browser has nothing else to play, and takes the packet late.

The hold adds 20 ms to the sound by design, and only on a lossy path. The viewer cannot time mouth to ear in Firefox.

## Sending

Firefox is offered Opus under RED's payload type on its own m-line too, and the worker wraps each frame. Chromium then concealed 0.35% of its tone, on the six seeds above.

Since every browser with the worker now gains from copies, `no_copies` is gone. That flag had also kept a Firefox viewer's loss from [lowering the camera's rate](av1-cameras.md).
