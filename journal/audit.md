# The outside audit

The product's checker was written beside the product. `tools/audit` was written from the brief, the docs and the
binary. The source was read only after it had landed (8eb6739). The later rounds, from d7f1f19, a16a711, a0ca055, f12199c and 9620a41, did not read it.

This page is about its first form, with a fixed list of faults and the `--fault` flag. [Generated faults](generated-faults.md) have replaced that list.

## Design

- **Record first, judge later.** A kept record can be judged again, and tests can spoil one in each way.
- **A tap under stock pion.** An interceptor sees packets only after the link's loss, too late for the budget and
  the age. So the tap derives the SRTP keys from pion's key log, and takes times from the kernel.
- **Namespaces and a TUN device.** Cuts are routing rules, and TCP meets real loss and real back-off. Three of the
  faults below come from that back-off or backlog. The first try dropped every SYN-ACK: the kernel does not forward
  a packet for which early demux has found a socket.
- **Gaps, not faults.** `resume` looks at every gap, so it needs no list of faults on other machines.

Eight broken builds of the product each failed the right check in 50 s: 10% more tokens, 20 ms more age after a
change, one bit in a thousandth of the resends, a start one packet into the keyframe, no wait for the relay before
an acknowledgement, serializable reads, no incarnation check, and a takeover 2.6 s late.

Two later checks were tried on real builds too. `held` failed 12 of 12 calls on c26fa43. `voided` at first **passed** a build
that voids nothing, twice: the next try came 100 ms later, and hid the late write. It now leaves the room alone for 8 s and
reads it, and there is a brief cut from the store, which connections outlive. That build then failed.

## Faults found

| Fault | How it showed | Outcome |
| --- | --- | --- |
| One node's clock deleted idle rooms, and refused tokens for good. | By reading. Then on three machines: the room was gone, and 25 joins got `bad_token`. | The median of the clocks (1260be0). A restarted node still signed before it had heard the others (6991a3a). |
| A relay back within 350 ms kept its rooms, so everyone reconnected cold. | 4.5 s, in a run of a broken build whose breakage had nothing to do with it. Also seed 11. | It stays silent until the standbys have them (32da995). |
| `/readyz` was 200 while the node's store member was out of the quorum. | The next kill cost 3.1 to 4.6 s, in 4 of 32 seeds. | It asks its own member (ddf6504). |
| An abandoned API call arrived late, and undid an acknowledged removal. | 25 reads after real partitions; 2 of 32 seeds after pauses. | `Brightrelay-Deadline` (6991a3a). Callers who do not send it are [partly covered](late-writes.md). |
| A change of role did not reach a connected member's stream. | By reading. | 6ff78ae. |
| RTCP had no CNAME. | By reading. | 6ff78ae. |
| pion loses an m-line that two offers in a row had inactive. | The relay sent, and nothing played, for up to 21 s, in 4 or 5 of 32 seeds. | pion's bug. The protocol page has a one-line way round. |
| A store member could stay out of the quorum for over 25 s after a cut of 5 s. | Only once `/readyz` told the truth: 1 of 32 seeds, then 8 of 24 on other machines. | It [starts again](store.md#a-member-that-does-not-catch-up), and later [the cause was cured](store-rejoin.md). |
| A cut API connection outlived its 3 s, and delivered changes 5.5 s late. | `held`, on its second run. Keepalive does not run while an answer is unacknowledged: `ss` showed 20 of 20 such connections alive. | A user timeout (8ccca28). 8 of 30 calls before, none of 2,380 held-up calls since. |
| A node restarted with its clock 8 days ahead refused good tokens for good, until it had joined. | 1 of 1,333 sessions by chance. Then 19, restarting it behind a partition. | b159da1. None under the same faults. |
| A stream that was offered on the standby's session just before a fault can come late. | 3.62 s (seed 704) and 3.81 s (seed 11). | [Presets](presets.md) (895c810). See below. |
| When nodes are starved in turn, rooms stay on a starved one. | 5 of 6 seeds with a starvation every 8 s or so: 231 gaps, of up to 6 s. | Late after 33 of 76 starvations on 26d6907, and 0 of 37 on ed034a5. [The rest](#starvation-in-turn) ended with e734528 and 312a837: 0 of 761. |
| The client's rule to replace a standby after an unanswered ping cost a viewer its standby. | 8 feeds, up to 3.70 s: seed 3 with 5 nodes on 26d6907. Seeds 1 and 2 passed. | The rule is gone (a16a711). |
| pion ignores the RTX SSRC in `SendEncodings`, so it could not adopt a whole preset. | `ssrc_conflict`. The audit edited its answer. | The relay accepts any (a16a711). |
| A new room's reserved owner and its first real one shared epoch 1. | Seed 1031: a starved node read itself as the owner, and the first route named another. | 9946104. None in the 34 starvation runs since. |
| A damaged disk won at a restart of all nodes, and crashed two of three. | Seed 1002, 1 of 134 such faults. Two members copied it, and bbolt panicked on a garbled key that was out of order. No quorum to the run's end. | 173ad92. None in 630 such faults since, nor in 229 of one node. The damage is not drawn from the seed, so [single sectors](#results) were tried too. |
| After a power loss of all five, with one clock 20 hours behind, a new token was refused as expired. | Seed 2006, 1 of 1,178 sessions, 47 ms after that node had joined. It probably signed by its own clock; the record does not say who signed. | 964eeca. None of 3,632 sessions, through 28 such power losses of three or five nodes. |
| A change was made after 1.001 s in a pause. | Seed 3005, 1 of 1,845 held-up calls. The audit's stamp comes just before the request is flushed, so the true wait may be under 1 s. | 8fb00a9. None of 1,481 since, with the check as it was. |
| A change was stored after its deadline, and undid an acknowledged one. | Seed 6155, 1 of 857 starvations. All five nodes read the older name again. | f12199c. None in 799 starvations since, which [proves little](#the-write-after-its-deadline). |
| After a pause, a packet that was dropped and then repeated by its publisher got too young an age. | Seeds 6099 and 6416: 14 resends, 12 to 54 ms late, and not counted as in the gap. | d641564. None in 797 short pauses since, which [proves little](#the-packet-that-came-twice). |

A wrong guess: closing the connection of an abandoned call seemed enough. On a paused node, 0 of 100 closed calls took
effect, against 100 of 100 left open. A partition then delivered requests well ahead of their FINs.

### The slow rejoin

The member's streams are up, with 4 to 20 MB unread from the leader, and its reads time out. The guess was that raft
answers each heartbeat reply in its probe state with another copy of the missed entries, and every linearizable read
makes a heartbeat. Cuts of the leader of five, under about 90 changes and 300 reads a second:

| Build | Cuts not mended in 14 s |
| --- | --- |
| As it is | 7 of 16 |
| Streams time out after 1 s, not 5 s (other machines, as are the next two) | 10 of 15 |
| Heartbeats thinned out after a bulk write | 6 of 16 |
| Both (8612ece) | 7 of 22 |

None cures it, so none was kept. What worked then was to have the member copy an image, as it does at a start.
The guess was [proved later, and cured](store-rejoin.md).

### The stalled offer

In seed 11 a viewer at 15% loss connected to a new standby just ahead of three others. That socket then delivered nothing for
5 s, and the owner was killed after 2 s. She took the takeover from the standby's media, and her other streams played, but
those three began only once TCP had recovered. In seed 704 the relay's messages did arrive, and two streams began together after 3.5 s.
So there her answer was probably the one that stalled; the logs do not show offers. A ping to find such a stall needed
2 to 3 s, and did harm of its own. Presets name every member's streams in the first offer.

Chance seldom shows it: "kill, at a new standby" was late in 0 of 262 faults on 26d6907 (worst 2.40 s). So a variant stalls the TCP. That was
late in 30 of 40 (worst 9.16 s), then in 0 of 55 with presets (worst 1.22 s), and in 0 of 107 without the ping (worst 1.58 s).

Seed 220 (3.14 s) is a relative. A route that named a new standby sat in TCP for 5 s, so one publisher took the cold path,
which has no time limit. The former standby had told it `elsewhere`, with no newer route. The audit's client waited for that socket's
end, and so still counted as having a standby. It now ends a session at its error.

### Starvation in turn

The third round was late after 11 of 365 starvations in turn, in 3 of 12 runs: 38 feeds. The worst that the judge listed took 9.97 s. In each of the three, a node took one
straggling room 4 to 5 s into another's starvation, and was itself starved 1.0 to 1.3 s later. By its log it then took no starved owner's rooms for a minute, and
the gaps that the judge listed lie in that minute. The promise excepts this. The judge does not, since only the logs can show it. None of the 105 starvations among other faults was late.

The fourth round was late after none of 761 in turn, and none of 96 among other faults. The worst took 2.33 s.

### The write after its deadline

One writer renames a member, and gives each try 300 ms and a deadline. In seed 6155, with one node starved to 2%, a try of name 617 got no answer.
Its deadline was at 86.807 s. Its repeat was acknowledged at 86.865 s and name 618 at 86.869 s, and a read showed 618 at 86.93 s. From 87.094 s all nodes read 617.
The store's log has these transactions on the room, in order:

| Name | On revision | Outcome |
| --- | --- | --- |
| 617 | 12856 | Stored: the repeat. |
| 618 | 12864 | Stored. |
| 617 | 12856 | Refused, so the voiding worked. |
| 617 | 12865 | Stored. |

So a node lost its compare-and-swap, and tried again on a revision that was made after the deadline. The record does not say which node got the try.
We blamed the retry loop, wrongly. As f12199c explains, the time left was read from the clock and then given to a timer, so a pause between the two extended the deadline.

The fifth round had no such write in 799 starvations, 797 long pauses and 797 short ones. At the old rate of 1 in 857, an unfixed build would pass
that many starvations 39 times in 100, and that rate rests on one event. About 2,600 clean ones would bring it to 5 in 100.
So the runs show no harm from the fix, and are weak evidence that it works.

### The packet that came twice

A relay that wakes drops the packets that have waited too long: in both runs it kept those of up to 299 ms, and none of 310 ms or more. It then asks the publisher for
the gap, and dates the repeats by the first later packet, as for any loss on the uplink. But these had reached its kernel earlier, and the promise counts from then.
Both times the first packet that it kept was a plain repeat of an earlier one, which d641564 names as the cause.
It takes a pause just long enough to drop packets and too short to lose the room. Seed 6099 met it before its first fault, by the timing in the audit's own pause to copy a disk.
Twenty runs of short pauses were then added, and met it once in 1,014.

The fifth round had no late resend in 797 such pauses, nor in four of 0.31 to 0.4 s across machines. At that rate an unfixed build would pass 46 times in 100,
so this too is weak evidence.

### Lessons that left a sound relay

The cause was the audit's own pause of each node to copy its disk. A store allocates two logs of 64 MB ahead, and since they have no holes, `cp` read
all their zeros into the page cache. That took 17 to 23 ms when the memory had just been freed, and 166 to 279 ms when it had not, probably because a
virtual machine's host must first supply it. A relay is taken for dead after 350 ms.

| Evidence | Result |
| --- | --- |
| The fifth round's output | The 40 moves were in 15 of the 20 first runs on a virtual machine, and in none of the 108 other runs. The four runs with 5 to 7 moves reached their first fault after 18 to 23 s, where 11 to 13 s is usual. |
| Kept logs of runs with such moves: seeds 1031, 6155, 6409 and 6410, with 5 moves | Each has takeovers with the cause `dead` before its first fault. The 26 kept runs without such moves have none. |
| The two of those with a record | The nodes fall silent in the order of the copies, for 0.14 to 0.38 s. Each lesson left a node that was silent for 0.34 or 0.35 s, 0.32 or 0.33 s after that began. |
| 40 pauses with `cp`, timed | 18 to 377 ms, median 134 ms. Those of 347 and 377 ms each moved a lesson. |
| `cp` delayed by 0.3 to 2 s, in 5 runs | 31 moves. These and the two above came 0.32 to 0.49 s after the owner's pause began, each with a `dead` in the new owner's log. |
| 40 pauses that copy only what was written, in runs that alternated with those of `cp` | 15 ms at most, and no move. |
| That copy delayed by 0.15 to 2 s, in 5 runs | No move up to 0.31 s. Then 19, all charged to the pauses. The worst resume took 1.11 s. |
| 12 of the 15 seeds again, on 95a8af3 | 356 faults, pauses of 9 ms at most, and no such move. 11 passed, and [seed 7001 failed](#too-few-cores). |

The fifth round's own 40 cannot be tied to a pause one by one, since a run that passes keeps no record. The judge now lists such moves. The new copy has not run on a fresh virtual machine.

The old guess was right about the pause, and too narrow about the cold machine: 11 of the fourth round's 44 came in later runs, and the two timed above on a machine that had run for hours.
We first meant to record the pause as a fault. That would have loosened the judge, since a fault restarts the clock of a gap, and excuses any move from its node however short it was.

### Too few cores

Seed 7001 failed `resume` in 5 of 5 runs on 3 cores of a busy machine (load 50 to 70 on 32 cores), two of them with the audit as it was before the new copy. Pictures were missing for 3.0 to 12.4 s.
On 6 cores it passed with a worst resume of 1.62 s, and kept 4.25 of them busy. The failed runs had 41 to 158 `paused` messages, and that one had 3.

Only the first failure was traced. As a node started, the audit's publishers fell up to 144 ms behind their clocks. A sound relay then paused video in five rooms at once, presumably taking the delay for a queue.
It gave one viewer her seven streams back one at a time, and two were still paused 5.3 s later, when it was killed.
The audit notes only stalls of over 100 ms, and saw 0 to 3 in these runs. So a run that is short of CPU throughout can fail where it should be inconclusive. The judge was left as it is.

### Flipped bits

The audit's two faults flip a bit in every name on one stopped disk. On f12199c, which has no checksums, seed 9101 failed `stored` with 9,660 wrong reads, at all nodes.
Seed 9100 passed on that build with two of each fault, presumably since the bad disk was never the most complete one. So a short run can miss it.

A script, which is not in the repository, tried single records on 9620a41. It started three nodes on loopback with 20 rooms, and flipped one bit of one member's name or one room's id,
in every copy of it in one database. It kept reading that room and the list at all nodes, and in half the tries changed the room through the damaged node.

| The node was | Tries | Wrong reads | The disk was mended unaided |
| --- | --- | --- | --- |
| Stopped | 40 | 0 | 40, within 1.6 s |
| Stopped with all others, and started first | 40 | 0 | 40, within 2.9 s |
| Running, watched for 4 or 25 s | 56 | 0 | 27, within 1.9 s |
| Running, and after 3 s the others restarted in turn, twice | 40 | 0 | 24 before any restart, 10 after one or two, and 6 not at all |

That is 220,000 reads. Every cluster was ready at the end, and no sound node's log spoke of damage. On f12199c both tries with all nodes restarted served the bad record.

The script wanted a clean disk, so it failed 35 tries with a running node. Those nodes logged nothing, though they were asked for that very room, and `backup --from-disk` named the bad record
on the one disk that we tried. Who led the store did not explain it. Presumably a node's reads need not go to its own member. The docs promise a new start only of a member that reads the record,
so this breaks no promise, but such damage can lie unnoticed until the node restarts.

### Media after a removal, across machines

In seed 9202 a guest's removal was acknowledged at 217.259 s, and her media kept arriving until 217.307 s. The judge names the first packet past its allowance, at 217.291 s.
No packet arrives before it leaves, so the quickest one bounds the offset between the capture's clock and the tap's. By that bound her last packet left the relay's machine by 217.246 s.
For all who were on that relay, the time from its device to the tap rose from 2 to 81 ms within 0.25 s, and fell back in 0.1 s. The resends that the judge listed as late at the tap are of that moment.
The run stays counted as failed, and the judge was left as it is.

## Changes to the judge

Both came after a failed run. A gap that began just before a double fault was charged to the single fault before it
(seed 2). And a picture frozen for 4.3 s at 15% loss was charged to a fault on another relay (seed 113). Such freezes
are now counted, and are no violation: the promise is to the subscribers of the relay that failed.

The second round loosened nothing in the judge. In seeds 214, 239, 404 and 406 a picture had been still for 0.5 to 1.5 s
when a double fault came. The judge charged the whole gap, up to 10 s, to the single fault before. A double fault now waits
3 s, so such a gap has its full time, and none was seen in the 38 runs since.

The first failure of `held` was ambiguous: Go's pool keeps connections that never made a call, and those may live 15 s. That was our
first guess at the cause. With one used connection for each call the failures stayed, and were the product's.

A hole in the judge was closed in 9aceb43. The third round loosened nothing. It fails a first offer without a preset and a relay that declines compression, and mended the capture twice:

- It saw nothing on a TUN device, and judging with empty captures passed. That is now inconclusive.
- A packet that lay unread during a step of the clock was misdated by that step. Four resends of 0.13 to 0.15 s so failed `age` in seed 2002, which stays counted as failed.
  A stamp now takes the later of its two possible times, unless that is still to come. A run with over 100 steps then passed.

Since the pauses to copy disks are recorded, one of 250 ms or more explains a move from its node. A long freeze on that node then fails `resume`, where it was only counted.

## Results

The sixth round's figures, all of 9620a41, were 34 passes in 36 runs, with a median resume of 0.5 s and a worst of 1.90 s. Its seeds, 9001 to 9033, 9201 and 9202, were fixed before their runs, and seed 1 was added near the end.
Every run is counted, and the judge was not changed. The two faults with flipped bits were added before the runs on one machine. They make a round 25 faults, which is about all that a run has time for.
The runs made 1,017 faults, and checked 78.3 million packets, 11.3 million resends and 6.6 million reads. On one machine there were 23 or more faults of each of 26 kinds.
No resend was excused as in the gap, and no lesson left a relay that no fault hit. The longest pause to copy a disk took 29 ms.

Seed 9202 [failed](#media-after-a-removal-across-machines). Seed 9026 was inconclusive: it got through only 21 faults, without the long pause, and shared its cores with the script that flips bits.
Seeds 9001, 9006 and 9016 shared theirs with a benchmark for two minutes, and passed.

In 1,192 starts of a member on one machine, the logs called a disk damaged 176 times, each in a fault that had damaged it: all 92 with flipped bits, and 84 of 96 others.
That damage leaves each file alone one time in three, and may hit unused bytes; the other 12 were not traced. No member had to start again while it ran.

Across machines it made 14 power losses of one node and 10 of all, 11 partitions (5 one-way), 7 pauses and 5 spells of a stepped clock, two of them from a power loss of all.
After three other such losses, one disk had a bit flipped in each name. Captures timed 1,128,399 of 1,129,601 resends, and the oldest had 2.1 ms left.

The fifth round, all of f12199c, had seeds 7001 to 7128 and 7201, and the same rules:

| Runs, with 3 to 5 nodes | Passed | Faults | Packets | Resends | Reads | Worst resume |
| --- | --- | --- | --- | --- | --- | --- |
| Seeds, as `make audit` runs them | 64 of 64 | 1,660 | 117.3 M | 17.0 M | 10.1 M | 2.58 s |
| `--duration 17m` | 1 of 1 | 125 | 9.8 M | 1.8 M | 0.6 M | 1.97 s |
| `--fault starve --fault pause --fault "pause, wake in the takeover"` | 63 of 63 | 2,185 | 121.0 M | 17.4 M | 10.0 M | 2.30 s |
| `--cluster`, 8 minutes, one fault at a time | 1 of 1 | 21 | 5.2 M | 0.8 M | 0.3 M | 1.19 s |

18 runs shared 12 EPYC cores, three at a time, and 110 shared 8-core EPYC virtual machines, two at a time.
The `--cluster` run had three virtual machines of 2 cores, which met power loss, partitions, pauses and stepped clocks. It passed both at the tap and with captures.

All 129 runs passed. They made 3,991 faults, and checked 253.4 million packets, 36.9 million resends and 21.0 million reads.
On one machine there were 69 or more faults of each of 23 kinds. No resend was excused as in the gap. 40 lessons left a relay that no fault hit, all in a machine's first runs, [probably in the audit's own pauses](#lessons-that-left-a-sound-relay).

Across machines it made 6 power losses of one node, 5 partitions (2 one-way), 7 pauses and 3 spells of a stepped clock. Captures timed 823,882 of 824,180 resends,
and the oldest had 3.9 ms left. At the tap the oldest was 4.6 ms over, within the 20 ms allowed for the network. Overlapping faults across machines and stalled TCP were not repeated.

The fourth round, all of a0ca055, was run by the same rules:

| Runs, with 3 to 5 nodes | Passed | Failed | Inconclusive | Faults | Packets | Resends | Reads | Worst resume |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seeds, as `make audit` runs them | 81 | **1** | 0 | 2,103 | 150.1 M | 22.1 M | 12.9 M | 2.26 s |
| `--duration 20m` | 2 | 0 | 0 | 315 | 22.1 M | 3.2 M | 1.9 M | 2.35 s |
| Only kills at a new standby | 8 | 0 | 0 | 169 | 15.5 M | 2.2 M | 1.4 M | 1.34 s |
| The same, TCP stalled | 7 | 0 | 0 | 152 | 13.4 M | 1.8 M | 1.1 M | 1.20 s |
| Only second kills, in a takeover or a rejoin | 7 | 0 | 0 | 128 | 13.5 M | 2.3 M | 1.1 M | 1.17 s |
| Only starvation, every 6 s or so | 24 | **1** | 0 | 761 | 47.9 M | 6.3 M | 3.6 M | 2.33 s |
| Only damaged, old and empty disks | 9 | 0 | 0 | 193 | 12.7 M | 1.8 M | 1.3 M | 1.08 s |
| Only "kill all, one disk damaged" | 1 | 0 | 24 | 456 | 30.9 M | 4.1 M | 3.5 M | 1.21 s |
| Only pauses of under 1 s | 0 | **1** | 19 | 1,014 | 38.2 M | 5.5 M | 3.6 M | 2.11 s |
| `--cluster`, one fault at a time | 1 | 0 | 0 | 22 | 5.1 M | 1.0 M | 0.3 M | 1.57 s |
| `--cluster --overlap` | 2 | 0 | 0 | 39 | 8.3 M | 1.3 M | 0.7 M | Not timed |

The inconclusive runs had no violation: their one kind of fault left `resume` or `held` nothing to check. The failures were seeds 6099, 6155 and 6416, above.
Of 188 runs, 142 passed, 3 failed and 43 were inconclusive. They made 5,352 faults, and checked 357.8 million packets, 51.5 million resends and 31.4 million reads.
On one machine there were 95 or more faults of each of 24 kinds. 44 lessons left a relay that no fault hit, 33 of them in a machine's first runs.

Across machines it made 13 power losses of one node and 28 of all, 13 partitions (5 one-way), 4 pauses and 3 spells of a stepped clock. At each power loss of all,
one clock was 20 hours behind or 8 days ahead. Captures timed 2.21 million resends, and the oldest had 3.3 ms left. At the tap alone seed 6202 fails, with 3 resends 22 to 43 ms late.

Apart from the runs, one sector with live data in a stopped member's database was garbled or zeroed, and the member was started alone.
It called the disk damaged in 1,050 of 1,050 tries, and did not with the sound disk.

The third round, over a16a711, a557879 and 9946104, failed 8 of 115 runs:

| Runs, with 3 to 5 nodes | Passed | Faults | Packets | Resends | Reads | Worst resume |
| --- | --- | --- | --- | --- | --- | --- |
| Seeds, as `make audit` runs them | 80 of 82 | 2,155 | 149.2 M | 20.7 M | 12.9 M | 2.24 s |
| `--duration` of 20 to 22 minutes | 3 of 3 | 531 | 34.2 M | 4.4 M | 3.0 M | 1.77 s |
| Only kills at a new standby | 4 of 4 | 91 | 7.8 M | 1.0 M | 0.7 M | 1.52 s |
| The same, TCP stalled | 5 of 5 | 107 | 9.6 M | 1.3 M | 0.8 M | 1.58 s |
| Only second kills, in a takeover or a rejoin | 4 of 4 | 73 | 7.2 M | 1.1 M | 0.6 M | 1.13 s |
| Only starvation, every 6 s or so | 8 of 12 | 365 | 23.2 M | 3.3 M | 1.6 M | **9.97 s or more** |
| `--cluster`, one fault at a time | 2 of 3 | 83 | 17.1 M | 2.8 M | 1.3 M | 1.57 s |
| `--cluster --overlap` | 1 of 2 | 38 | 6.5 M | 1.0 M | 0.5 M | Not timed |

Its seeds were fixed beforehand too, and no failed one was run again. Two runs are not in the table: a trial of 12 s, which was
inconclusive since `held` had nothing to check, and one across machines that was stopped after 20 s for a mistake in its list of faults.
On one machine no resend left late, and 3 lessons left a relay that no fault hit.

Across machines it made 37 power losses of one node and 16 of all, 41 partitions (20 one-way), 13 pauses and 14 spells of a wrong clock.
At the tap 10 resends were over the 20 ms allowed for the network, and the captures cleared them all. In the three runs that no misdating touched,
captures timed 1.57 million resends, and the oldest had 3.6 ms left. The first run's captures were empty.

The second round, each seed alone on an 8-core virtual machine but for two:

| Commit | Seeds passed | Faults | Packets | Resends | Reads | Failures |
| --- | --- | --- | --- | --- | --- | --- |
| bb18165 | 45 of 48 | 1,116 | 71.2 M | 10.8 M | 5.9 M | 214, 220 and 239, all `resume`, as above |
| a49b3fe | 28 of 30 | 687 | 44.4 M | 6.7 M | 3.7 M | 404 and 406, likewise |
| b159da1 | 24 of 26 | 569 | 38.9 M | 5.7 M | 3.2 M | 11 and 704, the stalled offer |

With a long run of 205 faults, that is 2,577 faults: 133 to 145 of each of 18 kinds, and 65 starvations. The worst resume of a
run that passed was 2.71 s. One resend left late, and its relay had counted it. 26 lessons left a relay that no fault hit, all in each machine's first run. The likely
cause is the audit's own pause of each node to copy its disk, on a cold machine. Those records were not kept.

Across machines, a cluster of three and one of five met the same faults in four runs, over all three commits: 81 power losses,
44 partitions, 8 pauses, and clocks 8 days ahead, 20 hours behind, or stepped by 0.3 s. In one run the faults overlapped: during a
takeover, during a rejoin, and all nodes at once. About 140 changes a second put every fault just after an acknowledgement.
No acknowledged change was lost in 1.8 million reads, and none of 22.5 million packets differed.

12 of 3.4 million resends arrived 20 to 72 ms past their limit, where 20 ms was allowed for the network. For ten of them, audio through the same
relay took 20 to 120 ms just then, where 2 ms is usual. For five, a separate UDP echo to that machine was slow too; the other echoes had died
in the power losses. So the network is the likely cause, and proved for none.

The first round ended at 0cdcf76 with 24 seeds, 382 faults and 28.4 million packets. 16 seeds passed, and 8 ended early on the slow rejoin.
The reading against the specifications is in [specifications.md](specifications.md).

## The seventh round

Failover was redesigned, and the audit's client knew only the first release's protocol. Each fault also waited until every client had its standby, which
excused the product in just the moments that the promise now covers. The new client was written from the protocol page alone. The old one stays, as `direct`.

**Options.** A client that ignores routes would stay on a cut-off relay, but the promise trusts clients, so that would prove nothing. People who stay are honest, and their links reach only
that relay. For a full disk, a small tmpfs would not bite until the database outgrew what it allocates ahead, so a file size limit of zero fails every write at once. For a slow store, the members' processes are stopped in turn with running.
One run had three members on a real disk of 150 operations a second: no resume was late (worst 1.46 s), but `/readyz` flapped for 25 s under the audit's load, and the run counts as failed.

There were 27 runs on nine builds from da7ae4d to 4c3f367, with seeds 1 to 30, 3 to 5 nodes and 8 virtual cores each. Five passed. They made 472 faults, and checked 87.7 million packets, 14.9 million resends,
5.0 million reads, 20,022 sessions of removed members, and 13,515 moves of a feed between clients with standby connections and 6,719 with a direct one. The runs' median resumes were 0.12 to 0.62 s.

| Fault | How it showed | On 4c3f367 |
| --- | --- | --- |
| A standby that had missed a removal welcomed that member's socket. It sent no media. | Seeds 2, 3, 5, 8, 11, 12 and 14. | None in 23,985 tries since f153978. |
| The page's guessed epoch could be too high, and a client then ignored every real route, with no standby for good. | `recovery`, seeds 4, 7, 8, 10 and 12. | The page has a rule for confirming a guess (d5d42f2). |
| An owner that was cut from the store and its first standby kept a room for 20 s and then ended the call. Nobody took it. | 15.9 s without media, until the cut ended. Seeds 12 and 19. | None in seeds 28 and 30 (10a73e9). |
| A change was pending for over 30 s. | Up to 35.4 s when the room moved again, and 30.9 s otherwise. Seeds 12, 17, 18, 19 and 22. | 28.6 s at most (10a73e9). |
| A paused former owner forwarded a removed member's media when it woke. | Seeds 21 and 30, 26 sessions. | Open. |
| An owner that was cut from its people and its first standby kept a room. | Seeds 26 and 29, and two small runs. Up to 5.9 s. | Open. |
| An attach that was refused for lack of the store ended a working connection, as the page says that any error does. | Seeds 23 and 29. Up to 6.9 s. | Open. |
| A connection that was offered while its standby was cut off stayed dead until `reopen`, 5 s later. Stock pion may have stopped its checks by then. | Seeds 23 and 29. Up to 4.1 s. | Open. |

In seed 22 a picture froze for 3.6 s, with 15% loss and round trips of 190 ms on both links, on a relay that had been cured 7 s before. The judge charges that to the fault, and was left so.

**That the drills can fail.** A copy of the audit that took `pending` for an acknowledgement failed `removed` 4 times and `budget` 546 times in one long cut. At first it passed: the cut
was one-way, and the old owner had learnt of the removal and applied it. The long pause at first proved little too, since clients gave a silent owner up after 4 s and the relay gave them up after 30.
With people who wait, and a waking at 26 to 29.5 s, it found the fault above in its first run.

**The audit's own errors,** each of which failed runs that stay counted as failed:

- RTX that came ahead of its offer was read as a packet that nobody had sent (seeds 1 to 3). The tap now describes it once the offer comes. That showed that pion plays a stream which no offer has named, so the tap keeps those from it.
- `replaced` was charged though the drill had started a second device (seeds 11, 12, 14 and 16).
- A room counted as deserted though its follower had not yet joined (seed 11).
- Direct clients were timed when the owner lost its first standby too (seed 29, 3.7 s). They have a session only with that one, and were never promised more.

Two rules of the judge are new. A fault on a room's next owner restarts the 3 s of a feed that was not yet late. `held` was left out of any run in which no change was held up. A reviewer found that too loose, and a run whose own long pause held nothing up is inconclusive again.

## The eighth round

The seventh round's faults were fixed, and the same seven runs were then made on three builds, with new seeds each time.

| Build | Passed | Failed | Inconclusive |
| --- | --- | --- | --- |
| 76a0785 | 5 | A resume of 3.06 s. A paused member stayed out of the quorum, which had [a cause in etcd](store-rejoin.md#tcps-back-off-on-rafts-streams). | |
| 21366a7 | 5 | Four feeds of one member took 3.07 to 3.23 s. | 1 |
| 1bb331e | 5 | One change of 196 was pending for 30.1 s, in "no TCP for long". It was not traced. | 1 |

Both late resumes came about 4 s after another fault. A member had asked for a new connection with the first standby, and an offer or a dial then stalled in TCP for 3 s or more.
That is the cause which [the browsers showed](browser-sdk.md#faults-before-the-standbys-are-warm-again) too.

One more `hurried` run, on 431b0c3, had 64 late feeds after 4 of its 62 faults, and 17 lessons left a relay that no fault hit. Its machine may have been slow. Only the worst fault was traced, the fourth cut from people in a row.
A member's connection with the next relay had been offered while that relay was cut off, and never came up. The audit's client sent `reopen` to an owner that had just been replaced, and would have asked again only after 5 s.
It then gave the dead connection 2 s more. A standby could instead ask for a new connection by itself once its cut ends, since it knows which of its connections never came up. That is untried.

The last runs with the list of faults, on 1bb331e and 431b0c3, each on 8 virtual cores:

| Seed and faults | Faults | Resumes | Median | Worst | Result |
| --- | --- | --- | --- | --- | --- |
| 300: all | 40 | 1,106 | 0.40 s | 1.43 s | Pass |
| 301: `hurried` | 42 | 1,708 | 0.53 s | 1.46 s | Pass |
| 302: `hurried`, 5 nodes | 41 | 1,178 | 0.49 s | 1.61 s | Pass |
| 303: `drills` | 10 | 96 | 0.41 s | 1.05 s | Pass |
| 304: `drills`, 4 nodes | 10 | 136 | 0.30 s | 1.00 s | Pass |
| 305: `partial` | 8 | 110 | 0.22 s | 1.45 s | **One change was pending for 30.1 s,** where 30 s are promised |
| 306: `partial`, 5 nodes | 4 | 0 | | | Inconclusive, as only direct clients moved |
| 401: `hurried`, on 431b0c3 | 62 | 2,478 | 0.58 s | 7.69 s | **Late** after 4 faults |
| 402: all, on 431b0c3 | 30 | 804 | 0.38 s | 1.31 s | Pass |

With four runs on slightly earlier builds, 6 of 317 `hurried` faults had a late resume.

## Rounds with the excuses taken out

Of the first 35 rounds with the stricter judge, on builds from 59cd8ac to a378329, 29 passed. One showed [the small budget's bug](bugs/small-budget-resumes-late.md), two [a mistake in the judge](loosened-checks.md), and three were stalled.
They were too few to give a rate. On a quiet machine, 27 of 180 rounds on 4f52032 failed.

| Check | Seeds, less 740000 |
| --- | --- |
| `unrepaired` | 1, 3, 9, 20, 24, 26, 29, 34, 38, 49, 59, 75, 78, 81, 91, 106, 136, 151, 177 |
| `freezes` | 63, 70, 84, 94, 177 |
| `resume` | 37, 43, 70, 170 |
| `budget` | 170 |
| `recovery` | 122 |
| Inconclusive | 8, 46 |

The `budget` violation came in 6 of 30 rounds once its episode was played alone, with other seeds for the links. The failures of `resume` in 37, 43 and 70 were not traced.
Seed 740301 once had both direct clients play nothing of a reconnected member for 11 s, after a cut of 18 s. TCP's back-off is a guess.
