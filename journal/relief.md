# A full network gives away its excess

## The problem

[On 40 machines](where-the-time-goes.md), relays that came back from a fault had about 90 people after 40 s, while the others had 2,400 and late frames.
`tools/rig/deep-queue` limits what six relays receive, behind queues of 20 s that heartbeats go round. At 57ca6be4 it showed three faults, the first time that it ran each case.

- [A relay that returned stayed empty.](bugs/returned-relay-stays-empty.md)
- [A relay behind a queue called its own port closed,](bugs/queue-passes-for-a-closed-port.md) and later passed for deaf. Each verdict emptied it onto the rest.
- Nothing moved rooms off one relay whose queue grew, unless another carried a quarter less.

A run on 90 relays added a fourth: [idle networks passed for full.](bugs/idle-networks-pass-for-full.md)

## The rule

A queue that grows by a fifth of a second in each second shows a load of which the network carries four fifths. So a relay reads what it **bears** from the slope of its median client's queue, takes off 10 to 20% to drain that, and reports the rest as its **excess**. `capacity/burden.go` has it.

- It judges again only once a changed load has come through the queue.
- A standby that has had no queue for 8 s takes such rooms, if its strain is far lower or it carries far less. It takes 4% of the owner's rooms a second, first those that complain, and then the fullest owner's.
- Behind its owner's queue a complaint counts only as part of the excess, since any room would complain there.
- A spent relay also gives rooms to one that carries a quarter less, without the 30 s of calm that evening out needs.
- Evening out fills no relay beyond what it bears. That rises by 0.2% a second. It does not bound new lessons: [the intake](intake.md) does.
- A standby is changed for balance only in favour of a relay with no strain. Behind a queue, a room that still has one standby gets no other, unless that one is calm.

That replaced the ban on balancing among full networks, the wait of 10 s before relief, and `Spared` in the planner. **`plan` still grew by about 60 lines.**

## Results

Six relays on five cores of a busy machine. Each figure is one run, and the load generator fell over 50 ms behind in those of the older build at least. The rows of `160 rush 130` are from a build before the cure for idle networks.

| Case | | 57ca6be4 | After |
| --- | --- | --- | --- |
| `240 kill`, at 110% before and 115% after | The returned relay has three quarters of the mean | never; it had nobody after 50 s | after 20 s |
| | The longest queue, 50 s later | 11 s, and growing | under 0.3 s |
| | Late frames | 88% | 55% |
| `240 weak 150` | People that it kept, of 80, where about 60 fit | 0 | 34; 44 in an earlier build |
| | Late frames, of all lessons | 15% | 1.8% |
| `160 rush 130` | Rooms taken as `deaf` or `drain` | 225 | 0 |
| | The longest queue | 20 s, at every relay | 2.9 s |
| | Late frames of the running lessons | 78% | 58% |
| `BOTH=1 240 few 150` | Rooms of the delayed clients have moved | not run | within 3 s |
| `ROUND=1 rush-network 360 2000` | Late frames, with 582 people of 720 in | not run | 0 |

## What failed

| Tried | What happened |
| --- | --- |
| A running estimate from the load of one queue ago | Rooms that have just left still cost packets, so each move lowered the estimate. The weak relay kept 24 people. |
| Judging while the load grows | The handshakes of 15 rooms made a queue of 0.2 s at the returned relay. It learnt that it bears 38 people, and took no more. |
| Relief at the pace of evening out | That made those handshakes. |
| Only letting calm relays become standbys | Nothing moved. Behind a queue an owner held back the calls that show a standby warm, and took a held call for a cold standby. |
| Relief for a difference of an eighth | A blip between zones, or a hitch, then moved rooms in the simulator. |
| Closing a relay only while its queue shows | A rush overshot by up to 5% in the simulator, in three seeds of three. |
| Deleting the rule that forgets congestion after a burst of loss | Bursts that meet the clients refused 51 lessons. That rule makes no limit leap any more, since the strain stays. |
| Waiting for clients to search before a move from one full network to another | It cures [the short pause](bugs/short-pause-among-full-networks.md), but a rationing relay's death then takes 1.05 s, against 0.6. Asking for a queue that stands at that moment cures nothing. |

**Wrong guesses.** I took the pace for the brake on an empty relay, and it was the standbys. I took the emptying of a weak relay for deafness, and it was the check of its port.

## What is left

- [A rush overfills a network that fills on the way in.](bugs/rush-fills-the-way-in.md)
- A weak relay gives away too much. Behind a queue each person costs more packets, and its shed video also offers a room a second.
- One or two resumes of about 600 took 3.6 to 5 s in most runs of `kill`, where the others' queues were 1 to 3 s. Which ones was not traced.
- While a relay rations, it looks at one room in 32 each second. A few clients with a queue of their own may then wait half a minute for their move.
- Among strained relays, rooms get a new standby at the slow pace of repairs, and behind a queue not at all.
- On 90 relays with full processors, 20 to 80 rooms a second moved as `starved`. Nothing here changes that.

## On 40 machines

With this and the other work of the same hour, `peak` refused nobody, had one late resume of 173,040, and 0.98% of late frames, from 4.7%. This rule's own share is not known.
One relay had 1,006 people 30 s after its return, which is half of the mean, and another 520 after 20 s. 11,237 rooms still moved.
