# Keeping SRTP in step without renumbering

A receiver takes the rollover count of a stream's first packet for zero, and guesses each later one from the last. Since
the relay never renumbers, two things can kill a stream: a start just before the wrap whose first packets are lost, and a
gap of over 32,768.

Options for the start, all weighed on paper:

| Option | Why not |
| --- | --- |
| Repeat the first packet until it is confirmed | It is a resend, from an empty bucket, and bound by the age limit. |
| Send as RTX until the wrap | Audio has no RTX, and an outside checker would count resends. |
| Try both counts until one is confirmed | The indexes of the wrong guess come round again, and GCM must never reuse one. |
| **Wait for the wrap if it is under half a second away** | Chosen. It delays about one subscription in 800, by a second at most. |

A stopped stream forwards one packet in 4,000, which gives eight tries before 32,768. Chromium plays again after a pause
of 40,000.

Behind both stands one check. If a stream's count is in doubt and 30 reports in a row confirm none of its packets, the
client is told to reconnect. One that decrypts nothing sends no such reports, so [its receiver reports count too](bugs/voice-lost-after-flaps.md).

## The decoder runs out of step too

A Firefox viewer who hid a camera for 34,000 packets saw nothing for three minutes after showing it again, though every packet decrypted. Its packet buffer seems to take numbers
over half a cycle past the last *decoded* frame for old ones, and a lone packet decodes nothing. Chromium recovers by itself. With a ladder of encodings, any viewer who stays on the small one for three minutes is in this state.

| Option | Verdict |
| --- | --- |
| Renumber | It breaks the first promise. |
| A new m-line and receiver on return | It needs an offer and an answer, and the same SSRC under the same key. Not tried. |
| **A whole keyframe before half a cycle has passed** | Chosen. From 12,000 numbers behind, the viewer gets a keyframe that comes anyway, with repair. From 21,000 one is asked for, up to four times. |
| **Reconnect a viewer who is out of step and still asks for keyframes** | Chosen as the last resort, for a link too thin for those keyframes. A viewer who decodes does not ask. |

With another viewer keeping the camera on, and one run each, Firefox showed the first frame after 0.4 s, and after 2.9 s by the last resort alone. Chromium took 0.3 s with no keyframes in between, and did not reconnect.
The price is one keyframe in two minutes for the video's other viewers. In `sim`, it made no frame or audio packet late on links of 0.6 to 1.5 Mbit/s, though on the thinner two it sometimes did not get through.
A camera that nobody watches is not sent at all, so its numbers stand still.
So a test of this needs a third member who watches it. `npm run measure -- hidden` has one, and Firefox decoded 518 frames in the 17 s from 3 s after the camera was shown again.
