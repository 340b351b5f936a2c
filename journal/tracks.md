# The track as the unit

## The problem

"One VP8 and one Opus a member" ran through 16 files in 7 packages, and SDP went by pairs of m-lines. A tutor could not show a
camera and a screen at once. A viewer could not stop a stream: a later answer that declined it still got 50 packets of 50.
That was deliberate, because a stream's SRTP indexes lived in its subscription, and a second one would have repeated GCM nonces.

## One m-line for each encoding

The relay rewrites nothing, so each encoding reaches a viewer under its publisher's SSRC, and that must be signalled. Simulcast by `rid`
signals none. So a second encoding is a second m-line, on both legs. A screen gets its m-lines in others' offers only when it is first sent.

A plain viewer has one video m-line for each member. There were two ways to move it from camera to screen:

- Free the pair and take another, as for a member who connects again. The microphone's SSRC would then move between m-lines in one offer, and its sound would stop until the answer.
- Change the video m-line's SSRCs in place. We chose this. Chromium and Firefox played the new stream on the same track with no `track` event, and pion fired `OnTrack` again.

## Indexes that belong to the connection

A subscription now lasts as long as its publisher and its viewer, and is shown, hidden or withdrawn. Only shown ones are in the send loop, so the others cost a packet nothing.

Not repeating an index is the easy half. The receiver guesses each index as the nearest to its last, so after a gap of 32,768 numbers it guesses wrong, and sequence numbers cannot be rewritten.

| Option | Verdict |
| --- | --- |
| Send one real packet in 4,000, as a paused video already did | Chosen for `off`, now for audio too. |
| The same for an SSRC that is declined or not offered | Not tried. It breaks "declined means not sent", and a browser may bind an unsignalled SSRC to another m-line by its payload type. |
| Step the receiver forward with padding under the media SSRC | Not tried. It breaks the first promise. |
| Wait for the numbers to come round | Up to 3.6 minutes without a picture. |
| Leave out whole cycles, and else reconnect | Chosen for a withdrawn stream. It follows any gap whose remainder by 65,536 is below 28,768. |

So a plain viewer may reconnect once when a long screen share ends. A viewer with tracks never does, because the camera stays in its offer.

The Go client had the mirror image of the trap: it forgot an SSRC's rollover count when an offer changed a member's entry. `srtp.Receiver` now keeps it.
A program built on the released Go client still forgets it, and loses that member's streams at a switch if their numbers have wrapped on its connection.

## What the standbys go by

A client tells its state to the owner and to the first standby, and either may hear it first. If each offered the screen by what it had heard, the owner could
offer one that the standby had not. So a standby's offers go only by the owner's word, until it takes over. Views need no offer, so there the client's own word wins once it has spoken on that socket.

A client leaves out an empty state or list of views after a `welcome`. With sockets that come and go, the old value would have stayed for ever.
Clearing it at once would send every hidden video for a round trip, so it is cleared after a second.

## Evidence

- The simulator's report and counters were byte-identical before and after, on 18 built-in scenarios.
- Forwarding one packet to one viewer took 319 ns before (288 to 479, 7 runs) and 334 ns after (269 to 467), with no allocation. The runs cannot tell them apart.
- `internal/media/index_test.go` records every key, SSRC and index, and has pion decrypt. Each of four faults put in on purpose failed it: a new
  subscription for each view, an RTX index that starts again, no packet while off, and cycles that are not left out.
- In a one-off trial, Chromium and Firefox each published four m-lines and watched as both kinds of client, through every switch of size and source.
  Both decrypted audio and video again after 57 s off, at about 1,850 packets a second, which is over one and a half cycles.

## The browser SDK

A page written for one video a person had to work unchanged, and cost no more bandwidth. So `person.video` stays, and `person.tracks` stands beside it.

- **Downlink.** The default view is `auto`, which turns a camera off behind a screen. Its return then needs a view and a keyframe: 0.5 to 0.7 s on loopback,
  at as few as 5 frames a second. The screen's last picture stays meanwhile.
- **Uplink.** A cap of 1.5 Mbit/s for each video would have doubled a sharer's uplink. The two share one cap, and the camera gets 300 kbit/s of it. That split was chosen, not measured.
- **Elements.** A track's element is made when the page first reads it, so a page that uses only `person.video` plays no second copy.
- **Keeping the last picture.** The player waited for a new track's `unmute`. That is no use for a track that has been heard before, whose element went blank until its keyframe.
  A camera is now attached once its receiver has a new frame. A screen is not, since a still one's first frame may be its last.
- **A stale roster.** The roster now decides which receiver `person.video` plays. A standby whose socket had stalled before a share began
  made the SDK show the camera after the takeover. The old owner's entries now stand until the new owner has said anything later.

Taking out either of the last two fails `web/test/tracks.test.js`.

In a one-off trial, the SDK of 38a3309 and this one saw each other's camera and screen, each in Chromium and in Firefox, on this relay and on that of 38a3309.
A shared screen also came back after a kill on both relays.

Chromium sends a packet of padding on the screen's m-line while nothing is attached to it. So `packetsSent` does not show that video has been sent, and the SDK reads `bytesSent`.

No change in the time to resume showed beyond the spread between runs. These are medians of `web/test/faults.js`, on a busy machine:

| Faults | Resumes a run | Before | After |
| --- | --- | --- | --- |
| Kills, pauses and cuts on `mobile15`, 2 cores, before the change to `bytesSent` | 36 | 908 ms | 907 ms |
| All seven kinds on `mobile15`, 4 cores | 84 | 869 ms | 903 ms |
| Kills on a clean link, 4 cores | 20 | 474 and 453 ms | 464 ms |
| Kills on a clean link, 2 cores | 20 | 572 ms | 485 and 489 ms |

One more run of the third row, with the new SDK, gave no result within its limit of 60 s, and its output was not kept. Others took 42 to 53 s.
