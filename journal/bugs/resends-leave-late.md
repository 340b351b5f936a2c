# A resend could leave after its age limit

**State:** fixed for a stalled write, TCP's repeats, a device's backlog, and a pause with no filter. [Three narrower ways](#what-stays-open) are open.

**Found by:** a model-run outside test of the packet path, and [the runs on many machines](../two-late-resends.md).

**How it showed:** against a limit of 400 ms, resends left 430 ms old behind a full queue of the device, and 497 ms old when writes to TURN were held for 120 ms. TCP repeated one at 790 ms.
In two runs with a zone lost, 831 and 46,598 [arrived too old](../whole-peak.md).

**Cause:** [the deadline filter](../deadline-filter.md) runs before the device's queue, needs a privilege, and did not see TCP. Without it, time can pass between the last look at the clock and the system call.

## The fixes

- **TCP.** The filter is told where each resend lies in its stream, and drops any segment with bytes of an expired one. The stream cannot pass that place, so the node resets the connection. If that was the client's last, it is told to reconnect. A bond that has shrunk to half asks for more at once.
  With no filter, a resend needs the time for its acknowledgement, and the connection is reset if that has not come 20 ms before the expiry.
- **No filter.** One `io_submit` reads a timer and then writes. The read lands on the address of the write's bytes, so a timer that has fired makes the write fail. No signal or tracer can come between the two.
- **The queue.** Before it resends, the relay reads the backlog of the device's queue over netlink, and takes the wait off the time that is left. The rate is what the device has lately sent, so it needs no setting. Another goroutine reads, since the kernel may answer under a lock that others hold for long.

One viewer asked for every third packet when it was about 330 ms old, and a capture at the device gave the times. Each cell is one run, with eight or more at once on three cores.

| Trigger | Late before | Late after |
| --- | --- | --- |
| Other traffic fills the queue for 100 ms, on UDP | 10 of 1,199 | 0 of 620 |
| The same on TURN | 7 of 1,140 | 0 of 699 |
| The same on UDP, with no filter | 9 of 1,144 | 0 of 564 |
| Writes to TURN are held for 120 ms | 1 of 1,165 | 0 of 1,067 |
| Outages of 300 ms on TURN | 6 of 1,033 | 0 of 129, up to the reset |
| The same with no filter, afterwards asked at 200 ms | 11 of 1,045 | 0 of 420 |
| `sendmmsg` and `io_submit` are held, on UDP with no filter | 11 of 1,188 | 0 of 912 |

## The cost

A queue that has lately been long costs up to the last 100 ms of repair, as the first rows show. With no filter, TURN loses the last round trip and 70 ms, and a resend takes four system calls.
A client with one connection reconnects if an outage swallows a resend, so [needless ones are avoided](needless-resend-resets-turn.md). Bonds lose connections, and open others.

A tester played 50 people on `wifi8` for 15 s, against one shard behind a queue of 1 Gbit/s. The two builds ran side by side on three busy cores, once for each row.
Entries are the relay's CPU, s; resends dropped as expired, of about 45,000; late frames, %.

| The relay | 2ed203ca | After |
| --- | --- | --- |
| With the filter | 6.4; 1,045; 0.00 | 7.9; 4,708; 0.07 |
| Without | 6.3; 641; 0.00 | 8.2; 4,781; 0.08 |
| With the filter, and 400 idle devices, half with queues | 6.0; 226; 0.07 | 11.4; 7,045; 0.55 |

Each reading then listed the queues of all devices. With no filter, a killed relay's socket closed after 104 ms for 21, presumably since the kernel first frees the `io_submit` contexts.

Three Go clients on bonds played for 80 s at a round trip of 60 ms, with random loss both ways, once for each cell. Entries are resets; sound within 250 ms, %; frames that came, %. None reconnected.

| Loss | Before | With the filter | Without |
| --- | --- | --- | --- |
| 8% | 0; 99.7; 100 | 58; 99.5; 99.9 | 188; 99.6; 99.9 |
| 15% | 0; 97.1; 96 | 187; 96.9; 89 | 282; 89.7; 82 |

Chromium passed four of the firewalls' cases on lossy or cut TURN, and played for a minute at 15% loss with no gap over 0.5 s. Those links have no delay, and its freezes were not measured.

## Winning the repair back

**The queue.** Most of those drops were last copies, which were planned inside the margin that a reading's age adds. They are now [planned ahead of it](checks-of-lossy-miss-narrowly.md).
A reading asks for one device, [unless resends leave by several](second-device-loses-resends.md), and lists all ten times a second. No margin is smaller than it was. The same 50 people gave these, in turn on four noisy cores:

| The relay | CPU, s | Resends dropped, of about 46,000 |
| --- | --- | --- |
| 0.5 | 6.7 to 9.0 | 197 to 1,226 |
| Before | 9.1 to 12.0 | 2,430 to 5,818 |
| After | 11.4 to 11.9 | 1,405 to 1,799 |
| Before, with 400 idle devices | 24.3 | 8,713 |
| After, with them | 16.4 | 3,131 |

The first two rows have four and five runs. The third has three, of a build that still peeked at each reply's size. Four runs on a swamped host are left out, two of them of the final build: 2,288 and 2,763 drops.
The last two rows are single runs on that host. So the repair is mostly back, and the CPU is not.

The CPU that remains goes to waking another thread for each reading, which happens once or twice a tick however many streams there are. Two cheaper ways were rejected by reasoning.
Reading on the shard's own thread would stall its media behind the kernel's lock. `SIOCOUTQ` on its socket takes a full queue, which drops, for an empty one.

**Bonds: not won back.** Four Go clients played for 60 or 75 s at 15% loss both ways and a round trip of 60 ms, with the filter. Breaks are about as common as without resets, but each costs more frames.
The guess was that a reset also loses the first sends behind the resend. So resends got turns of their own, first sends avoided a connection that held one, and a refill counted its places when it admitted.
Entries are the frames lost in gaps under 1.6 s, per hundred that came, one for each run. A column's runs were side by side on a busy host.

| The relay | First set | Second | Third |
| --- | --- | --- | --- |
| 0.5 | 3.9, 4.8 | 6.9, 4.6 | 3.8, 4.6 |
| **With resets** | 13.7, 10.1 | | 6.1, 7.1 |
| And separate turns | 7.3, 9.7 | 9.5, 6.1 | 8.3, 5.7, 6.3, 7.6 |
| And a refill at nine connections | 7.4, 5.6 | 6.7, 4.1 | |

The first set looked like a gain, and the third did not bear it out. Separate turns also made a fifth more resets, so they were taken out again.
The earlier refill had more pauses and a lower rate, and would restart a browser's ICE more often. It is the best lead for a quiet machine.
Waiting 500 ms longer before a reset saved none. A margin for one repeat, or half of one, lost more frames. Dropping a resend that finds no free connection gained nothing.

Longer gaps are the estimator's pauses. With them, the share of frames that came was 82 to 96% for 0.5, and 82 to 94% with resets. So the 96 and 89% above are single draws from wide ranges.

## Where the old resends of the zone runs were held

Those runs cannot be played again, so both places were built on one machine: a link of 1 Mbit/s with 9.6 s of buffer, and a viewer that sent no reports.

| The buffer | Oldest packet at the client | Resends that left late, before | After |
| --- | --- | --- | --- |
| In the relay's own device | 7.9 s | 3 of 63, the oldest at 765 ms | 0 of 57 |
| Beyond the relay's machine | 9.0 s | 0 of 384, the oldest at 105 ms | 0 of 385 |

A queue of the relay's own convicts it while it fills. In the zone runs, witnesses behind the relays' queues timed 508,699 resends that had arrived up to 5 s old, and none had left late. That is the second row's sign, so the full tunnels between the machines most likely held them.
The listed violations were those over 5 s old, about which `bench` asks no witness. This is an inference, since nothing timed those very packets.

## What failed

- **A margin on lossy TCP, for one repeat.** It saved few resets (55 for 65 at 8%), and refused most late repairs after any outage. With no filter it halved the frames at 15%, since the media core takes a dropped resend for a lost one.
- **Trusting a reading of the queue for a millisecond.** A burst of 100 ms is written in about that time, and one resend in a thousand still left late. A reading's age now adds to the wait, the more so if the queue has lately been long.
- **The rate over the last 20 ms alone.** A shaper's burst passed for the link's rate.
- **Blanking a late repeat in place of the reset** was only reasoned. TLS would end the connection, and a second valid record would reuse its nonce.

## What stays open

1. **A queue that fills or slows after it was read,** or that cannot be seen: the card's ring, or the host's from inside a container or virtual machine. Linux runs no program behind the queue and cannot take a packet back, so only replacing the operator's queue could close this. A reading that the kernel withholds is taken to hide 100 ms at most.
2. **With no filter, TCP can repeat a resend while the relay is paused.** `TCP_USER_TIMEOUT` counts only from the first repeat.
3. **With no filter, the kernel can preempt the thread inside `io_submit`,** or hold the packet for a neighbour's address. Before Linux 6.10 that call cannot read a timer, so the whole gap remains, and the relay logs that. No test can force such a preemption.

## Tests

- `internal/dataplane/udp`: `TestNoResendLeavesLateFromADevicesQueue`, `TestNoResendLeavesLateWithoutTheFilter`, `TestTheKernelRefusesATimedWriteThatIsHeldUpAfterTheLastLookAtTheClock`.
- `internal/dataplane/turn`: `TestAResendThatIsHeldUpInItsWriteIsNotSent`, `TestTCPRepeatsNoResendAfterItsAgeLimit`, `TestTCPRepeatsNoResendLateInAPause`, `TestAResendThatTCPRepairsInTimeKeepsItsConnection`, `TestABondThatGrewIsRefilledWithoutARest`.
- `internal/dataplane/udp/backlog`: `TestOnlyTheQueueThatIsStaleIsReadAgain`.
- `internal/dataplane/shard`: `TestACutForALateResendEndsTheSessionThoughItHadStalled`.
- Expected to fail: `TestNoResendLeavesLateFromAQueueThatWasEmpty`, and the part `unfiltered` of `TestTCPRepeatsNoResendLateInAPause`.
