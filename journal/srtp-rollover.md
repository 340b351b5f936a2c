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
client is told to reconnect.
