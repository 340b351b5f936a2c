# One budget on two relays

**Problem.** The budget is a person's, over every window, and each relay had a whole bucket. An owner that is cut from the cluster goes on resending while the next one earns and spends.
We cut the busiest of three relays from the cluster nine times, for 36 people, half of them at 15% loss and a round trip of 200 ms. The clients switched as told.
A burst of 1,400 bytes with greedy NACKs broke the bound 31 times, and one of 4,000 with ordinary NACKs 4 times. A kill never does, since a dead relay spends nothing.

**What is possible.** If both relays can resend a packet at one instant, a burst of one packet is broken, however much media comes before or after. So they must split the burst, or take turns.
They cannot talk to each other, and the only thing that both see is the client's packets.

| Option | Why not |
| --- | --- |
| The new relay waits for the old one's word | That can take for ever, and the first keyframe needs repair now. |
| The new relay saves up, and spends only later | A window that starts after the saving has both relays' tokens in it. |
| Always take turns | The first keyframe would earn nothing, and wait 350 ms for its first repair. |
| Halve the burst | It halves the outage that can be repaired, all the time, for the sake of one second. |
| Wait for `switched` | It comes by TCP, which stalls on the links that need repair most. |
| **Split a large burst one to seven, and take turns at a small one** | Chosen. |

The old relay stops resending when the client has been silent for a lease, and keeps its tokens in case that was an outage. The new one knows from the client's first report that it is leaving the old,
and uses only its eighth until that lease has run out. Every new connection does so, since the core does not know whether there was a relay before.

**Results,** from `bench` on 8 cores, with and without this rule in one build. The scenarios were cut to between a third and a half of their rooms, since at full size the load generator fell behind.

| Scenario | Without | With |
| --- | --- | --- |
| The cuts above: violations at bursts of 1,400 and 4,000 | 31 and 4, in an earlier build | None, in two runs each |
| `failover`, four runs: median resume | 515 to 552 ms | 490 to 530 ms |
| Its worst resume | 1.3 to 1.8 s | 1.3 to 1.6 s |
| Its late frames | 2.1 to 2.3% | 2.2 to 2.3% |
| `cut-out`, at 15% loss: worst resume | 1.9 and 2.1 s, in an earlier build | 1.7 to 2.0 s |
| `small-budget`, four runs: resumes over 3 s, of 11,900 | 2 | 3 |
| Its late frames | 4.8 to 5.1% | 5.2 to 5.7% |

With a burst of one packet and a ratio no higher than the loss, 0 and 5 of about 1,030 resumes took over 3 s, against 1. Such a budget cannot repair a keyframe with or without the rule.

**What went wrong.** The price of insurance copies still went by the whole burst, which a bucket can no longer reach. Tokens then always looked scarce: classes of five were resent 10.7% in place of 13.4%,
and `failover` had 2.7 and 3.2% of late frames in place of 2.3%. No simulated scenario failed for it. The price now goes by the bucket's present depth.
