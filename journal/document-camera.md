# The document camera

A student could not show their paper. It is [a further source](further-sources.md), so a room without one has no m-line, sender or byte for it.

## A camera or a screen?

It is read like a screen, and sends steadily like a camera.

- The relay, the buffer and the export treat it as a screen (`Source.Detailed`). It goes before faces, keeps its lines, and is the last video that an overloaded relay pauses.
- The recorder treats it as a camera: its silence is loss. A canvas is repeated, so it is never still.
- It shares the screen's 1.2 Mbit/s beside a camera of 0.3, so a person sends no more than relays are sized for.
- It has one encoding, in VP8. Seven papers at once are seven large videos, and a thin link pauses some. A small encoding and AV1 were not built.

## Its size

The first version sent 1080 lines, and passed with a nearly blank sheet. A sheet full of writing has a keyframe of 110 to 130 kB at the coarsest quantizer, and a resume made up to four.
These are by `web/test/document.bench.js`, with one run each of a kill, a pause and a cut. Both ends were on the link. The four cores were crowded: a frame of 1080 lines took 170 ms to encode.

| Link | Lines | Resume, s | Frozen |
| --- | --- | --- | --- |
| `mobile15` | 1080, with a camera's buffer (two runs each) | 3.6 to 8.3 | 61% |
| | 720, with a screen's | Under 0.6 to 1.4 | 1.6% |
| `wifi8` | 1080 | 2.3 to 5.2 | Not measured |
| | 720 | Under 0.6 to 1.8 | 3.9% |
| `clean` | 1080 | 2.4 to 4.4 | 45% |
| | 720 | Under 0.6 to 1.1 | 0 |

So the device matters as much as the link, and a rule for heavy loss alone was not enough. A document now opens at 720 lines, also after each move. It grows after 60 frames if they took under 20 ms each and the path is clean.
The 20 ms are reasoned, and not measured on a real device. A quiet machine's figures are lacking.

Firefox ignores the content hint, and fell to 480 lines after each move. The sender now asks for `maintain-resolution`.

## A loop of keyframes

A paper [stalled for a minute](variants/paper-stalls-under-loss.md), since each slow keyframe was lost. These runs had both ends on `mobile15`, a downlink of 700 kbit/s, and four overloaded cores.

| Lines | Frames shown in 12 s | Keyframes |
| --- | --- | --- |
| 720 | 65, 8, 9 | 0, 6, 9 |
| 540 | 26, 52, 135 | 2, 3, 0 |
| 360 | 137, 103, 132 | 1, 4, 1 |

Small writing cannot be read at 360 lines, so [a variant](variants/paper-leaves-a-keyframe-loop.patch) gives them only to a paper in such a loop: for 150 frames, and twice as many each time.
In three runs of 40 s, the frames shown rose from 229, 159 and 24 to 313, 350 and 335. The time in gaps over 0.6 s fell from 15, 25 and 37 s to 15, 10 and 12 s.
It is not applied, because `document.test.js` has yet to pass with it. One run resumed after 11 s, and in four more the host stole 59 to 74% of the cores. Try it on a quiet machine.

Two ways to a quicker resume were tried, in turn, with 13 kills each on `mobile15`. Both only hold the sender's parameters fixed.

| | Median | Over 3 s | Worst |
| --- | --- | --- | --- |
| As it is | 2.2 s | 3 | 4.5 s |
| At most 500 kbit/s | 2.3 s | 2 | 4.3 s |
| That, and 540 lines | 1.0 s | 0 | 2.4 s |

The rate alone does nothing. Opening at 540 lines was not taken: much of its gain may be those cores' alone, and growing to 720 would move the large keyframe to a later moment.

## Its permission

`may_publish` lists all that a member may send, so a list from an older program locks the document. That is the safe reading: `[]` must not leave a second camera on.
Stored members are harder. One from 0.6 whose camera is locked must not gain another, and an older node drops a name that it does not know from `denied`.

| Option | Cost |
| --- | --- |
| A fourth name in `denied` | Each stored lock of a camera would let the document through. |
| A flag that it differs from the camera | An older node that changes the camera would flip the document the wrong way. |
| `document`: `allowed` or `denied`, and absent while it equals the camera's | Chosen |

Below cluster version 4 it always equals the camera's, and the API does not list it, since a program that wrote back what it read would be refused by an older node.
For the same reason `allow` with `only` names that source alone.
The lists of denials and unlocks have a fourth number only once it is not zero. So a member grows only if their document has been locked: by 11 bytes, 14 more after an unlock, and 20 while it differs from the camera.
