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

## What is left

- A school of 25 among 160 troubled strangers is found only after its link has collapsed. It had 9 to 12% of its frames late in its first 50 s, about as before. On one seed that was 21%, until a swamped group needed only a quarter of the proof.
- People who share a link and no network are not found, and their floors keep it full. That is worse than with the trials. Giving the floors up at 30 or 38% of loss, for 3 or 10 s, left 28 to 30% late, and froze homes with BBR up to five times as much.
- Downloads that began at the same instant on identical links at one address do move alike, and can be grouped.
- When a school's link halves, 2% of its frames are late, and 3% when 30 students join a thin uplink within 5 s.
- Four BBR downloads in 50 ms of buffer on 3 Mbit/s still freeze 30% in `sim`.
- A keeper's load is bounded only by the troubled people on its networks.
