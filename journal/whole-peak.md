# The whole peak, and a zone lost in it

## The questions for many machines

1. Do 40 separate relays with default settings take 2,000 joins a second to 74,000 people, and keep every promise through the eight faults, twice in a row?
   In particular: do changes stay within 100 ms when the store's members carry rooms too, and does a generator's network recover from a burst of checks?
2. In three zones, with the leader's powered off in the rush, do its 13,000 people resume within 3 s, with no failed join and no lost change? Their takeovers, an election and the joins then meet at one store.
3. With [the rule for a common overload](common-overload.md), do 40 relays come through the faults that collapsed them, and do the drains after a zone's loss end?
   One machine shows the rule on a few hundred people. It cannot show a tunnel that shares its cores with the relay, or hosts that starve relays in turn.

One machine cannot say, since the whole needs about 500 cores. Eight relays with a fifth of the rooms come first: they have a relay's full load, and show whether the scripts work and how large a generator must be.

**The first two are missed, and the third is met.** Forty relays take the rush and come through all eight faults, with slow joins and some late resumes. The runs found ten ways in which the cluster fed an overload.

## The rehearsal that collapsed on one machine

At 1/14 on 40 relays and 32 cores, the relays took 15 cores and the generators 7 with about 4,500 people in, and 8 were idle. Eight seconds later the relays had 26, the generators 3, and it stayed so.
Shards run ten nice levels ahead, so one full moment starves the generators. Their silent people then cost more: in a smaller run with stopped generators, a relay took 1.5 times the CPU and sent 1.7 times the packets. With cores to spare, that ended within 5 s of their return.

**Wrong guess:** that the generators had too few threads. They did, at about one for each busy core, but twice as many collapsed alike. The rehearsal now gives them three tenths of the cores for themselves.

**That has not been run at 1/14.** A quarter of it, with ten relays on eight cores, took the rush with joins of 0.55 s at p99. But its generators had only two cores, fell 1.3 s behind during the faults, and left it with no verdict.
By the figures above, 1/14 needs about 26 cores before any fault, so 32 probably cannot carry it.

## The machines

They are EPYC virtual machines, joined by a tunnel that uses their own cores. A relay's share of `peak` is 56,000 packets a second out, and nearly as many in. Most tunnels began to drop at 75,000 to 100,000, and the worst at 45,000. A full one holds packets for seconds.
The host took 0.3 to 1.5 of a relay's 8 cores at the median, and 3 to 5 from a few in every run. So I borrowed a fifth more machines than I used, and left out those that lost most time in a probe of 12 s. That predicted it only roughly.

Three clusters of six relays, side by side, took a relay's full share of the rush, once each:

| Machines | Pairs' joins, p99 | |
| --- | --- | --- |
| **As they come** | 0.80 s | One tunnel overflowed for 4 s. |
| Relays at nice 12, behind the tunnel | 5.3 s | One generator stalled, so this says little. |
| Idle cores kept spinning, to save the cost of waking them | 24.6 s | The host then took a steady tenth of every core. |

## The runs

| Run | Build | Relays | Store | What happened |
| --- | --- | --- | --- | --- |
| 0 | 5940b2a | 8, with 1/5 of the rooms | embedded | Two starved relays gave their rooms to the rest, whose tunnels overflowed. 22,237 moves. |
| 1 | 5940b2a | 40 | embedded | Joins stalled after 13 s. Only 40,000 ever got in, and the store lost its quorum for good at the first fault. |
| 2 | 9d0c751 | 40 | apart | Joins stalled after 25 s, at 50,000. Stopped after the first fault. |
| 3 | 85e1173 | 40 | apart | All 74,000 got in at 2,000 a second, with store calls at 25 to 45 ms. Collapsed within 25 s of the first fault. |
| 4 | f6f770d | 78 | apart | Came through all eight faults. Without five generators that fell behind, resumes took 2.7 s at most, and at p99 joins took 1.0 to 1.4 s and changes 149 ms. |
| 5 | 3357e40 | 40 | apart | Came through all eight faults: see [the figures](../docs/performance.md#forty-relays). |

Runs 2 to 4 name their last change, which was on a slightly older base, without tickets. In runs 1 to 3 the generators could not finish, so there is no report. Three more starts were wasted on a start time that was too near.

**A store apart is easier than the question,** and so are 78 relays. Its three nodes were drained, and each fault of the leader also hit a relay. Embedded members have not been run since run 1.

### What fed the overload

Each fix has a test that shows its own effect. At full size they went in by groups, on other machines each time, so **no fix's own share there is known.**

| Seen in | Cause | Fix |
| --- | --- | --- |
| 1 | 35,000 waiting clients each dialled twice a second, for ever. | After three `unavailable`s, a client with no connection dials every 3 s. Run 2 had 19,000 refusals a second for 21,000 who waited, against 70,000. |
| 1 | A node's queue for the store was first come, first served. Each change waited its full 1.25 s, and a redirected client queued again. The store wrote as many bytes as when healthy, for a seventh of the joins. | An owner's joins and the API's changes go first. A backlog is served newest first. |
| 1 | Each member's first check of its disk was due within the rush. That it began the stall is a guess from the times. | A routine check waits for a lull. |
| 0, 2 | A mirror call times out after 200 ms, is served all the same, and is repeated: 30,000 failures a second. | Calls to a standby are throttled while most time out. |
| 2 | A relay that missed two pings ranked low, so all its neighbours swapped their standbys, and back. Written keys went from 8,500 to 19,000 a second. | No balancing away from such a relay. One that has warned of stalls gets 750 ms. On a slow store an owner balances four rooms a second. |
| 2 | Sessions that their clients had given up drew 25 probes a second. | Six, after 4 s without a reply. |

The store was not the limit when apart: the rush is 1,700 writes a second, which took 23% of the applying thread.

### The collapse at the first fault

In run 3 the host starved three relays and two generators, so 37 relays sent 74,000 packets a second each. The first death took some past their tunnels. Their late replies proved complaints, 660 rooms a second moved to relays that were nearly as full, and each move cost keyframes, repairs and handshakes.
Packets rose from 2.5 to 4.4 million a second, of which 0.4 were media. In run 2's profile, the control channel's repeats and the probes were the largest parts beside it. [One rule](common-overload.md) now meets that in place.

Run 4 sent 30 packets a second to each person throughout. All 578 of its violations of resume were on the five generators that fell behind, which I left out only after I had seen the result. Witnesses convicted two resends of leaving 0.9 and 2.3 ms late, within 50 ms of each other.
[Another entry](two-late-resends.md) looks for the cause.

### Forty relays with that rule

In run 5, 18 relays were overloaded just after the first fault, and none 15 s later. Packets stayed at 2.2 to 2.4 million a second, of which 1.5 were media, and the mean round trip at 51 to 63 ms. From 20 s on, complaints moved under 8 rooms a second.
Its machines were others than run 3's, and it had 76 generators for 68, so not all of the gain need be the rule's.

One generator fell 1.6 s behind, and had 631 of the 706 late resumes. I left it out only after I had seen that. The other reports list 66 of their 75, all from the first fault, which killed the store's leader and a relay together.
Joins were slower than on 78 relays. Late in the rush the host took 3 to 4 cores from one relay and 2 from three generators, and 125 rooms a second moved with no fault. How much rationing added to the joins is not known.

## The zone

Two zones of 40 relays would need 85,000 packets a second each, which these machines do not carry. So the first three runs had 78, and the store apart. `peak-zone` powers 26 and the leader off, with 40,000 people in.

| Run | Build | People in, 60 s later | |
| --- | --- | --- | --- |
| 1 | f6f770d | 65% | The 5,500 rooms moved within seconds. Joins then all but stopped, with store calls at 0.25 to 0.9 s. |
| 2 | 6c84f9a | 92% | Joins went on at 650 a second. |
| 3 | 7edef9f | All but 59 | They stopped for 5 s, and went on at 1,500 a second. |

The first two are one generator's share. They have no report, since `bench` kept asking the dead relays. It now avoids a node that has timed out.

| Seen in | Cause | Fix |
| --- | --- | --- |
| 1 | Every room had lost its owner or a standby. Each owner rewrote 200 a second, ahead of all joins. | While the store is slow, the cluster rewrites 600 a second of those that still have a live standby. |
| 1 | A burst of refusals shut each node's window to two changes, and it grew by a sixteenth a round trip. | It doubles once a second has passed with no refusal. |
| 1 | A token's last URL is a member of the store, and a waiting client dials all in turn. Their relays' processes took up to 4 cores. | A refused client seldom dials it. Each still does so once, after 2 s, which takes 1 to 3 cores. A `cluster-url` avoids that. |
| 2 | Clients asked for a ticket in most joins, and a read within a write copied its whole revision. | The healthy rush has 300 such requests a second, where it had 2,700. |

Run 2 also had a much cheaper applying thread, so again the shares are not known. Runs 2 and 3 had a hashed index and background watches in the store, which have since been taken out: that thread then took 11% of a member's CPU, and now takes 21%.

**Run 3 misses,** and has no verdict, since eight generators fell 54 to 72 ms behind. No acknowledged change was lost, and identical and budget held. But 9 joins failed, 50 people were refused as `full`, and joins took 26 s at p99.
Resume had 706 violations, with a worst of 26 s. Of the five that were listed, three took 5.8 s from the zone's loss, and two were from later moves. The two kinds were not counted apart.

From 7 s after the loss, relays were drained as starved, at up to 600 rooms a second, and some tunnels filled. Five cores carry 1,400 people with little to spare here. Age had 46,598 violations. Those listed came over 5 s old, which is past what a witness is asked, and none of the 265,865 that were timed had left late.

**Run 4 had 40 relays** and the rule for a common overload, on the machines of run 5 above. It misses by far, as expected of 26 such machines. The drains did end: from 5 s after the loss, at most 2 rooms a second moved as starved, and 32 for complaints.
About 20 relays were overloaded to the end, and the media that they forwarded rose from 0.8 to 1.4 million packets a second. But [relays took each other for dead](bugs/full-network-moves-rooms.md), and up to 55,000 mirror calls failed in a second.
Age had 831 violations. Those listed came 9 s old and had no witness, and none of the 242,834 that were timed had left late.

Next: admission on full networks; the applying thread, which in run 3 was up to fully busy for 6 s with the takeovers; and 12,000 requests for tickets a second while the store was slow.

## Waiting without a quorum

The slower dials also mend the outside test of that, which had measured 2.4 cores for 1,000 waiting people. In one run their cost was lost in the noise. In return the last of 220 got in 5.9 s after the store's return, where it had taken 1.1 to 3.4.
