# A zone as the unit of failure

## The problem

Outside tests on 9 to 40 real nodes found failover sound, even when a third died at once. What broke was everything around it:

| Fault | What happened |
| --- | --- |
| A full cluster of 12 lost a zone, with each card limited to `capacity` | Survivors ran at 137%, and video fell from 600 to 390 kbit/s. |
| The links between zones dropped out for 2 s | A healthy zone was emptied, the others ran at 144%, and pictures froze for up to 19 s. Even 0.3 s moved 80 of 120 rooms. |
| A zone lost 30% of its packets | It kept getting lessons, and a fifth of all joins took over 3 s. |
| A deploy stopped two members of the store together | Both exited in 0.7 s, and joins took 11 s. |

## Slack

Each relay admits the same share of its capacity: the cluster without its largest zone, over the cluster. I first derived it from the ring, as what each relay would get from its neighbours.
That assumes equal loads, and the limits that come out of it are not equal, so it contradicts itself on uneven zones.

Three cases shaped the formula.

- **A zone is already down.** A fixed two thirds would then refuse every new lesson, just when the slack is meant to be used. So the share is over the relays that are open.
- **Dead machines that nobody forgot** would then use the slack up for good. So no zone counts as larger than the largest open one.
- **A deploy by zone** takes its relays off the list, which would look like a cluster of two zones. So relays that have left count as down for 10 minutes.

A share of what? One relay's death may fill a neighbour to 58% of its cores. Two thirds of that is 0.71 of what was admitted before, at 17 relays or more. The full load of 75%, up to which the promises are given,
makes it 0.92. A zone's loss is rare enough to do without the margin for cores that slow down at the same moment. Smaller pictures are not counted as slack at all, since many cameras have no small encoding.

With a zone down, that margin would still have held new lessons to 55% of the cores, or 0.73 of the cluster's usual total. So it is given up in step with the relays that are down.

**Wrong guess:** that two thirds of a stated `capacity` would do. Of 18 that is 12, and the survivors got 16 to 20, because six rooms do not divide among eight standbys. On cards of exactly 18, the estimates of the two fullest
collapsed: 4 of 144 viewers froze for 4 to 7.5 s. Processors have something to spare past their full load, and a card has not. So a stated bound first loses an eighth, or one class of eight if that is less.

One simulated rush in 120 then left a first standby with 140 streams of a fair 120, all in three classes. No single swap helps there, so a class may now pass to a standby that has pairs to give back.

## Blips

To heartbeats, a cut between zones and a zone's death are the same. Only clients know.

| Option | Verdict |
| --- | --- |
| Wait longer for every silent relay | It slows the common case, one relay's death. |
| Wait a fixed time for a silent zone | It must outlast 2 s, which leaves under 1 s of the promise. |
| Ask clients whether they hear the owner | It needs a new message and a round trip, and released clients would not answer. |
| Wait for the `searching` that clients already send after 1 s without media | Built. |

The wait applies only when at least two relays of a zone fell silent together and none answers, so three nodes in three zones lose no time. A quarter of an owner's rooms speak for the rest, which covers a client whose message is held up by TCP.
A room whose clients have no connection with the standby cannot speak, and moves at once as before. The cost is real: a lost zone's median resume is 1.3 s, where it was 0.5.
In Chromium on a clean link, pictures were back after 1.3 to 1.7 s in three losses of a zone, and after 0.9 to 1.1 s in two deaths of one relay, on a busy machine.

Two races needed rules of their own. When the cut heals, the first pong may come from the owner's neighbour, so the zone counts as silent for 300 ms longer. And the owner's TCP connection to the store backs off to 3 s after a cut of 2,
which looks like an owner without a store, so that clock starts again at the heal.

Eight times the usual seeds found a third. Owners replaced their silent standbys after 1.5 s, named them again at the heal, and such a standby, with no clients connected and a stale verdict, took the room.
Standbys are now kept through a blip, and one that has just been named waits for two pings.

A model tester found a fourth. A zone that is cut from the others and also hears no client still sends them reports and checks, so none searches, and the standbys sat out the whole wait: up to 3.24 s at 15% loss.
Shortening the wait would give 0.2 s at most, and a new rule in clients would miss the released ones. So a relay that hears no other zone stops its signs of life to each client that it has not heard for 0.5 s. The worst of three such cuts then took 1.89 s.

The takeover itself is unchanged. These rules only put it off, and the model of ownership lets any step be put off for ever.

## A lossy zone

A relay counts pongs against pings for each peer. It judges itself, and reports the result, since all nodes must agree on whom to avoid and most do not ping each other often.
It is lossy if most peers in every other zone lose a fifth of the round trips. A mean over all peers would also condemn the healthy zones, half of whose peers are the lossy ones. One pong makes up for four pings at most, so an outage is not taken for loss.

At first its running lessons stayed. The outside test then passed, but narrowly: the longest gap was 2.56 s of an allowed 3, and after 50 s, 50 of its people were still there, leaving one room at a time by complaint or for lack of the store.
So a relay that stays lossy is drained. With a wait of 3 s the zone was empty after 5 s, but one viewer had a gap of 3.1 s before that. The wait is 1 s, since one outage cannot raise the reading that far anyway.

## Members that stop together

Each would see the other still in the quorum, so a look is not enough. A member stores a claim in its registry entry and then reads the others', as in Dekker's algorithm, and the later name withdraws.
A member waits only while some relay is not stopping, so a whole cluster still stops at once.

## Shedding to the network

`capacity` and `bandwidth` use the same ladder as a shortage of CPU, but do not make the relay report itself saturated, which would slow the detection of its death.
For bandwidth the relay divides what it sent by what it carried, and allows as many streams as that price fits. The band from 85 to 95% keeps the allowance still: in a model with 10% noise and up to five times too much traffic, no video changed in a minute after it had settled.

## Results on real nodes

Nine or twelve nodes in three zones on one machine, with Go clients.

| Trial | Runs | Result |
| --- | --- | --- |
| A blip of 2 s | 2 | No room moved. The longest gap was 1.63 s while standbys were still replaced, and 0.10 s once they were kept. |
| A full cluster on limited cards loses a zone | 2 | 600 kbit/s of 600, no freeze over 3 s, and the slowest resumes in 2.1 and 2.3 s. It admits 120 streams, where the earlier rule admitted 192. |
| The same, on a later build beside other work | 3 | The slowest resumes took 2.25, 2.35 and **3.38 s,** and 0, 1 and 2 of 120 viewers froze for over 3 s. No relay rationed packets in the first two. The third kept no logs, and its cause is not traced. |
| A zone loses 30% of its packets | 1 | The longest gap was 1.72 s, and the slowest join 2.2 s. |
| Two members in one batch of a deploy | 1 | The slowest join took 0.11 s. |
| The leader's zone loses power in a rush, with half of the people at 15% loss | 1 each | Resumes took 1.15 s at the median and 1.62 s at most, against 0.50 and 0.96 before. No join failed in either. |

Clients could say that they are searching after 0.6 s in place of 1, which would win back 0.4 s of that. It is untried, and the rule for stranded rooms reads the same message.
