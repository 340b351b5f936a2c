# Making the lab play real lessons

**Problem.** The stand-ins were pairs with one even video and a live microphone. Real Chromium then showed eight faults of the
media core that no scenario had. The lab had no screen, no tiles, no bursts, and no figure for a page or for a publisher's resends.

## What Chromium sends

A Go client watched one tab of the SDK on a clean link, and read each packet's own send time. The source was a panning texture with noise.

| | 180p | 360p | 720p | `client: sdk` |
| --- | --- | --- | --- | --- |
| Spread of delta frames | 0.12 | 0.17 | 0.14 | 0.17 |
| Time for a delta frame to leave, median | 0.2 ms | 0.2 ms | 0.2 ms | 0 |
| Deviation of the gaps between frames | 3 to 4 ms | 1.2 to 4.2 ms, and 0.3 ms on an idle machine | | 0.8 ms |
| Keyframe at 1.5 Mbit/s | 7.5 kB | 16 to 19 kB | 60 to 81 kB | 56 kB |
| First keyframe of a connection | 9.5 kB | 10 kB | 24 kB | 21 kB |
| Keyframe on an 800 kbit/s uplink | | 6 to 9 kB | 5 to 15 kB, scaled to 360p | 4.5 mean frames |

The machine could not encode 720p at more than 17 frames a second, so that column's keyframes are too large for 30. Nine mean frames is the
limit that libwebrtc gives libvpx, from memory and not from its source, and it lies just under what was measured. The texture is harder to encode than a face.
The browser test uses 360p for the same reason, and so holds the keyframe only within 2 to 5 times Chromium's.

Muted, Chromium sent no RTP and about one RTCP packet a second. The stand-in had sent four sender reports a second.

**Wrong guesses.**

- The first model paced at 2.5 times the video's rate, with 40 ms of burst. Chromium paces at 2.5 times its *estimate*, which was 4 Mbit/s:
  a 60 kB keyframe left in two bursts, 42 ms apart. The stand-in's estimate stops at twice its rate, so its bursts are 37 kB against 50.
- Bursts alone did not show the muted publisher's fault at 30 frames a second: 11.6% resent, against 18.4% in Chromium. A frame takes 13 ms on the
  uplink, which leaves 20 ms of quiet, and the relay suspects loss after 26. Chromium's uneven frame times cross that line. With them the stand-in gives 13%.
- Keyframes of nine frames were suspected for the small uplink's 53% frozen. Halving them at low rates is what Chromium does, and gave only 51%.

## The faults, in both

| Fault | Figure | Chromium | `sim` |
| --- | --- | --- | --- |
| Cameras off, before its fix | The tutor's kbit/s | 350 | 406, with the fix taken out; 932 with it |
| A still page, a student on 1 Mbit/s | The page; keyframes a minute | never; 40 | never; 32 |
| A still page, a small uplink | The same | never, or a third of its frames; 40 | never; 58 |
| A still canvas, a latecomer | The page | never | never |
| 800 kbit/s up | Frozen; resent | 18%; 49 to 77% | 51%; 40% |
| A class of four on 2.5 Mbit/s | Videos that move | 1 of 3 | 1 of 3 |
| Three small tiles on 1 Mbit/s | The same | none | none |
| An age limit of 1 s | Keyframes a minute, loss on one leg and on both | 16 and 25 | 14 and 28 |
| A muted publisher on `wifi8` | Resent: live, muted, muted at 15 frames a second | 12, 18 and 35% | 11, 13 and 34% |
| Endless keyframe requests | Keyframes a minute | 49 requests | 46.5 |

Two rows are off. The stand-in freezes far more on the small uplink, and the cause was not found. Chromium itself varies there: with a 360p source it made no keyframe in
40 s, and with a 720p one 36 a minute. And the stand-in shows less than half of the muted publisher's excess at 30 frames a second, so that scenario fails by its row for 15.

## Choices

- **A view subscribes to one encoding, in the endpoint.** The client and the simulator share that rule. SRTP goes on following the others, so the relay's
  occasional packet keeps the rollover count and is reported as arrived, but starts no NACK and reaches no callback.
- **A plain client stays plain on the wire.** Emulating one video over `tracks` would have repeated the relay's switch between camera and screen in the client.
- **Test switches are found on the `Network`.** Moving the whole client to an internal package behind aliases would have hidden its documentation. Now only a
  type of this module can implement the interfaces.
- **The new figures are left out of a report whose scenario has none of the new keys,** so that output stays byte for byte what it was while the core is pruned.
- **Four things were added to the planned format.** `screen: canvas`, a person's `start` and `uplink_resent_ratio` were each needed to show a fault.
  `small_video` lets two encodings run end to end before the SDK has them.
- **A screen sends a frame at once on a new connection.** Waiting for its next second would have charged a resume with up to a second that is the stand-in's own.

## What it showed

`sim` and `bench` agree on `real-lessons` with a fifth of its rooms: 7.0 and 7.1% late, and 1,116 kbit/s in both. With a relay killed in that run, one student resumed
after 4.4 s. Their tutor has 800 kbit/s up, where a new connection starts at the full rate and goes through keyframe after keyframe. Real Chromium made some twenty at its join on that link.

## What only `bench` shows

With [the rules for a slow student's first page](slides.md#a-slow-students-first-page) and [audio first](audio-copies.md#audio-goes-first), `real-lessons` passed `sim` on 30 of 32 fresh seeds, and `distance` on all 32.
In `bench`, `distance` passed and `real-lessons` did not. Two things differed.

- `bench`'s stand-in for the SDK had never asked for reports on request. With them, the relay's resends at 15% loss fell from 50 to 39%, where `sim` has 37.
- `sim` has no TCP. At 15% loss each way, over a quarter of handshakes lose a packet and wait a second, and a pair then needs two offers and answers. The slowest of 80 joins took 4.9 to 10.7 s, against a bound of 2.5, in an earlier build too.
  No rule of the media core can reach that. It would need several sockets at once, which was not built. A slow student's first page took 3.6, 3.7, 4.0 and 5.4 s in four runs.
