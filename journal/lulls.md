# Lulls in thin media

## The problem

On many machines the limit is packets, both ways: a calm relay's tunnel carries about 135,000 a second, and one that loses 40% of its time about 85,000. The peak needed 112,000 of the mean relay.
Of a person's 56 packets a second, 30 were media. Counted by kind on one machine, 8 of the rest only filled the gaps between media packets: a sign of life after 90 ms, and a probe after 120 ms without a report, with its reply.
A muted class, or a tab that is hidden, has the same gaps.

## Options

| Option | |
| --- | --- |
| Ration them always | A lossy link needs them close together, or one burst passes for a dead relay. Not built. |
| A budget of them for each relay | Failover would get slower with the load, for everyone. Not built. |
| Fewer reports from the Go client | They are 11 of the 56. But it stands for Chromium there, so the test would only get easier. Not built. |
| **Fewer on a link that has lost nothing for 10 s** | One packet is sure to arrive there. |

Such a client gets a sign of life after 160 ms. And once it has reported everything, its silence counts from the next packet that it is sent, or from 160 ms later, since it owes no report until then.
220 ms would need no signs at all in `peak`, but a client checks all its paths after 250 ms, so 30 ms of jitter would cost six packets.

## Results

`peak` at 1/200 of its size on five relays, at rest. Each figure is the mean of three spans of 4 s in one run.

| Packets a second for each person | Before | After |
| --- | --- | --- |
| Media, down and up | 19.6, 10.0 | 19.7, 10.0 |
| RTCP down, with signs of life | 4.9 | 2.4 |
| Probes and their replies | 4.0 | 1.0 |
| RTCP up | 12.9 | 12.9 |
| The client's checks and their replies | 2.4 | 2.4 |
| TCP, both ways | 2.4 | 2.4 |
| All | 56.2 | 50.8 |

**The cost.** A cut between a relay and a client on a spotless link, who is sent only thin media, is found up to 160 ms later. With a camera there is always a report due, so nothing changes.

## Probes only for a report that is overdue

In the next run of the peak a person still cost about 1.3 probes a second, and as many replies. They rose with the queues, just when the network had no room for them.
The silence counted from a packet's departure, so a round trip of 60 ms and a report's timer used up the 120 ms. And newcomers and lossy links had no lull at all.

That second condition was a wrong guess. A lull only moves the start of the silence, and a client is called unheard after as many unanswered probes as before. So there is now one rule for every link:
a silence counts from when the next report could have come, and from 160 ms after the last at the latest. Signs of life still need a spotless link.

`peak` at 1/160 of its size on three relays, one run each. Entries are probes a second for each person, and each has a reply.

| | Before | After |
| --- | --- | --- |
| In the first 10 s | 1.7 | 0.10 |
| At rest | 0.64 | 0.09 |
| With 60 ms more in the round trip, before the relay rations | 1.1 | 0.10 |

**The cost.** A cut from a client with thin media is now found up to 160 ms later on a lossy link too. With a camera it is later by at most the gap between two packets.

One relay of three then began to drop its packets to thin lessons, in one run for each build and loss. At 99% its rooms had all moved within 0.5 s before, and within 1 s after.
At 70% that took 2 s and 2.5 s. At 50%, half had moved after 2 s and 2.5 s. `rehearse-peak` at 1/500 passed, with a worst resume of 1.4 s.

**Not built.** Sending the periodic report in place of a sign of life would save 0.3 packets of a person's 57 (computed). Blind resends are 0.3 at rest. They rise to 0.8 while a queue grows, and end once the relay rations.
