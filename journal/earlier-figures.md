# Figures of earlier versions

These runs stood in [Performance](../docs/performance.md) up to version 0.6, as they are written here. It keeps the main result of each that has not been repeated since. [Another entry](figures-by-build.md) names the builds.

## What a student sees

Real Chromium 156 on the SDK, with default settings, measured by [tools/viewer](../tools/viewer/README.md), which defines the cells and the figures. Each row is the mean of seeds 201 to 206,
of 50 s each, and no run is left out. Nothing was tuned on those seeds. Each run had an 8-core AMD EPYC virtual machine to itself. These runs are of version 0.3.

    node tools/viewer/play.js --seeds 201,202,203,204,205,206 a b g h e d c f
    node tools/viewer/play.js --seeds 201,202,203,204,205,206 --label vp8 --vp8 a b g e f

A computer's Chromium sends its camera as AV1. [Any other camera, and one whose viewer lacks AV1](../docs/browser-sdk.md#browsers), has VP8. **About 2 dB of each AV1 figure are the codec's,** as `f` shows, and 6.5 dB in `e`.

Entries are frozen %; concealed audio %; PSNR in dB; large keyframes a minute. A figure is **bold** if it misses its target by more than 0.3, 0.1, 0.2 or 1 of those units. Rows for both legs pool the two directions.

| cell | AV1 | VP8 | target |
| --- | --- | --- | --- |
| `a`: 15% loss on the viewer's leg | 0.3; 0.2; 41.4; **3.2** | 0.4; 0.2; **39.4**; **4.8** | 0.2; 0.3; 40.1; 2 |
| `a`: on the publisher's leg | 0.6; 0.2; 42.3; 0 | 0.4; 0.3; 40.5; 0 | |
| `b`: on both legs | **1.0**; 0.4; 41.1; 3.1 | **0.82**; 0.4; 38.9; 4.5 | 0.5; 0.7; 39.1; 4.5 |
| `g`: 15% at a round trip of 150 ms, on the viewer's leg | 0.5; 0.3; 39.6; **10** | 0.5; 0.3; **37.9**; **12** | 0.3; 0.3; 38.9; 7 |
| `g`: on the publisher's leg | 0.5; 0.2; 42.3; 0 | 0.5; 0.3; 40.2; 0 | 1.8; 0.5; 39.1; 2 |
| `h`: 8% at 120 ms, on both legs | 0; 0.1; 42.4; 0.4 | | 0.1; 0.2; 40.4; 0.6 |
| `e`: an uplink of 800 kbit/s | 0; 0; 40.3; 0 | 0; 0; 33.8; 1.0 | 0; 0; 33.6; 0 |
| `d`: a class of four on 2.5 Mbit/s, the tutor | 0; 0; 42.9; 0 | | Under 0.5% frozen, at 40 dB |
| `d`: the classmates | 0; 0; 37.9; 0 | | Under 0.5% frozen |
| `c`: 8% on both legs | 0; 0.1; 42.6; 0.2 | | No worse |
| `f`: no loss | 0; 0; 42.9; 0 | 0; 0; 41.0; 0 | No worse |

**With AV1 every target of sharpness and audio is met. Keyframes miss theirs in `a` and `g`, and freezes in `b`. With VP8, sharpness also misses in `a` and `g`.**

- A broken chain seldom freezes a camera, but it costs a keyframe and time on the small picture. With AV1 that is 2.7% of the time in `a`, 3.0% in `b` and 7.8% in `g`. With VP8 it is 4.3, 5.7 and 11%.
- What breaks chains is several bursts within the age limit, on a link that is only twice the media, and in `g` also the budget. [The journal](broken-chains.md) counts the causes.
- Most of the frozen time in `b` is seven stalls of 0.4 to 0.8 s, in which neither encoding moved. Single streams range from 0 to 3.2%.
- No picture stepped back in time. Viewers were shown 28 to 30 frames a second, and AV1 stayed at 720 lines in every run.

The viewers' links lost 16.3% in `a` and `g`, where the mean is 15, and 13 to 19% in single runs. A mean of six is good to about 0.4 points frozen, 0.4 dB and 2 keyframes.

In `takeover`, a kill with the tutor on 500 kbit/s up, one run with AV1 was frozen for 2.2% of its 50 s.

### What it costs

From the same runs, in AV1, with VP8 in brackets. Rates are of the tutor's stream, with everything else on those links. CPU is in % of one core. The relay's is that of a whole idle node with one room. The
page's is the student's whole browser, which also sends a camera and judges each frame. The machines' speeds differ by up to a factor of two, but AV1 and VP8 ran on the same ones.

| cell | median delay, ms | down, kbit/s | up, kbit/s | relay's CPU | page's CPU |
| --- | --- | --- | --- | --- | --- |
| `a`, the viewer's leg | 276 (284) | 1,859 (2,498) | 1,271 (1,789) | 18 (16) | 193 (141) |
| `b` | 352 (367) | 1,855 (2,448) | 1,647 (2,279) | 17 (17) | 190 (139) |
| `g`, the viewer's leg | 375 (395) | 2,047 (2,845) | 1,269 (1,796) | 17 (17) | 185 (139) |
| `g`, the publisher's leg (the student's stream) | 362 (370) | 1,193 (1,656) | 1,782 (2,451) | | |
| `h` | 348 | 2,216 | 1,803 | 16 | 176 |
| `e` | 153 (169) | 733 (741) | 740 (748) | 15 (15) | 138 (131) |
| `d` | 155 | 2,109 | 1,698; a classmate 226 | 16 | 118 |
| `c` | 258 | 1,724 | 1,749 | 17 | 173 |
| `f` | 100 (93) | 1,689 (1,694) | 1,695 (1,700) | 16 (15) | 151 (120) |

**AV1 costs the page a quarter more CPU than VP8, and over a third more on a lossy path.** Yet on four busy cores it [kept 29 to 30 frames a second at 720 lines](av1-cameras.md#who-sends-it), where VP8 did not.
On a lossy path Opus runs at a lower rate, to make room for its copies. Concealment counts samples, and nobody has listened to the result.

### Slides

The same harness and machines, with seeds 501 to 506, on version 0.3. Both members play AV1, unless a row says VP8.

    node tools/viewer/play.js --seeds 501,502,503,504,505,506 aslide bslide gslide vslide eslide fslide beside aslidetakeover
    node tools/viewer/play.js --seeds 501,502,503,504,505,506 --vp8 aslide bslide

| cell | result | target | median delay, ms | down; up, kbit/s |
| --- | --- | --- | --- | --- |
| `aslide`: 15% loss on the viewer's leg | 0; 0.2; 45.0; 0 | 1.8; 0.3; 41.2; 1 | 456 | 595; 449 |
| `bslide`: on both legs | 2.0; 0.5; 44.9; 0.8 | 3; 0.7; 40.5; 1.5 | 502 | 649; 561 |
| `gslide`: 15% at a round trip of 150 ms | 0.9; 0.1; 45.0; 0.6 | | 500 | 709; 475 |
| `vslide`: 1 Mbit/s with 2% loss | 2.4; 0.6; 43.7; 0 | | 415 | 352; 386 |
| `eslide`: an uplink of 800 kbit/s | 9.7; 0.3; 41.2; 0 | | 437 | 313; 355 |
| `beside`: with a camera, on 1.5 Mbit/s | 0.9; 0; 45.0; 0 | | 431 | 411; 419 |
| `fslide`: no loss | 0; 0; 45.1; 0 | | 222 | 299; 365 |
| `aslide` in VP8 | **3.4**; 0.2; 41.1; 0.8 | 1.8; 0.3; 41.2; 1 | 474 | 1,103; 730 |
| `bslide` in VP8, five seeds | **9.4**; 0.6; **40.0**; **3.1** | 3; 0.7; 40.5; 1.5 | 496 | 1,248; 1,056 |

- **The targets are met only in AV1.** One member who lacks it, such as one with an earlier SDK, brings VP8's figures to the whole room. Single runs in VP8 range from 0 to 15% frozen. One was left out, because other work shared its machine.
- Slides have no cover, so a broken chain freezes them for about a second. Single runs of `bslide` range from 0 to 4.9%.
- What is left in `vslide` is a stall of about 0.27 s at each page. In `eslide` it is the page's 0.6 s on the uplink, and the frames that the encoder then drops.
- The camera in `beside` froze 0.2%. After the kill in `aslidetakeover`, the longest gap was 0.3 to 1.8 s.
- A joining student's first picture takes 1.6 to 2.7 s, against 1.1 s in VP8. The student's browser, which also sends its camera in AV1, uses 163% of a core in `aslide` against 125%.
  [The journal](av1-screens.md#what-it-costs) has the time to encode slides, scrolling text and a film.

In one run of a class of eight, with the students' microphones off, a student on 1.5 Mbit/s saw all seven others move, each under 0.5% frozen. All were on their small encodings, the tutor too.

## Repair

`brightrelay bench NAME` at the default budget, once each, on AMD EPYC virtual machines: the storms on 32 cores, and the rest on 8. These runs are of version 0.3.
The clients are plain ones, with no cover. Every one of these runs passed. Beside them is
`brightrelay sim lossy --seeds 20` on a recent build, as the median and the worst.

| `lossy` | bound | `bench` | `sim` |
| --- | --- | --- | --- |
| Late frames, `wifi2` on both legs | 0.02% | 0 | 0, 0 |
| `wifi8`, subscriber's leg | 0.05% | 0.011% | 0.019, 0.093% |
| `wifi8`, both | 0.1% | 0.043% | 0.024, 0.089% |
| `mobile15`, subscriber's leg | 2% | 1.66% | 1.56, 1.82% |
| `mobile15`, both | 7% | 4.3% | 4.3, 4.9% |
| Late audio, `mobile15`, subscriber's leg | 4.8% | 2.7% | 2.4, 2.6% |

The margins are thin. One failed repair is 0.02% of a `wifi8` row, and 2 of these 20 simulated seeds miss there. A load
generator that lags adds to every round trip, and 20 ms of that can fail a run.

Repair costs 2% more bytes on `wifi2`, 19% on `wifi8`, and 46 to 52% on `mobile15`. There a publisher also makes about 14 keyframes a
minute, or 23 with loss on both legs.

| scenario | `bench` |
| --- | --- |
| `storm` | Peak load 1.06 of capacity, no queue drops, recovery in 0.93 s, 1.3% of the tutors' frames late |
| `storm-far` | Peak load 1.06, no queue drops, recovery in 1.22 s, 3.3% late |
| `storm-muted` | Peak load 1.08, no queue drops, recovery in 0.86 s, 0.8% late |
| `own-queue` | 1,495 kbit/s, with 0.66% of the pairs' tutors' frames late |
| `thin` | A publisher that adapts loses 1.9% of frames, and a class 0.2% of its tutor's |

The storms need about 16 cores. Eight do not carry the relays and the load generator together.

The estimator, by `brightrelay sim NAME --seeds N`, at the median:

| scenario | result | seeds passed |
| --- | --- | --- |
| `rfc8867-steps` | 787 kbit/s of the 894 that fit, 0.8% late | 10 of 10 |
| `rfc8867-feedback` | 0 to 0.7% of the tutor's frames late | 10 of 10 |
| `rfc8867-rtt` | 598 kbit/s of the 650 that fit, Jain's index 1.00 | 10 of 10 |
| `rfc8867-latecomer` | 806 kbit/s, 1.4% late | 10 of 10 |
| `rfc8867-download` | 588 kbit/s beside the download's 1,267, and 8.6% late | 24 of 24 |
| `crowd` | 619 kbit/s of the 690 that fit, Jain's index 1.00 | 3 of 3 |

Refusing a late NACK takes 4 to 6 ns a number (`go test ./internal/media -run '^$' -bench LateNACK`).

## Beside mediasoup and LiveKit

One stock pion client, [tools/yardstick](../tools/yardstick), against one Brightrelay node, mediasoup 3.14.16 and
LiveKit 1.13.5, each with its default settings, on loopback and in turn. `a / b / c` are runs with seeds from 1 up, and ranges span them. mediasoup was built without
io_uring, and is from October 2024.

`yardstick -mix 2:1 -profile LINK -every-leg`: 40 pairs for 30 s, with loss on both legs, on an 8-core AMD EPYC virtual machine. Brightrelay is an earlier build.

| link | relay | late frames, % | late audio, % | resent, % of media | keyframes |
| --- | --- | --- | --- | --- | --- |
| `wifi8` | **Brightrelay** | 0.02 / 0.04 / 0.03 | 0.7 | 18 | 21 to 29 |
| | mediasoup | 0.30 / 0.22 / 0.37 | 8.9 to 9.3 | 14 to 15 | 0 |
| | LiveKit | 1.30 / 1.05 / 1.04 | 2.9 to 3.0 | 9 | 7 to 13 |
| `mobile15` | **Brightrelay** | 5.3 / 4.9 / 5.3 | 11.1 to 11.5 | 49 to 51 | 1,287 to 1,387 |
| | mediasoup | 15.9 / 14.4 / 14.4 | 24.0 to 24.8 | 29 to 30 | 8 to 13 |
| | LiveKit | 28.2 / 26.3 / 25.6 | 20.5 to 21.4 | 20 to 21 | 189 to 210 |

Brightrelay pays for fewer late frames with more resent bytes and, on `mobile15`, with a keyframe every two or three
seconds. This client does not judge picture quality, which so many keyframes lower.

`yardstick -mix 2:1 -rooms 300 -shared 1.25 -seconds 20`: a 300 ms outage of 600 subscribers, with the relay on 7 cores of a Xeon. This table is of an earlier build.

| relay | peak load over capacity | queue drops | late frames in 5.3 s, % | back to normal after, s |
| --- | --- | --- | --- | --- |
| **Brightrelay** | 1.11 / 1.13 / 1.15 | 0 | 0.01 / 0.01 / 0.04 | 0.0 |
| mediasoup | 3.74 / 3.69 / 3.21 | 131,337 to 196,042 | 20.1 / 22.4 / 15.1 | 1.1 to 1.6 |
| LiveKit | 3.42 / 2.88 / 3.04 | 68,441 to 125,717 | 25.2 / 23.7 / 25.8 | 1.6 to 1.8 |

`yardstick -rooms 150 -seconds 15`: 946 streams in rooms of two to eight, on clean links, on the 32-core machine of the next section. Brightrelay is an earlier build, made to admit everyone.

| relay | cores given | cores used | streams a core | KiB a stream | late frames, % | median delay of a frame |
| --- | --- | --- | --- | --- | --- | --- |
| **Brightrelay** | 3 | 1.4 | 672 / 685 / 670 | 196 to 201 | 0.00 | 43 ms |
| mediasoup | 5 | 4.5 to 4.9 | 201 / 193 / 210 | 612 to 614 | 0.00 | 36 to 39 ms |
| LiveKit | 5 | 4.9 | 193 / 192 / 194 | 1,742 to 1,815 | 0.00 | 43 to 48 ms |

A relay costs less for each stream the nearer it is to saturation. On four cores LiveKit made 238 to 242, with up to 5% of frames late. On three, mediasoup was overloaded.
Of three other runs of Brightrelay, on a build 15 minutes older, one had 10% of its frames late and made 1,189 keyframes. Its cause was not found.

### Classes with small tiles

`share-of-peak` has lessons of two to eight people in equal numbers, on the SDK, with the tutor large and everyone else small. The same lessons with plain clients do not fit one machine with their load generator.
So both ran at a quarter of the size, with 27 lessons of each size and 4,536 streams: across veth, in turn, on an earlier build.

| clients | cores given | cores used | Mbit/s out; in | packets a stream each second | memory, MB | late frames, % |
| --- | --- | --- | --- | --- | --- | --- |
| Plain | 8 | 6.86 / 6.46 / 6.67 | 8,080; 1,630 | 239 | 256 to 272 | 0.01 |
| SDK, with small tiles | 5 | 3.72 / 3.99 / 3.98 | 2,320; 550 | 110 | 228 to 249 | 0.00 |

Small tiles take **0.29 of the bandwidth, and 0.60 of the cores,** where the targets were a third and a half. A relay pays mostly for each message, and a small tile still has 50 packets of audio and 30 of picture a second.

The whole scenario, of 750 lessons and 18,006 streams, **has not passed:** it and its load generator need more than this machine. On 18 cores an earlier build carried 16,704 of the streams in 934 MB.

### Three relays, a death and a cut

`taskset -c 16-31 brightrelay bench capacity-faults --relay-cores 0-15 --relay-arg=--shards=10`: 8,064 full-rate streams in rooms of two to eight, on an earlier build.
Each run checked 99 million packets and 5 million resends, and none found a violation. **Only one of three was conclusive,** since a run with over 50 ms of lag is not.

| result | the load generator's lag, p99 | cores used by the relays | resume: median, worst | late frames, % |
| --- | --- | --- | --- | --- |
| Inconclusive | 99 ms | 12.6 | 0.75, 1.62 s | 1.6 |
| Passed | 37 ms | 11.4 | 0.55, 1.47 s | 0.8 |
| Inconclusive | 71 ms | 11.9 | 0.72, 1.47 s | 1.3 |

### An hour's soak

`bench soak --cluster …` against three nodes of an earlier build that each embed the store, all on one AMD EPYC virtual machine of six cores, with `--shards 2`. That is 12,240 people in 4,930 lessons, 290 streams at a time.
The store also held 24,000 other rooms, through which `-bench Joins` took 15 people a second. The run passed: no join failed and no promise was broken. Ten rooms moved, all to even the load.

Each figure is the mean of ten minutes on the node that used the most. Memory leaves out mapped files.

| minutes | 0 to 10 | 10 to 20 | 20 to 30 | 30 to 40 | 40 to 50 | 50 to 60 |
| --- | --- | --- | --- | --- | --- | --- |
| The relay's memory, MB | 101 | 107 | 108 | 108 | 107 | 108 |
| The store's member's, MB | 185 | 296 | 372 | 381 | 383 | 385 |
| Its database in use, MB | 58 | 62 | 60 | 61 | 63 | 61 |
| Its disk, MB | 230 | 257 | 258 | 258 | 258 | 258 |

Goroutines, threads and descriptors have no trend. **A member is level only after about 40,000 writes,** which it keeps in memory for another member that has been away. Here that took 25 minutes, and a quieter cluster takes longer.
In the last half hour the three members grew by 2 to 4 MB, or 1%.

## Simulator

`time brightrelay sim NAME`, on 10 cores of an Intel Xeon. Virtual time includes joins and the warm-up.

| scenario | video streams | virtual time | wall time | CPU time |
| --- | --- | --- | --- | --- |
| `first-call` | 134 | 27 s | 0.4 s | 1.5 s |
| `lossy` | 472 | 38 s | 1.3 s | 8 s |
| `storm` | 1,300 | 24 s | 5.7 s | 41 s |
| `capacity` | 4,500 | 41 s | 6.3 s | 60 s |

`brightrelay dev` prints its link 0.6 to 1.0 s after it starts, on the same machine.

### Ten times the load

**400 relays with 300,000 rooms take 1,500 joins a second, and not 2,000. A change then takes 260 ms at p99, where the target is 100.**

The runs are of version 0.3, on AMD EPYC virtual machines of 8 cores: 20 with 20 relays each, and three for the store. Their network runs through tunnels that use those cores.
`-bench Fill` made the rooms. Four more machines then each ran `-bench Joins -urls … -keys …` with a quarter of the rate and their own `-first-room`, and the worst of the four is given.
A join here is a token, signalling over TLS and the sessions on both standbys, without media. Its member leaves after a second, and every tenth changes the running room. Each row is one run.

| joins a second | for | joins that failed | rooms taken over | join: median, p99 | change: median, p99 |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 40 s | 0 | 0 | 102, 479 ms | 50, 302 ms |
| 1,500 | 40 s | 0 | 0 | 132, 386 ms | 56, 261 ms |
| 2,000 | 60 s | **26%** | **About 8,600** | 3.2, 5.8 s | 0.96, 3.0 s |

The last row was run first, so the other two also released its rooms. That build had no way to refuse the excess, as [an embedded store now does](../docs/store.md#full-and-slow-disks). The present build has not been run at this size.

**The limit is the one thread on which etcd applies writes.** It was 80% busy at 2,000 joins a second, and waits for the disk besides. A lesson takes four or five writes of five keys each, and a write costs that thread
about 200 µs on these machines. A quarter of its time was the kernel's first touch of new memory, which is slow in a nested virtual machine. More cores do not help, and faster ones do.

At 1,500 joins a second, a member used 2.3 to 2.7 cores and 2 to 3 GB of memory, and its database grew by 10 MB a second. A relay used 0.2 cores. These runs ended before the first compaction.
[The journal](store-load.md) has earlier builds' figures for compaction, and for making, listing and backing up 300,000 rooms.

## Failover

`brightrelay bench NAME` on AMD EPYC cores: `failover` on version 0.3 with 32 of them, and the others on version 0.4 with 16. Times run from a fault until a person has audio and picture again. Each scenario has its own seed, and every run passed but [that of `cut-out`](bugs/late-after-an-outward-cut.md).

| scenario | runs | resumes a run | median | worst |
| --- | --- | --- | --- | --- |
| `failover` | 5 | about 4,900 | 0.49 to 0.53 s | 1.2 to 2.0 s |
| `cut-out` | 1 | 8,344 | not kept | 3.01 s |
| `join-then-fault` | 1 | 7,130 | 0.65 s | 2.3 s |
| `takeover-then-kill` | 1 | 7,260 | 0.65 s | 2.5 s |

`in-turn` passed once on eight cores, on version 0.3, with a worst resume of 1.2 s.

The rest were measured on version 0.1, whose clients had one standby, unless they only count moves.

| scenario | result |
| --- | --- |
| `odd-faults` | Passed 19 of 20 runs on 4 cores. The other was inconclusive, with the bench 56 ms behind. The median resume was 0.64 to 0.85 s, and the worst 2.4 s. |
| `small-budget` | Passed 12 of 12 runs on 8 cores. The median resume was 0.66 to 0.73 s, and the worst 2.2 s. |
| `access-outages`, `address-changes`, `stalled-standby` | Passed. No room moved. |
| `lying-client` | Passed. Each room moved once. |
| `no-quorum` | Passed. No room moved, and the changes were acknowledged once the store was back. |

`resume`, with and without `--cold`. Both people in a room have the named link.

| link | standby session: median, worst | cold reconnect: median, worst |
| --- | --- | --- |
| `clean` | 0.55 s, 0.70 s | 0.97 s, 1.23 s |
| `wifi8` | 0.61 s, 1.12 s | 1.37 s, 4.50 s |
| `mobile15` | 0.73 s, 2.16 s | 2.00 s, 7.44 s |

## Overload

These ran on shared AMD EPYC virtual machines, whose cores change speed by up to two times within seconds. The clients had five or six cores of the same machine, but in the last row.
The builds were version 0.3 or earlier. A cluster now [admits 27 to 30% less](../docs/capacity.md#what-a-relay-can-carry), and a lone relay as much as then.

- **`brightrelay bench overload --relay-cores 0`** (3 runs).
  The core admitted 368 to 403 streams, and the running pairs had under 0.05% late frames. Two runs passed. In the third, 1.6% of all frames were late, against a bound of 1%, mostly those of lessons that got in during the rush.
- **Three one-core relays are offered 36 classes of eight** (2 runs).
  They admitted 31 and 32, and were then about half busy. The rest is the slack for a death.
- **Three one-core relays take what they admit of 300 pairs, a third of them at 15% loss, and are killed in turn** (5 runs).
  They admitted 261 to 300. No audio stopped for 3 s, and each lesson moved about twice. A picture stopped for over 3 s in 0, 0, 6, 90 and 137 lessons. In the last two runs a survivor's core slowed down, and it paused videos for up to 9 s.
- **Five relays on five machines, each with one shard and `--capacity 140`, carry 504 streams. One is killed, and is back after 15 s** (2 runs).
  Its lessons resumed within 1.2 s, and no picture stopped for 3 s. The others' late frames rose from 0.7 and 0.9% to 0.8 and 1.5% for 5 s. The shards were 30 to 55% busy before the death.

### Where the time goes

These are microseconds for one second of one stream: a fourth round of [those runs](../docs/performance.md#streams-a-core), split by `perf`.

| stage | the last release | sockets | fast path |
| --- | --- | --- | --- |
| Receiving and sending | 1,194 | 1,013 | 554 |
| SRTP | 231 | 215 | 213 |
| The media core and the shard | 572 | 462 | 476 |
| Signalling, the runtime and waking | 258 | 265 | 210 |
| **All** | **2,255** | **1,956** | **1,452** |

Even a media core and shard that cost nothing would give only 1.5 times on sockets, and 2.3 on the fast path. [The journal](dense-core.md#what-limits-each-target) says what limits them.

A shard's ticks do not always start within 10 ms of their time. On a crowded virtual machine, 0.1 to 2.8% were later in a rush of joins, and 0.3 to 0.4% in a storm or after a neighbour's death.

## Resumes in browsers

| | Resumes | Median | 90th percentile | Worst |
| --- | --- | --- | --- | --- |
| Drain | 33 | 594 | 822 | 979 |
| Kill | 33 | 673 | 1,029 | 1,341 |
| Pause | 33 | 693 | 938 | 1,540 |
| Cut from the cluster | 33 | 720 | 924 | 984 |
| Cut from clients, inwards | 33 | 1,082 | 1,348 | 1,631 |
| Cut from clients, both ways | 33 | 1,137 | 1,472 | 1,676 |
| Cut from clients, outwards | 33 | 1,264 | 1,502 | 1,563 |
| Chromium | 84 | 928 | 1,341 | 1,676 |
| Chromium, hidden | 63 | 905 | 1,391 | 1,563 |
| Firefox | 42 | 874 | 1,336 | 1,631 |
| Firefox, hidden | 42 | 887 | 1,264 | 1,554 |
| **All** | 231 | 901 | 1,341 | 1,676 |

## A rush on a slow store, beside version 0.6

| The store has | Joins a second | Mean wait | Dials | Tickets | Refusals |
| --- | --- | --- | --- | --- | --- |
| 60% of what the rush needs | 29.5 to 29.8 | 0.5 s | 2.1 | 0.01 | 0 |
| The same, on version 0.6 | 11 to 13 | over 8 s | 16 to 17 | 19 to 21 | 13 to 14 |
| 60%, with clients of 0.6 | 30 | 0.4 to 0.6 s | 2.4 to 2.8 | 0.4 to 1.1 | 0 |
| 60%, and roommates come one by one | 26 to 28 | 2.1 to 2.6 s | 2.2 to 2.3 | 0 | 0 |
| 30% | 12 to 21 | 4.5 to over 9 s | 2.1 to 9 | 0 to 4.3 | 0 to 2.4 |
| Enough, and one stall of 2 s | 30 to 31 | 0.4 s | 2.1 to 2.2 | 0.05 at most | 0.02 at most |
| The same, on version 0.6 | 25 | 2.8 to 3 s | 8 | 8 | 5 |

## Streams a core, beside earlier releases

| relay | streams a core | over the last release | memory, MB | late frames, % | median delay, ms |
| --- | --- | --- | --- | --- | --- |
| The first working version, on sockets | 400 / 431 / 416 | 0.93 | 191 | 0.08 / 0.07 / 0.06 | 56 |
| The last release, on sockets | 431 / 483 / 447 | 1 | 172 | 0.03 / 0.05 / 0.04 | 58 |
| **This one, on sockets** | 486 / 514 / 522 | 1.15 | 205 | 0.05 / 0.05 / 0.04 | 59 |
| **This one, on [the fast path](../docs/deploying.md#the-fast-path)** | 711 / 689 / 662 | 1.54 | 231 | 0.03 / 0.03 / 0.04 | 59 |

One more round ran the last three at the same time, and gave 1.12 and 1.51.
**Our targets of 1.4 and 2.1 times are not met.** Other mixes ran on one Zen 3 core, two or three times side by side:

| streams a core | the last release | sockets | fast path |
| --- | --- | --- | --- |
| Pairs on the SDK | 328 | 351 | 468 |
| Classes on the SDK, with small tiles | 1,256 | 1,244 | 1,600 |
| Pairs with 15% loss on both links | 217 | 227 | 315 |

### Other relays, in the same browser

These are from an earlier form of the harness, which had the same links and clips and could also drive each product's own SDK. They are means of three to five other seeds, on another machine.
mediasoup 3.19.3 had one encoding and was steered by REMB, which suits it far better than its default. LiveKit 1.13.5 had its defaults.
Brightrelay is version 0.3, on six seeds. Entries are frozen %; concealed audio %; PSNR in dB; large keyframes a minute.

| cell | mediasoup | LiveKit | Brightrelay, AV1 | Brightrelay, VP8 |
| --- | --- | --- | --- | --- |
| `a`, the viewer's leg | 9.7; 6.5; 40.9; 0 | 20; 10; 39.8; 3 | 0.3; 0.2; 41.4; 3.2 | 0.4; 0.2; 39.4; 4.8 |
| `b` | 12.5; 5.0; 40.6; 0 | 49; 12; 29.3; 17 | 1.0; 0.4; 41.1; 3.1 | 0.8; 0.4; 38.9; 4.5 |
| `g`, the viewer's leg | 28; 14; 40.9; 0 | 20; 9.9; 38.9; 5 | 0.5; 0.3; 39.6; 10 | 0.5; 0.3; 37.9; 12 |
| `g`, the publisher's leg | 37; 11; 40.5; 0.4 | 53; 6.1; 29.3; 15 | 0.5; 0.2; 42.3; 0 | 0.5; 0.3; 40.2; 0 |
| `h` | 14.5; 5.4; 40.8; 0 | 33; 4.1; 33.4; 12 | 0; 0.1; 42.4; 0.4 | |
| `e` | | 0; 0; 32.1; 0 | 0; 0; 40.3; 0 | 0; 0; 33.8; 1.0 |
| `aslide` | | 42; 10; 33.7; 4 | 0; 0.2; 45.0; 0 | 3.4; 0.2; 41.1; 0.8 |

Both were measured in VP8, so the last column is the like comparison. There Brightrelay freezes far less, and its picture is 0.3 to 3.0 dB less sharp than mediasoup's, which waits for every packet and stands still meanwhile.
With AV1 it is sharper than that mediasoup in every cell but the viewer's leg of `g`, where it is 1.3 dB behind. Another relay that forwarded AV1 would gain from it too.
