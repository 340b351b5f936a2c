# TCP as a way for media

**Problem.** Behind a firewall that blocks UDP, at 8% loss, the student's picture was frozen 74% of the time and their voice was 2.2 s late (the viewer's `school8`).

## Method

Browser runs take eight cores each, so most options were first tried with Go clients through the viewer's link emulator, on the kernel's own TCP: five or six pairs for 50 s, at 1.5 Mbit/s each way, with CUBIC at the student.
"Late" is over 250 ms for sound and over 400 ms for a frame. Each row is one run. Two runs of one build differed by about a point downwards.

## The way down

| At 8% loss | Late sound, % | Late frames, % | Video, kbit/s |
| --- | --- | --- | --- |
| Before | 33 | 88 | 35 |
| Timeouts from 50 ms, alone | 25 | 93 | 16 |
| Stalls are no queue and no outage, alone | 48 | 77 | 146 |
| BBR alone | 4.5 | 18 | 531 |
| BBR and timeouts | 2.1 | 13 | 603 |
| BBR and stalls | 8.7 | 5.2 | 1,506 |
| **All three** | 5.0 | 1.5 | 1,490 |
| All three, with 4 or 16 KB queued in the kernel | 4.5, 4.4 | 1.4, 1.3 | 1,481, 1,507 |

At 2% loss, all three took late sound from 1.4% to none, and video from 850 to 1,508 kbit/s.
BBR is the precondition: without it the rule for stalls sends more into a TCP that cannot carry it, and the sound gets worse.

**A wrong result.** A deeper queue in the kernel first seemed to cut late sound from 36% to 10%. That run had 24 pairs on two cores, and waiting for the socket costs CPU.
With idle cores it gains nothing, and it would lengthen what a paused node can still send. It was dropped.

## The way up

The student's computer runs this TCP, usually CUBIC with a timeout of 200 ms or more. The relay can only say how much to send. Bursts after a stall show the link's full rate, so the estimate returned to that at once.

| Rule | Late sound at 8%, % | Its 95th percentile, ms | Video at 8%; at 2%, kbit/s |
| --- | --- | --- | --- |
| Before | 44 | 1,925 | 576; 1,269 |
| Ignore the bursts, and take only a wait of 300 ms or more for a queue | 45 | 2,129 | 540; 1,464 |
| Halve at each packet that waited 300 ms | 22 | 767 | 245; 962 |
| A ceiling, cut to 0.6 when a backlog is seen at an upkeep | 19, 20, 22 | 777, 852, 1,047 | 245; 1,091 |
| **The same, only if another backlog came within 10 s** | 20 | 1,084 | 260; 1,340 |

The ceiling ignores a stall that is flushed at once, which no lower rate would have prevented, and it leaves the usual estimator in force for an uplink that is really thin.
**This is a trade:** the tutor sees a softer picture, and hears the student in half the time or less. We chose the conversation.

## In Chromium

The viewer's `school8`, seed 4101, one run each. The last three also had the deeper queue, which changes nothing. Entries are frozen %; concealed %; PSNR in dB; mouth to ear in ms.

| Build | The student's view | The tutor's view |
| --- | --- | --- |
| Before | 76; 3.5; 27.7; 810 | 7.5; 7.0; 36.4; 1,480 |
| BBR alone | 10; 2.5; 36.3; 530 | 6.4; 4.1; 41.1; 1,275 |
| All three rules for the way down | 0; 0; 42.9; 440 | 7.7; 2.6; 36.4; 1,460 |
| And ignoring bursts on the way up | 1.1; 1.2; 42.9; 500 | 12; 5.5; 38.1; 1,970 |
| And halving in its place | 0; 0.2; 42.9; 425 | 0.7; 1.3; 31.9; 735 |

On `school2`, the build before gave 1.1; 0.3; 28.7; 245 and 0; 0.7; 42.9; 205. With all rules it was 0; 0.1; 42.9; 230 and 0.7; 1.0; 41.3; 210.
So a ceiling that cut at every backlog cost the tutor 1.6 dB there for nothing, which is why it now waits for a second one. That last change has been measured only with Go clients.
[Performance](../docs/performance.md#behind-a-schools-firewall) has the other runs.

## A link that is really full

TCP hides loss from the estimator, and BBR does not yield to it. `internal/lab/school` puts thirty students on TURN behind one queue, with tutors who would send 45 Mbit/s. One run each:

| Link | Dropped, % | Median queue, ms | Sound within 400 ms, % | Frames, % |
| --- | --- | --- | --- | --- |
| 16 Mbit/s, 100 ms of buffer | 0 | 10 | 100 | 99 |
| The same, with the estimator blind to waits on TCP | 0 | 18 | 70 | 78 |
| 6 Mbit/s, before and with the median | 0, 0 | 23, 25 | 97, 100 | 31, 40 |
| 16 Mbit/s, 15 ms of buffer, before and with the median | 6.2, 4.5 | full | 72, 86 | 84, 87 |
| That shallow link by UDP | 22 | full | 73 | 34 |

A shallow buffer makes stall after stall, with a moment between them, so the least wait of 300 ms stays zero. The median wait therefore counts as a queue too. It cost nothing at 8% loss.
The shallow link is still overfilled, though less than by UDP. Lifting the estimator's thin floor there did not help (5.5%, 78%). The kernel's count of repeats, against the rate, is the next signal to try.

## The promises

`bench --turn` checks them from outside. Two runs of 55 s had 14 people on three relays, two kills, a pause, two cuts, removals and budget changes. They checked 319,000 packets, 5,149 resends and 184 resumes, with no violation.
The links lose packets beyond the end of TCP there, so TCP itself is not lossy. A run of 494 people on two cores was inconclusive: the generator fell 8.6 s behind, and its tap saw one resend at 403 ms.

## Several connections: a design, not built

[A simpler one was built](bonded-turn.md). That entry also corrects the figures for a full link above, whose test was too kind.

On bare TCP at 8% loss, 19% of a voice is late over one CUBIC connection, and 0.06% over eight with copies. At 15% it is 82% and 7%. One connection is at its limit there.

**Down.** Stock Chromium takes media on any of its allocations. A trial that dealt all packets over eight froze 9 to 14%, with 22 keyframes a minute, because reordered video reads as loss. So video should stay on one connection, and only sound be spread:

1. The SDK lists the TURN server four times. A session has places for 16 allocations.
2. Sound carries no transport-wide number on TURN, as for Firefox, so that overtaking video reports no loss. That must be fixed for a connection's life, since a repeat has to be the same bytes.
3. Each packet of sound goes to the other connection that has nothing unacknowledged. If that is not acknowledged in a round trip and 50 ms, it is resent on another, from the bucket.

It costs twelve connections a student, with the standbys'. Chromium also holds sound back to match a late picture, so the SDK would have to stop that. At 8% the gain is at most 200 ms (reasoned), so this comes second.

**Up.** A browser sends on one candidate pair, and changes it only after seconds. Nothing in the relay can alter that, so the page has to carry the sound itself:

1. The sender's transform, which already makes the copies, hands each Opus frame to the page and gives the PeerConnection none.
2. The page writes the RTP header, and sends each packet on two of four WebSockets, those with the least unacknowledged. The relay acknowledges each.
3. The relay gives the first copy to the session's shard, stamped as TURN's packets are. The page is the publisher, so the bytes stay identical, and the age runs from the first arrival.

The voice then waits behind no video, so the ceiling could rise to what TCP carries, about 600 kbit/s at 8%. The picture would trail the voice by up to a second, unless video is sent the same way, which needs a packetiser for AV1 in the page.
A second PeerConnection for sound alone is no answer: with no video at all, one CUBIC connection is late 19% of the time.
