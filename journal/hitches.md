# A hitch is not a full network

## The problem

[On 40 machines](where-the-time-goes.md), about 200 resumes took 3.0 to 3.6 s after two relays that were rationing had failed. After a zone's loss, half of the relays rationed at round trips of 48 ms, and a refusal took 11 s.
One flag, `Congested`, lay behind all three. A single turn of late reports set it for 5 s, and it then did four things:

1. It rationed probes, and held back moves for complaints.
2. It rationed every other precaution, such as announcements, insurance and signalling.
3. It closed a relay that had been full within a minute. Each closing renewed that minute, and added strain.
4. It gave the relay 1.5 s of silence before it was found dead, though its heartbeats mostly went round the queue.

With the flag forced on idle networks, the median resume rose from 0.6 to 1.9 s. That is the 1.2 s of the fourth, so the rationed announcements cost little.

## The rules

- **A congested peer may be silent for three times its longest gap of late,** from 0.3 to 1.5 s. A late pong still gets it the 1.5 s.
- **A queue is brief until it has shown for 600 ms in all,** or heartbeats confirm it. Calm takes back a fifth of its time, so a network that rationing relieves again and again is still believed. A brief queue does only the first of the four, except at a relay that is spent already, which it halts.
- **Rationed announcements begin 40 ms apart, and double to 220.** That is three more packets at most. Its gain was not measured by itself.

## Results

Real processes ran on four cores whose host took up to half of the time. In `hitches` the generator lagged by 60 to 250 ms, so those figures are rough.

| Case | Before | After |
| --- | --- | --- |
| In virtual time: a rationing relay's last room is taken after | over 1 s | under 0.6 s |
| `hitches 280 0` with the flag forced: median and worst resume on lossy links | 1.9, 2.2 s | no figure: see below |
| `hitches 280 350 2.5`, three times: the worst resume | 2.3, 2.2, 1.0 s | 1.6, 1.5, 1.3 s |
| Its rooms that moved | 98, 49, 151 | 122, 58, 132 |
| `ROUND=1 HITCHES=1 rush-network 200 5000`, where all 400 fit | 80 refused, after 10 s at the median | none refused |
| Its late sound; keyframes a minute | 3.3%; 0 | 5.4%; 11 |
| `ROUND=1 rush-network 300 2400`: refused; late frames | 2; 0 | 0; 0.5% |
| `full-network 120 115`: moves | 16 | 18 |
| In virtual time: a rush that does not fit breaks a bound | 1 seed of 36 | none of 12 |

The real runs came before a last change, by which a spent relay's calm also counts for less after a hitch. Three later runs collapsed in their joins, with the generator 6 to 10 s behind, while the host took over half of the time. The older build then got 32 people of 400 in.

The rows with one figure ran once. So the slow refusals can be made with hitches alone, and those people should not have been refused at all. Whether that was the cause on 40 machines is still a guess.

## What failed

| Tried | What happened |
| --- | --- |
| A hitch is congestion for only 0.5 s | Probes came back between hitches, and 132 rooms moved for deafness against 67, in one run. With relays that also halt it was 50 against 87. The harm is not proven, but 5 s of few probes cost little. |
| A spent relay too waits out a brief queue | A rush overshot the networks in 16 seeds of 36. |
| A spent relay halts at a brief queue, but regains its pace as in calm | One seed of 36 overshot. |
| A brief queue closes a relay while it shows | That did not cure the overshoot. |
| [A relay is spent after 2 s, and not 8](variants/spent-sooner.patch) | In a true overload with hitches, refusals took 0.5 s at the median and 4.9 s at worst, against 2.9 and 11 s before any change, once each. It is not in, since a rush that fits also strains most relays for seconds, and no rig here shows how near it comes. |
| Deleting `swamped` | An empty relay got all of 200 lessons in its unit test. |
| Deleting `farLighter` | A full network was not relieved by a relay with half its load. |

## What is left

- **A relay that has waited 30 ms for a processor within 5 s is still found dead only when its clients search,** after about 1.1 s and one dial each. On busy hosts that may be most relays. Patience in proportion to its hitches needs their real distribution, which no run has sampled.
- A cluster that has just become truly full can take 8 s more to say so, unless its queues stand.
- `full-network 120 115` no longer drains its queue, before or after: round trips stay at 3 s. My guess is that [lulls](lulls.md) left rationing less to save.
- Hitches of 350 ms towards the clients of all relays, every 3 s, move a third of the rooms or more for deafness.
- [A short pause among full networks now moves lessons](bugs/short-pause-among-full-networks.md) that it used to leave alone.
