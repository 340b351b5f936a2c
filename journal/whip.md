# WHIP

## The problem

A whiteboard's camera, OBS and ffmpeg speak WHIP, and nothing of our protocol. They make the offer, ignore an answer's payload types, and keep no standby.
A model's prototypes tried both places for it. Inside the relay no source resumed after a relay's fault, so it is in [the gateway](gateway.md), which then publishes with the Go client.

All runs are of ffmpeg 9.0.2 and GStreamer 1.22's `webrtcbin`, on four cores of a busy machine. OBS was not run. Debian 12's `whip-client` aborts at its start, since it loads two versions of libsoup, so a short script drives GStreamer.

## Choices

| Question | Choice | Why not the other |
| --- | --- | --- |
| The WebRTC stack | The relay's own ICE and DTLS, and pion's SRTP | The prototype used pion/webrtc. That would add a second DTLS and SCTP to the release, and could not be kept quiet as ffmpeg needs. |
| Packets or frames | Frames, cut again | GStreamer sends parameter sets once, and packets of 1,400 bytes. A relay needs the sets in each keyframe, and packets that pass any tunnel. |
| A loss that stays | A gap in the numbers, and then nothing until a keyframe | The prototype renumbered, so viewers decoded damage and recordings showed no gap. |
| The wait for a resend | 0.7 s | It was not tuned. ffmpeg ignores PLI, so giving up costs half its interval anyway. |
| A keyframe after a failover | The source's next | Sending the last again would play something older, which promise 5 forbids. So a long interval is logged and counted. |
| After a mute | It stays off | An assistant may speak again at once, but this may be a microphone in a room. |
| When media was taken | By the source's reports | Its arrival put recordings [out of step](testers-of-whip.md#finds). |
| The level of sound | Decoded | ffmpeg sends none, and a constant one would always hold the speaker's tile. |

## What the real clients taught

- **One datagram of DTLS after its handshake cripples ffmpeg.** From then on it seems to wait for a datagram before each frame. Sending no copies was not enough: a flight that is repeated after 100 ms crosses the reply on any slower path.
  The last flight now waits 600 ms, and the source's first media ends all repeats.
- **So its lost Finished cannot be asked for.** The keys are then taken without it, once media comes.
- **Wrong guess: that `close_notify` would stop it.** It hung for over two minutes. Without the notice it exits when its consent expires. Chromium closes at once, so a source that offers `actpass` gets the notice.
- **ffmpeg says that it failed to read the reply to its `DELETE`,** with a body or without. The session has ended all the same.
- **ffmpeg reads one datagram for each frame that it writes,** so requests are gathered for 25 ms.
- **GStreamer drops its first DTLS reply until it has nominated,** and repeats it after a second or more. DTLS now starts at the nomination.
- **GStreamer gives a check three tries, and then [never starts](variants/gstreamer-never-nominates.md).** So the gateway checks a source that has yet to connect, though it is lite.
- **A page missed its `close_notify` in 3 removals of 18.** pion ends a connection's reads before it writes the notice, and the end of the reads ended our link.
  Now only the session ends it, and none of 40 was missed. The first guesses were a race with the source that the page replaced, and a lost ACK of DTLS 1.3. A trace showed that nothing was sent.
- **Wrong guess: that the sources starved each other of CPU.** The test had put all of them on one emulated link, which a source at full speed filled.

## Figures

`BenchmarkLossySource`, with the source on `mobile15` and a clean viewer. Each row is 8 runs, judged over their last 15 s.

| | Failed to start | First picture | Pictures | Time in gaps over 0.5 s | Sound |
| --- | --- | --- | --- | --- | --- |
| ffmpeg | 0 | 0.9 s | all | 0.9% | 87% |
| GStreamer | 0 | 2.0 s | all | 0 | 100% |

The time to the first picture includes the program's start. ffmpeg offers no NACK for sound, so what its link loses is lost.

With the viewer on `mobile15` too, and the relay killed, paused or cut off, pictures were back in 0.5 to 1.3 s and sound in 0.4 to 0.7 s. Under the race detector the worst was 1.8 s.

A source of 1.5 Mbit/s cost the gateway 5.7% of a core in one run of 12 s, its join included. So it takes the places of two programs.

## Not built

A small encoding, which needs a decoder. A rate that follows the viewers: ffmpeg and OBS cannot change theirs. TURN, ICE restarts and WHEP.
