# How closely the stand-ins follow Chromium

## The problem

The relay is tuned against stand-ins, so whatever they do better than a browser is a gain that no student
gets. The first version followed the scenario format's short description and what was known of libwebrtc's
source. Three points were guesses, so they were measured.

The measurement: Chromium 156, headless, publishing a 720p canvas (capped at 1,500 kbit/s) and fake audio to
a pion peer on loopback, which echoed both back. The SDP had abs-send-time, NACK, PLI, REMB and
`rtx-time=400`, and no transport-wide feedback. One run had no added delay; one had a 100 ms round trip.

## What was measured

| | first version | Chromium | now |
| --- | --- | --- | --- |
| Repeats of an audio NACK, 100 ms round trip | every 100 to 120 ms | every 160 ms, six times | as Chromium (4a2cd22) |
| Repeats of a video NACK | every 100 to 120 ms | every 110 to 125 ms | unchanged |
| Keyframe request after a stall | 1.2 s | 1.18 s, then every 1.2 s | unchanged |
| Encoder target under a REMB of 600 and 1,000 kbit/s | 600, 1,000 | 529, 894 at first; down to 422 and 804 while it corrects an overshoot | 89% (4a2cd22) |
| The same with a fifth of the packets resent | a sixth lower | unchanged | unchanged (4a2cd22) |
| REMB raised from 600 to 4,000 | full rate at once | target at once; bytes within 1.5 s | target and bytes at once |
| A frame's packets | evenly, at 2.5 times the rate | all within 1 ms, a keyframe of 15 too | evenly |

Two guesses were wrong. Chromium does not take resends out of the encoder's rate here. And it has no timer
for audio: on an arrival it sends its whole list if one and a half round trips and 5 ms have passed. The
expectation that a publisher climbs by 8% a second after a REMB was wrong as well. REMB only caps an estimate
that stays high, and the slow climb follows reported loss alone.

The slower audio NACKs cost little, because the relay mostly resends from feedback. `sim lossy --seeds 4` at
a6a4563, with and without the change, gave late audio of 3.54% and 3.58% on `mobile15_down`, and 0.23% and
0.27% on `wifi8_down` (without it first).

Pacing stays even because the scenario format defines it so, and the figures of other relays were taken that
way. It is the largest difference that remains, and it flatters the relay: with Chromium's 40 ms burst allowance,
`sim lossy --seeds 6` went from 4.99% to 6.72% late frames on `mobile15_both`, and from 0.029% to 0.073% on
`wifi8_both`.

Chromium stamps an audio resend with a new send time, under the same SRTP index. With GCM that leaks the
authentication key, and this stack is also the public Go client's. So it repeats the first bytes exactly.

## Whole calls against Chromium

The first comparison through the same links agreed on undecoded frames, but the stand-ins froze three to
twelve times as much, and showed two to three times the keyframes. Even pacing was suspected for the keyframes.
It was not the cause: bursts raised the count. The causes were these (fixed in b1cd39f):

- `keyframes_per_min` counts requests, and the relay repeats each one on a lossy link. The browser counts keyframes.
- The stand-in put a request off for 300 ms where Chromium ignores it, so a repeat could make a second keyframe.
- `frozen` is taken where frames become decodable. A browser takes it behind a jitter buffer.

Both fields keep their defined meanings. `keyframes_made_per_min` and `frozen_on_screen` were added beside them.
The jitter buffer follows the outline of libwebrtc's, with no constant fitted to these figures.

`npm run measure -- links --runs 2 --seed 2` at b1cd39f, reading the two new fields: two Chromium pairs a row for
60 s, with the stand-ins of `sim lossy` in brackets. The tool warned that a tab reconnected during the run.

| | undecoded (late) frames, % | frozen, % | keyframes a minute |
| --- | --- | --- | --- |
| `wifi2_both` | 0.08 (0) | 0 (0) | 0 (0) |
| `wifi8_down` | 0.19 (0) | 0.53 (0.37) | 0.3 (0.2) |
| `wifi8_both` | 0.22 (0.06) | 0.42 (0.79) | 0.3 (0.6) |
| `mobile15_down` | 1.79 (2.14) | 3.48 (2.72) | 21 (19.2) |
| `mobile15_both` | 5.58 (4.9) | 6.81 (5.26) | 31 (28.3) |

## Scoring

- **Frames are scored 8 s after they were sent,** from a small ring. Keeping every frame to the end is
  simpler, but at 80 records a second for each of 4,500 streams, an hour's soak would hold over 10 GB. The wait
  was 4 s at first. A slow keyframe of a still screen took longer, and a stream that played scored as 100% late.
- **A stream's first second is free, until its first picture.** Counting from the join makes every joiner's
  handshake late frames: 300 ms is 1.5% of a 20 s stay, which would bury bounds of 0.05%. Counting only from
  the first picture would forgive a stream that never starts. The wait shows in `join_p99_ms`.
- **A decoder does not survive a change of connection.** Otherwise a failover that resumed in mid-chain would
  score as perfect, though a browser would show nothing.
- **A stall belongs to one fault.** A stall starts at the last frame played, which can be just before the fault.
  The first rule charged it to the previous fault as well, and reported resumes of 10.6 s that had not happened.

## Following the SDK's cover

Once the SDK had two encodings, a cover and copies of audio, `client: sdk` no longer stood for it. The stand-in now has the same rules: it sends what the relay
says is needed, asks for a cover on a lossy path, and adds copies. The rules exist twice, in JavaScript and in Go. Running the SDK's own file in a
JavaScript engine inside `sim` would have avoided that, at the price of a large dependency for about a hundred lines. So one list of reports, and one of needs, with the answers to each, is played to both.

With no fitting, it came out near Chromium on the same links. The stand-in's figures are of 24 streams for 60 s, and Chromium's are means of four runs of 50 s, both before the relay asked for reports.

| Link | Frozen on screen, %: stand-in, Chromium | Large keyframes a minute |
| --- | --- | --- |
| 15% on the viewer's leg | 0.33, 0 | 2.0, 4.5 |
| On both legs | 1.4, 1.0 | 6.5, 6.1 |
| 15% at 150 ms, the viewer's leg | 1.2, 0.8 | 7.4, 10 |
| The publisher's leg | 6.7, 4.7 | 1.5, 3.3 |
| 8% at 120 ms, both legs | 0.33, 0.2 | 1.2, 0 |

It freezes about half as much again as Chromium, and mostly makes fewer keyframes. Neither gap has been traced.

Its first runs found three things that the browser's cells had not. Seven silent students on 1.2 Mbit/s sat on the small encoding 78% of the time, because cameras that were off were given room on the ladder.
A camera that overflowed a thin uplink as it started kept its copies and its cover for half a minute. And 2% of loss at 150 ms never switched the copies on, though no resend of audio can be in time there.

## Against Chromium again

After the later changes to repair, on the viewer's own links. The stand-in's figures are of 48 to 96 streams of 50 s in `sim`, and Chromium's are means of six runs in VP8, which is what the stand-in models.

| Cell | Frozen on screen, %: stand-in, Chromium | Large keyframes a minute |
| --- | --- | --- |
| `a`, the viewer's leg | 0.3, 0.4 | **1.6, 4.8** |
| `a`, the publisher's leg | 0.8, 0.4 | 0, 0 |
| `b` | 0.7, 0.8 | 3.9, 4.5 |
| `e` | 0, 0 | 0, 1.0 |
| `g`, the viewer's leg | 0.4, 0.5 | **6.0, 12** |
| `g`, the publisher's leg | 1.1, 0.5 | 0.2, 0 |

Freezes agree to 0.6 points. With loss on the viewer's leg alone, the stand-in breaks a third to half as many chains as Chromium, and that is still untraced. It has no model of AV1, and its slides keep the sizes of VP8 at 1080p.
