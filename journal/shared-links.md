# Finding who shares a link

A model made these measurements, in `sim` unless it says otherwise. Most rows are one to four seeds, and were used for choosing.

## The problem

An estimator that sees a standing queue cannot know whether it is a download's or a crowd's. It must hold its rate for the first, and yield to the second.
We had 43 constants for guessing: floors, trials of the floors, and dips. With them, 25 students on a tight link still had 11 to 22% of their frames late, and four BBR downloads in a short buffer froze a lone student's picture 90% of the time.
The cluster can know, since the crowd's other members are its own clients.

## The design

- **Reports.** Every 200 ms by the cluster's time of day, a relay samples each person's wait, loss and rate, both ways. It sends those of people who are troubled and have company, and everybody's once in 6.4 s.
- **Keepers.** A network's reports go to one of eight relays, by rendezvous hashing. The reply has the shares. Reports repeat the share in force, so a new keeper goes on from it.
- **Groups.** The network proposes, and waits or losses that move together confirm. Each direction is grouped apart, and a network can have several groups.
- **One share** replaces the members' estimates. Whoever has none competes with downloads at once, if pairs of packets show a wide link.

There is no third state of "not yet known". A group forms in about 2 s, and a floor does little harm in that time.

## What each step gained

Late frames, in %, on the three hardest schools: 8 Mbit/s with 30 and 300 ms of buffer, and 16 Mbit/s with 15 ms.

| Build | | | |
| --- | --- | --- | --- |
| Trials and dips | 11.1 | 22.2 | 10.6 |
| Groups, with newcomers left out until they agree | 6.5 | 18.4 | 0.7 |
| Newcomers start in the group, on trust | 0.2 | 0.4 | 0.6 |

Trust is most of the gain, and is what costs a good link at a school's address: it is held to the share for its first 1.6 s. With 3.2 s it kept 93 to 95% of its rate over 50 s, and with no reset of its estimate afterwards 83%.

Frozen %, as the mean of homes with Cubic or BBR downloads, of which a tenth are behind a second of buffer:

| Build | |
| --- | --- |
| Trials | 28.3 |
| No trials | 20.3 |
| And the floor from pairs | 18.1 |

Without the deepest buffers that last row is 11.6. Removing the thin floor of 350 kbit/s made it 11.4, so it went. Giving up the floor at 50% of loss, and not 30%, made it 8.6. A floor of 550 kbit/s, or a pace of three times the floor, made it 9.7.

## As landed

Seeds 101 to 103 were not used for choosing.

| Case | Trials and dips | Groups |
| --- | --- | --- |
| Seven schools of 25, the worst of 21 runs: late frames; late sound, % | 22; 19, on seed 1 | 0.7; 0.2 |
| Eight good links that join at a school's address, of their rate over 50 s | | 96 to 97% |
| 960 students with links of their own at one address, three in four of them troubled | | The same rates as apart, within 0.5%, in an earlier build |
| `bench school`, on three real relays with one killed: late frames; late sound; drops, % | 14.0; 2.3; 3.9 | 1.4; 0.4; 0.2 |
| Chromium beside four kernel BBR flows, 10 Mbit/s and 50 ms: frozen %; longest stop | 7.7 and 12.9; 2 and 5 s | 4.2; 0.5 s |
| Beside four Cubic flows, 3 Mbit/s and 300 ms | 3.4; 0.4 s | 5.5; 0.6 s |
| 25 students on one tight link and 25 networks: late frames; drops, % | 11; 10 | **25; 47** |

The runs on real processes are one each, on four cores of a busy machine. Chromium's earlier figures are from other runs, of f80b0d0b. Its target was 2% frozen. The stops are now short ones, and were not traced.
In `bench` the tutors have the school's address too, and the late frames include the takeover. No promise was broken.

A report has about 35 bytes, and a keeper spends 0.8 µs on a person in a round. By reckoning, if a tenth of 74,000 people are troubled and have company, that is 47,000 reports a second,
or 55 kB a second from each of 40 relays, in 40 calls. That was not measured at size.

`bwe` has 155 named constants, where it had 185. `bottleneck` adds 21.

## What failed, and my wrong guesses

The patch [`shared-link-trials`](variants/shared-link-trials.patch) has the earlier builds, with their settings as knobs. [A tester](testers-of-shared-links.md) later changed how a share comes back.

- **Waits above the estimator's own least delay.** A queue that fills at once passes for a longer route there, and the group's wait fell from 66 to 4 ms while it lost half of its packets. Samples have a longer memory of their own.
- **Waits that cannot be negative.** Someone who joins behind a full queue sees no wait as it drains, and was expelled just when it proved to belong. A sample now says how far the least delay fell. The group's wait is that of its nine oldest members.
- **Moves alone.** A buffer that always overflows has none. Heavy loss in both counts as agreement, and a cut that did not help invites all who have the same trouble.
- **Anyone left out is a download.** One to three members with floors kept a link of 2.4 Mbit/s full, and the other seventeen yielded to them. Most bad runs were of this kind.
- **Equal shares where not all pictures fit.** All paused, and all resumed at once: 4 to 16% of the sound was late. Shares under 320 kbit/s are spread by rank, and the pace has no gain while the link is full. That leaves 0.2%.
- **Probes under a share** were expected to be what overloaded the thinnest link. They were not: it was the sound's insurance. Both are off.
- **Telling a download by two cuts in vain** also fired on a link that halved, and on tiny shares, where the sum of rates is too rough. It needs little loss, and a share that carries a picture.
- **Levels as proof among strangers.** Any two slowly filling queues rise alike, and 54 of 3,000 synthetic strangers were grouped. A group that is no majority must agree in its steps too, and hold one in 64 of the troubled.
- **Asking every minority to agree in both halves of the window** delayed a school with eight strangers until it had collapsed: 3.8% late for 0.9. Only a group of an eighth or less must.
- **Pairs from before a fall** held 400 kbit/s on a link of 100. They are forgotten while the link is calm.
- **Counting that floor as a rival while the estimate was above it** let pictures resume with no probe. A picture that barely fits was late on 35 seeds of 40, against 3.
- **A member with a narrower link of its own** was raised to the share again after 3 s, and had 12% of its frames late. It now has to grow back by itself.
- **Fast growth of an unused share.** Publishers that rested all resumed at a share that nothing had tested, into 42% of loss. It grows fast only up to what the link has carried.

## Later changes

Late frames in %, as the mean and the worst of twelve new seeds: 0.9 and 2.3 on 8 Mbit/s and 30 ms, and 0.6 and 0.8 on 16 Mbit/s and 15 ms.

- A round with an overflow counts twice towards the first share. That took the second link from 0.9 to 0.5.
- A group that was found in parts took the first part's rate for the link's, and left pictures paused for 20 s. One seed of a rush had 27% late, and now 8 at worst.
- The first two cuts take at most 12% below a picture's share, since members now [cut for heavy loss themselves](overload.md).
- A member with trouble of its own while the groups are calm must agree twice, and is not invited. Lossy and thin links at a school's address kept 97 and 96% of their rate, and keep 100 and 98.
- Slower growth, an earlier sign of a full link and a wider spread of shares gained nothing beyond the seeds' spread.

## A school on real processes

`brightrelay bench school` puts 25 students of different lessons behind one link of 10 Mbit/s each way. Their rooms are on three relay processes, and the busiest is killed 10 s into the measured 30.
These are three new seeds on four cores of a busy machine, which simulations shared. The late frames include the takeover. Each run moved 9 rooms, met its bounds and kept all five promises.

| Seed | Late frames, % | Late sound, % | Resume: median, worst, ms | Dropped down, up, % | kbit/s of video |
| --- | --- | --- | --- | --- | --- |
| 71 | 1.2 | 0.4 | 875, 2,423 | 0.1, 2.0 | 199 |
| 72 | 1.5 | 0.7 | 794, 2,538 | 0.5, 1.5 | 178 |
| 73 | 1.8 | 0.6 | 603, 2,228 | 0.4, 2.3 | 177 |

So frames miss the 1% that a school without a fault is held to. The worst resumes are within 0.5 s of the promise.

## Radios at one address

In 8 of 600 joins in Chromium, the tutor saw the student only after 3 s, and once after 22 s, though all else had come. All 16 people had one network, and 15% of loss on radios of their own.
A log of the relay showed a tutor held to a share of 100 kbit/s, which paused the newcomer's picture. No probe is sent under a share, and it grows by 1.5% a second or little more. The worst joins themselves were not logged.

There were two causes:

- **A last sample was repeated without end,** for someone who had left or was sent nothing. One burst of loss then passed for a swamped link. A troubled sample now stands in for two rounds.
- **A group that jitter had brought together was cut for its radios' loss.** Waits of 0 and 4 ms agree when videos start and stop together. Loss with no wait now counts only if the members have it in the same rounds, or it is beyond any radio's.

This is `sim`, with thin video on `mobile15`. The first column counts a group's rounds with a share, in 40 seeds of 60 s in which eight lessons stay and 50 come and go. The others are late frames of 20 students, on four seeds.

| Build | False shares | Behind a policer of 8 Mbit/s, % | Behind 16 Mbit/s and 5 ms, % |
| --- | --- | --- | --- |
| Before | 3,700 | 2.2 | 1.1 |
| No repeats, which I took for the whole cause | 3,146 | | |
| And loss counts if most members' losses move alike | 16 | 2.1, with half as much again frozen | 2.5 |
| And loss counts if they lose in the same rounds (chosen) | 16 | 1.8 | 1.1 |

A policer's loss is steady, so it has few moves to agree on. But when one member behind it loses, about 9 in 10 do. On radios it is 5 or 6.

In Chromium on 32 quiet cores, c21fa47a and this build took turns at 160 joins, with each word of a downlink's share logged. None of these links is shared.

| Seed | Shares: before, after | Joins in which only the student's picture took over 3 s | The worst wait for that picture, s |
| --- | --- | --- | --- |
| 8211 | 1,304, 0 | 3, 0 | 17.4, 3.2 |
| 8212 | 139, 0 | 0, 0 | 2.4, 2.4 |
| 8213 | 408, 0 | 0, 0 | 3.9, 2.7 |

Three more runs of 200 joins each did not show the fault in the old build. Their worst waits were 4.6, 3.6 and 2.6 s before, and 2.4, 3.0 and 5.3 s after. In those over 3.1 s, the sound was late too.

## What is left

- A school of 25 among 160 troubled strangers is found only after its link has collapsed. It had 9 to 12% of its frames late in its first 50 s, about as before. On one seed that was 21%, until a swamped group needed only a quarter of the proof.
- People who share a link and no network are not found, and [back off one by one](overload.md). Giving the floors up at 30 or 38% of loss, for 3 or 10 s, left 28 to 30% late, and froze homes with BBR up to five times as much.
- Downloads that began at the same instant on identical links at one address do move alike, and can be grouped.
- When a school's link halves, 2% of its frames are late, and 3% when 30 students join a thin uplink within 5 s.
- Four BBR downloads in 50 ms of buffer on 3 Mbit/s still freeze 3 to 6% in `sim`.
- A keeper's load is bounded only by the troubled people on its networks.
