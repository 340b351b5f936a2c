# Two resends that left late on virtual machines

In [one run on 78 relays](whole-peak.md), witnesses timed two of 2 million resends at 400.9 and 402.3 ms, against a limit of 400. Of the 71,321 that they were asked about, the next oldest had 397.3 ms.
Two causes fit. One is fixed, and the other is an assumption of the promise. **The run's records cannot tell which it was.**

## What the records say

- The [deadline filter](deadline-filter.md) was in force on every relay, in every sample. It dropped 6 packets in the whole run, and the relays themselves dropped 76,728 resends as too old.
- The two were on different relays, 45 ms apart. Neither relay's filter dropped anything, and neither lost a packet at its socket then.
- The host was taking up to 0.6 of one relay's five cores, but only 0.04 of the other's. So my first guess, a pause of the machine in the microsecond after the filter, is a poor one.
- Both packets spent 70 to 90 ms in the network, against 9 ms at the median. So it was backed up just then.

## The two causes

**The device's queue.** The filter runs before that queue, and a witness sees a packet after it. The rig on one machine removes the queue when it uses a witness. The rig for many leaves the device as it is, and did not record its queue.

**Packets that are read out of order.** A packet's age runs from the first later one to arrive, if that was earlier than itself. The relay took the first later one that it read.
Those differ if two processors stamp packets in one order and queue them in the other, and on bonded TURN. In a test the resend then expired 5 ms late. Now a packet that is read out of turn backdates those below it.

## Trials

All had the peak's thin media, on links that stall, reorder and duplicate. The real relay had one core, the filter and a witness, and ran once for 45 s in each row. A token bucket and one large packet held its queue.

| Run | Late resends | Dropped by the filter |
| --- | --- | --- |
| The simulator, which reads in order, before the fix, with ten seeds | 0 of 634,805 | |
| A real relay with no queue | 0 of 17,138 | 0 |
| Its queue held for 5 ms in each 100 | 0 of 15,071 | 0 |
| For 5 ms in each 10 | 0 of 17,444 | 0 |
| For 20 ms in each 40 | **91** of 17,988, by up to 17 ms | 0 |

The last row has the run's signs: a filter that is in force and drops nothing, and a witness that convicts. I had expected holds of 5 ms to show it too.

## Why the queue is an assumption

The relay has since learnt to [read the queue](bugs/resends-leave-late.md), an option that this table missed.

| Option | Why not |
| --- | --- |
| A filter behind the queue | Linux has no such hook for a program. A queue that drops by time would replace the operator's. The card's ring and the host's queue come after either. |
| Bypassing the queue | Only a packet socket can. It would drop packets whenever the ring is full, and defeat the operator's shaping. |
| A wider margin | No margin bounds a queue, and each millisecond is taken from repair. |

To the student, a wait there is the same as one in the first switch.
