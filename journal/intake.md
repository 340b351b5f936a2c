# A relay takes people as fast as its delay allows

## The problem

[On 40 machines](where-the-time-goes.md), a relay learnt its network only by filling it, and then stayed behind queues of seconds. Three things were wrong.

- **It was either shut or wide open.** Any spell of congestion shut it for 5 s, and held it under its load for 12 s more. The rush went to the others, with no bound.
- **It trusted only heartbeats.** In one run the two best machines got 2,200 and 2,950 people. Their clients' round trips were 2 to 3.7 s for 40 s, while hardly a heartbeat was stale. So the tunnel's queue is not one that heartbeats share.
  Congestion that only clients showed was believed after 7 s, in which 1,000 more people came, and it shed no video at all.
- **One choked relay in view made a cluster `full`,** though the others would soon have room. Against that, a crowd's refusal was put off by 30 s.

## The rule

Each relay has a **strain**, from 0 to 6, and each unit halves the pace at which its load may grow: from 400 streams a second on eight cores, down to 6. With no strain there is no bound. `plan/intake.go` has it.

| What the relay sees | Strain, each second |
| --- | --- |
| All heartbeats are 40 to 100 ms late, or 30 to 60% of its clients' addresses report a queue | from −0.5 to 4 |
| Loss that came with the load, and meets most clients too | 1 |
| Congestion that is ending, starvation, or shed video | 0.5 |
| Calm | −0.5, or a quarter of that while it rations |

- The owner enforces it, when the lesson's first dial reaches it. Peers get only what its own dials leave, and each only its part.
- Takeovers and lessons that have begun never wait, but use the pace up.
- From 4 on a relay is **spent**. It is the last choice as a new lesson's first standby, and takes nobody while it rations.
- A lesson that no relay takes waits. It gets `full` after 1.8 s if at least half of the relays that might have had room are spent, and at once if all are. The refusal also holds for a roommate who was in line meanwhile.
- Each public /24, /48 or private address has one voice, and 16 are needed, so that a school's link does not pass for the relay's.
- A relay that is spent by its network gives a dead neighbour's lessons their video by degrees. [A tester's page](testers-of-the-intake.md) has the reasons for these two.
- A relay whose queue is its own rations packets and sheds video, also if it is the only one. It repeats no mirror call, and nobody repeats one to it. Video returns in 2.5 s, and more slowly each time that the queue does.

That replaced the learnt limit and its growth, the wary time, the 30 s, the safe load, the two shares of cores, and the proof by a second burst of loss.
**`swamped` and `farLighter` stay.** An empty relay has no delay to go by until the herd has arrived: with only its pace to bound them, 96 of 200 lessons went to it, against 30 at most. And relief needs a load at which to stop.

## Results

`tools/rig/rush-network` with six relays on four cores of a busy machine. **Each cell is one run,** and runs differ widely. The last rows of the first two cases also have fewer packets for each resting person, which came meanwhile.

| Case | Build | People in | Late frames | Late sound | A refusal: median, longest |
| --- | --- | --- | --- | --- | --- |
| 720 come, about 500 fit, and heartbeats go round the queues | Before | 686 | 15% | 31% | 19, 24 s |
| | Strain, with all clients at one address | 708 | 6.0% | 26% | 18, 18 s |
| | With addresses, and mirror calls held for them | 482 | 0 | 0 | 1.9, 3.5 s |
| | As landed | 500 | 0 | 0 | 1.9, 4.1 s |
| 600 come, and two relays at a time are stolen for 3 s | Before, twice | 520, 504 | 15, 24% | 22, 17% | 3.6, 6.7 s; 0.4, 7.6 s |
| | Strain alone | 600 | 45% | 27% | none |
| | With four measures: a lone relay rations, standbys, mirror calls, and the quick return of video | 550 | 0.9% | 12% | 4.2, 7.6 s |
| | As landed, but with no pace | 594 | 6.4% | 12% | 2.5, 3.7 s |
| | As landed | 600 | 1.9% | 9.2% | none |
| 600 come, about 500 fit, and heartbeats share the queues | Before | 496 | 3.7% | 0 | 0.6, 2.0 s |
| | Strain alone | 506 | 2.7% | 0 | 1.0, 3.1 s |
| 480 come, and two relays are weak throughout | Before | 480 | 0.4% | 1.6% | none |
| | Strain alone, twice | 384, 480 | 0, 0.3% | 0 | 1.1, 8.6 s; none |
| | With the four measures | 480 | 0 | 0.5% | none |

In the first case, failed mirror calls fell from 12,600 to 800, and withheld repeats from 17,900 to 2,500. No lesson was refused in part in the three runs of the last builds. The four measures against overhead were not measured apart.

**Strain alone is no gain.** It lets in more people, who then suffer. Two weak relays that did not ration drew dense probes from their standbys, which filled those networks too and proved nothing, since a queue excuses an owner.

## What failed

| Tried | What happened |
| --- | --- |
| A spent relay goes on at its least pace | Rationing made calm, and it crept from 48 people to 65. A zone's loss then stalled the simulated store, in five seeds of eight. With a halt it did in one of twelve, and before in none of eight. With video by degrees it does in none of 36. |
| A pace in proportion to the load | It did not stop that creep. |
| Loss at half a unit a second | Networks with no queue admitted 210 lessons, where 108 fit. |
| CRC-32 to spread addresses | Neighbouring ones shared slots. |
| Two rigs at once on four cores | Both builds collapsed, with over half of the joins failed. So did one run by itself of the build with all clients at one address, and not its repeat. Its limits fell as if its cores were shared, but that was not traced. |

## What is left

- **The 3 s are missed by some.** The longest refusals took 3.5 to 8.6 s, probably of people who came before most relays were spent.
- The relays that stay open longest get everyone for a second, and can overshoot by a third on a small network.
- A relay with under 16 addresses, whose heartbeats go round its queue, does as badly as before.
- A lesson that waits for a relay reads the store again every 0.3 to 1 s.
- The simulator found two older faults when its seeds' draws shifted. A relay that dies within 5 s of a hitch is found after 1 s, in place of 0.3. And among three relays, one that was starved is passed over as a standby for a minute, which leaves first standbys uneven.
