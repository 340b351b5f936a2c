# Measuring against mediasoup and LiveKit

Our own bench and stand-ins were written beside the relay, so they can share its assumptions. `tools/yardstick`
is a stock pion client that was written for other relays. The current figures are in docs/performance.md.

## Making one connection comparable with two

The peers use one connection to publish and one to subscribe, and the "subscriber's leg" rows spare the first.
Brightrelay has one for both.

| option | why not, or why |
| --- | --- |
| Join twice, once to publish and once to watch | No user does this. It doubles the members, which a room of eight cannot hold, and misstates the cost. |
| Lose nothing upstream | Spares our NACKs and feedback, which the peers lose. |
| Spare only published RTP | Loses our keyframe requests, which the peers keep. |
| Sort each packet by its clear header (kept) | Spares published RTP, sender reports, and the NACKs and PLIs for the publisher. A compound report that serves both halves stays exposed, which is slightly against us. |

The client also had to send abs-send-time in place of transport-wide numbers, as the offer asks. It still
ignores REMB, for every relay.

Before any comparison, both peers were checked against the figures that the design started from, taken on another
machine. They agreed: mediasoup gave 3.4 to 3.6% late frames on `mobile15` (3.2 to 3.6% before), and 332 to 357
streams a core (323 to 345). It was compiled by hand against libsrtp 2.6 and OpenSSL 3.0.8, with two calls
adapted to that libsrtp. Newer mediasoup releases, Galene and Janus were not run.

## What it found

| commit | late %, `wifi8` both | `mobile15` one leg | `mobile15` both | storm peak | storm late % | KiB a stream |
| --- | --- | --- | --- | --- | --- | --- |
| a2ac764 | 0.12 | 2.3 | 10.2 | 1.19 | 11.4 | 177 |
| 015cda8 | 0.12 | 1.8 | 6.9 | 1.32 | 1.2 | 178 |
| ae11504 | 0.04 / 0.03 / 0.07 | 1.4 / 1.5 / 1.8 | 10.8 / 6.1 / 9.2 | 1.28 / 1.00 / 1.41 | 2.5 / 0.1 / 2.7 | 142 |
| 0dc5e5c | not run | not run | not run | 1.16 / 1.14 | 1.2 / 5.5 | 145 |
| aee6a14 | 0.09 / 0.00 / 0.08 | 1.7 / 1.5 / 1.6 | 4.9 / 4.5 / 5.0 | 0.99 / 1.12 / 1.44 | 0.0 / 0.1 / 0.2 | 142 |
| d7f1f19 | 0.00 / 0.02 / 0.05 | 1.3 / 1.9 / 1.9 | 5.1 / 4.9 / 4.9 | 1.11 / 1.13 / 1.15 | 0.0 | 141 |

- **The first version paused video on clean links:** 18 times in 20 s, and it resent 2.7% with nothing lost.
- **Lossy publishers were thrown out.** The 10.8% at ae11504 looked like an unlucky seed. The client's log showed
  three of 80 people told to reconnect. The relay took 100 too-old packets in a row for a restarted numbering, and
  this client's pacer sends its whole backlog of repairs first. Counting only originals ended it (5.7 / 6.9 / 7.3%,
  nobody thrown out). The backlog was of our own making: 1.2 million numbers NACKed for 87,000 repaired. Repeating
  NACKs more slowly for a large gap (b76087f) brought it to 5%.
- **The storm's peak varies from run to run** far more than in the simulator, and has been as high as 1.44, against a target of 1.2.
  In most runs Brightrelay took longer than the peers to be back to normal, because it pauses some streams where they
  overflow the queue.

## Reasons for distrust

- **The machine was shared, and streams a core move with its load.** On three cores, Brightrelay gave 1,033 to 1,161
  at ae11504, and 873 and 971 at 0dc5e5c while the test suite ran on other cores. mediasoup moved less: 355 to 357,
  then 341 to 344.
- **1,208 streams on one core is past the safe limit.** Three runs at ae11504 gave 1,361 to 1,397 streams a core with
  no late frame. Two at 0dc5e5c, beside the test suite, had 20% and 1.9% late, with kernel drops. The docs therefore
  give the 946 streams that the peers carried, and not the better figure.
- The peers' repair and storm rows were measured a day before Brightrelay's last ones.

## This version in the viewer

    node tools/viewer/play.js --video best --seeds 6001 --seconds 30 a b g aslide

Each cell ran once, on four cores of a busy machine, where the viewer asks for eight. The encoders kept their frame rates. The peers were not run again: their figures are means of three to five runs of 50 s, from before version 0.3.

| The student's view | Frozen %; concealed %; dB | Small, % of the time | Picture's delay, ms | mediasoup's | LiveKit's |
| --- | --- | --- | --- | --- | --- |
| `a` | 0.7; 0.1; 39.9 | 5 | 295 | 317 | 296 |
| `b` | 0; 0.8; 39.6 | 5 | 361 | 469 | 277 |
| `g` | 1.3; 0.2; 39.0 | 8 | 397 | 265 | 406 |
| `aslide` | 0; 0.1; 45.0 | | 435 | | 417 |

The tutor's view froze 2.6, 0 and 2.0% in the first three. The camera is 0.6 to 1.5 dB less sharp than in six seeds of version 0.3. [Earlier builds were no sharper](testers-of-overload.md#in-chromium) in such short runs, so that shows no regression, and rules none out.
VP8 had no verdict. Its encoders made 19 to 23 frames a second on those cores, and fewer when the host then took half of their time. The cells `one15`, `oneboth`, `onefar` and `oneslide` need fewer cores.
