# Real Chromium against the stand-ins

**Problem.** Every tuning figure comes from stand-ins. The REMB-only uplink in particular rests on what
Chromium does, which no stand-in can show.

**Getting a browser behind the emulator.** Proxies in front of each node's advertised addresses cannot tell
people apart, and a hook in the page would not test the page that ships. `internal/lab/gate` instead
proxies one person's WebSocket, and rewrites the routes and candidates in it. It serves `dev --link` too.
Chromium's test pattern is too still to need 1.5 Mbit/s, so the source is a generated noisy texture.

**The uplink held at the first try.** On `mobile15` the publisher kept 1,466 kbit/s, where the research had
50 to 500 with transport-wide feedback. On an uplink cut to 800 kbit/s it fell to 385–530 (170–480 with
15% loss), and was back at 1,500 in 8 s (16 s). Firefox, measured once with a canvas source, kept 1,320 to
1,620 on `mobile15`.

**The first comparison disagreed widely** (one pair a row, 60 s, stand-ins in brackets):

| | Undecoded (late) | Frozen | Keyframes a minute |
| --- | --- | --- | --- |
| wifi8, both legs | 0.17% (0.04%) | 0.55% (6.5%) | 1.5 (2.6) |
| mobile15, down | 3.2% (2.5%) | 5.8% (20%) | 11.5 (33) |
| mobile15, both | 5.1% (4.9%) | 6.6% (32%) | 24 (58) |

- Freezes: the stand-in counted gaps at decode time, and Chromium counts them behind a jitter buffer of 100
  to 220 ms. The report gained `frozen_on_screen`.
- Keyframes: the guess was that Chromium's one-burst frames dodge more loss bursts. That was wrong: in the
  simulator, bursts made things worse. The stand-in counted requests rather than keyframes, and also
  deferred a repeated request that Chromium ignores. Both were fixed.

**On `mobile15` with both legs lossy, runs differ more than the two kinds of client do.** Chromium left 5.1, 5.9
and 6.0% of frames undecoded at earlier commits, against 4.9, 4.4 and 4.3% late in the simulator. That looked like
the price of its bursty frames, which had raised the simulator's figure from 5.0% to 6.7%. Then the last run
(f4e394f) gave 3.7% against 4.6%. The core changed in between, and four streams for a minute are too few to tell
which it was. Audio does differ: Chromium conceals 4% where 11% is late, since it lets its buffer grow to 250 ms.

Undecoded and late frames are not the same thing. Undecoded frames include a few still in the buffer
when the count ends (about 0.1%), and leave out frames that were decoded late.

Chromium sent no PLI in any run, since the relay asks first. So these runs say nothing about `rtx-time=400`;
stand-ins.md has that measurement (1.2 s in place of 3 s).
