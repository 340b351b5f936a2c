# Programs in a lesson: a role, and a gateway

A company's assistant had to be written in Go, bring its own codec, and take a student's seat. It was billed as a student, and kept the lesson open.
A model's prototype of a bridge carried 12 programs on a core, and its echo took 592 and 831 ms at 15% loss. The goals were 30 programs, and an echo under 150 ms on a clean link and 450 at that loss.

All figures here are from four shared cores of a virtual Xeon, whose host was busy.

## The role

An assistant is outside the class, like an observer: `Role.Watches` is true of both, and every rule of attendance follows from that. `Role.Sources` says what each may publish.

| Question | Choice | Why not the other |
| --- | --- | --- |
| Visits | Listed with their role, and add no `seconds` | With none, nobody could tell afterwards that a program had heard a child. Messages also wait through a failover only for members with a visit. |
| How many | Two, beside four observers | Sharing the observers' places would have kept every limit at 12, but a watched class could then have had none. |
| Its link | Publishers are told of its uplink, and not of its downlink | See the first wrong guess below. |
| After a mute | It may speak again at once | A person's microphone stays off, since it would overhear a room. A program's queue is dropped instead. |

## The codec

The release has no cgo, so libopus is out. `pion/opus` is kept by the makers of our other WebRTC libraries, and tests its decoder against the reference's.
libopus as WebAssembly was not tried: it needs a runtime, and a binary that we would have to build and vouch for. Nor was a second port to Go, which has one author.

The library has two encoders. Each row is 8.6 s of synthetic speech. The ratio is of signal to error at 16 kHz, which is crude, but the order was plain.

| Encoder | 16 kbit/s | 24 | 32 | Time for 20 ms |
| --- | --- | --- | --- | --- |
| CELT, wideband | 10.0 dB | 12.2 | 14.7 | 130 to 190 µs |
| SILK, complexity 5 | 11.7 | 15.9 | 18.8 | 260 to 305 µs |
| SILK, complexity 3 (chosen) | 11.7 | | 18.8 | 245 to 255 µs |

Heavy loss asks for 16 kbit/s, so SILK was chosen, and CELT at 48 kbit/s for clean paths cost as much as SILK does. The price is that a program's voice ends at 8 kHz.
Chromium and Firefox play it. Decoding a browser's packets takes 70 to 110 µs. A panic in the decoder costs one frame, since any member chooses its input.

## The echo

`web/test/echo.bench.js`, on `mobile15`, with beeps over a hum. Each cell has one or two runs of 25 to 45 s.

| Step | Median, ms | 95th percentile | Concealed, % |
| --- | --- | --- | --- |
| The prototype | 592, 831 | | |
| Copies from the Go client. A slot waits 260 ms for a live frame, and quiet frames win a queue back. | 579 | 899 | 1.2 |
| A stall's delay is owed, and won back in loud frames too | 443, 482 | 483, 583 | 1.9, 3.0 |
| The same, with frames up to 140 ms late | 378, 373 | 457, 513 | 6.1, 8.8 |
| The same, up to 80 ms | 340, 361 | 451, 530 | 15, 18 |
| Publishers are told of the assistant. Frames up to 240 ms late. | 373, 411 | 403, 441 | 1.3, 2.1 |
| **The same, up to 160 ms** | 360, 354 | 390, 403 | 1.5, 2.5 |

With silence between the beeps, the last row gave 378 and 384. On a clean link it is 86 ms with the hum, and 108 without.

- **Wrong guess: that only our own copies were missing.** A relay tells publishers nothing of watchers. So a student alone with an assistant had no listener, sent no copies, and kept no buffer for its voice.
  That cost 70 ms, and the two rows that traded concealment for delay were treating its symptom.
- **The prototype's delay was a queue that never drained.** A late frame's slot was filled with silence, and all later sound stood behind it.
  But speech that is given ahead must play whole, with its pauses. So `voice` tells a live stream by its pieces and its lead, and shortens only that.
- **Made-up silence once ran ahead.** A pause is filled as time passes, and a repaired word may then overlap the filling. Each overlap added sound, until the echo looked like speech given ahead and stayed at 1,420 ms. The ear now owes the surplus.
- **Not built: concealing in real time at the gateway.** It would bound every stall, but a recognizer would lose the words that a repair brings late.

With the loss on the gateway's own link, one run gave 399 ms and 6% concealed. Nobody sends copies for its sake, so it belongs near the relays.

## The cost

`BenchmarkProgramsACore` gives one core 30 programs, each with a pair.

| | Programs a core | Lag of the sound, p99 |
| --- | --- | --- |
| All three talk at once, first version | 30.6, and out of CPU | 791 ms |
| Complexity 3, and a shorter filter with its taps in order | 31.9, 32.0 | 87, 103 ms |
| They take turns, first version | 54, 56 | |

The benchmark first divided 30 by the share of a core, and so a gateway that had fallen behind showed its target exactly. It now counts frames and reports their lag.
The codec takes three quarters of the time: about 250 µs to encode and 2 × 90 to decode allow 46 programs at most. A pause costs no encoding. The default limit is 25.

## The socket

- A binary frame begins with a line of JSON. One `partition` reads it in any language, and it can gain fields.
- A refusal comes after the handshake, as an event and again in the close. Python's library hides the body of a failed handshake.
- A ping waits behind all that a program has not read, so its delay is the one rule for a slow reader.
- A WAV header is refused by name. It would otherwise play as a click, and a compressed file as loud noise.
- `--plain-http` and `--metrics-listen` are off for the reasons that [a node's are](switches.md).
- The example's recognizer misheard "seven times six" even with no codec between, so its test asks for nine times five, which it heard at five offsets of five.

[WHIP](whip.md) is a second route of `Gateway.Handler`. `join` gives it the token, the limit, the trust and the shutdown.

## Copies from the Go client

The SDK's choice of copies was already in Go, for the stand-ins. It moved to `internal/client/paths`, and both use it.
The client has no encoder, so it asks for a lower rate by `OnAudioBitrate`. Six copies at an unchanged 64 kbit/s would be 450 kbit/s, so copies are dropped from both ends until they fit half as many bytes again as the SDK's.
It sends RED whenever the offer asks, also with no copies, because Firefox is offered only one payload type.
