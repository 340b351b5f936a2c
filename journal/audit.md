# The outside audit

The product's checker was written beside the product. `tools/audit` was written from the brief, the docs and the
binary. The source was read only after it had landed (8eb6739).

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

## Changes to the judge

Both came after a failed run. A gap that began just before a double fault was charged to the single fault before it
(seed 2). And a picture frozen for 4.3 s at 15% loss was charged to a fault on another relay (seed 113). Such freezes
are now counted, and are no violation: the promise is to the subscribers of the relay that failed.

## Results

At 0cdcf76, 24 seeds of 140 s, each on a 4-core virtual machine: 382 faults, 28.4 million packets, 3.8 million resends,
2.5 million reads, and 22,381 feeds moved, in 2.02 s at worst. 16 seeds passed. The other 8 ended early on the slow
rejoin, with no other violation. With its cure, seeds 1 to 3 passed with five nodes, run at once on 16 shared cores:
73 faults, 4.3 million packets, 1.57 s to resume at worst, and two members started again. The 24 seeds were not run again.

Across four machines, with 9 power losses, 6 partitions, a pause and clocks 8 days ahead or 20 hours behind: 3.0 million
packets, and 1.45 s to resume at worst. That build had the 1 s stream timeout. 5 of 392,731 resends arrived 20 to 47 ms
past their limit, where 20 ms was allowed for the network. In an earlier run, first sends were as much as 148 ms on their
way at such moments, so the network is the likely cause. Age is shown only on one machine, where none was late.

The reading against the specifications is in [specifications.md](specifications.md).
