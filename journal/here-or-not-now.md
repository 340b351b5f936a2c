# Placement says "here" or "not now", and the line says `full`

## The problem

Placement had four ways to say no, and guessed at each dial which was final. The line retried three of them with a read every 0.3 to 1 s, and in a crowd it did so for ever.
So refusals took up to 86 s in an overload, and came at once beside [an empty relay](bugs/full-beside-an-empty-relay.md). The line also ranked a dial before it knew the room, so [a reload waited behind new lessons](bugs/crowd-holds-back-a-reload.md), and it took [slow disks](bugs/slow-disks-shut-the-line.md) for a queue.

## The rule

- **Every dial rides on the next read,** unless the node owns its room. Most need no more. The rest get their rank from the record: a running lesson's write first, then a room that was sent here, then a new one.
- **The write starts from that record,** so a room is read once, however long it waits.
- **A lesson without space is in no call.** Every 100 ms the line asks the planner about the oldest of each size, and the planner holds the space that it finds.
- **After 9 s of "not now" with a store, the line stores `full`.** Time in line for the store does not count. A lesson that is sent on takes its wait along in the record.
- **No dial is held for over 100 s.**

That replaced `ErrSpaceSoon`, `ErrUndecided`, `onlyStalled`, `missesSpace`, `mayGrow`, the outlook, the belief in spent relays, the limits before a stall, and `Choked` and `UsualLimit` in the reports. `Wary` stays, as "closed just now".

**It costs** 9 s for a refusal that took none when a cluster was plainly full. A member who waits at one node learns only at the end of that wait that a roommate has got in through another, unless the first node has a part in the room.

## What waiting uncovered

The simulator found these once lessons waited. The first two had been there before, for a moment.

| Seen | Cause | Now |
| --- | --- | --- |
| A death filled a relay to 744 streams of 600. | A takeover set `Attended` for the sake of 38a3309, so an empty room that moved counted as begun, and passed every limit. | It does not. |
| So did a zone's loss, to 730. | Limits rise when a zone falls silent, and the waiting got that space before the takeovers did. | A limit leaves out the rooms that the relay backs for a silent peer. |
| A room went between two relays seven times in 0.4 s. | I blamed stale reports. It was mostly my own: the space that a node held for a room still stood when the room came back. | A choice holds for one tenure. From the wrong guess, a node still fills only its share of a peer's free space, and an owner passes a room on only after 0.3 s. Neither was measured alone. |
| A dial had no answer after 12.4 s. | I first carried the wait as a time of day, and the relays' clocks were 3 s apart. | The record has the duration. |

## The window

A write's time is the store's fixed part and its queue. A node cannot tell them apart from one call, since its own rooms are a small part of any queue.
So it keeps the quickest write of the last minute or two, beginning with its own registration. A write is slow at six times that, from 0.5 to 1.5 s. Reads and writes are paced apart.

| Tried | What happened |
| --- | --- |
| A slow write of one room shows the fixed part | In the model of a store at 30% with clients of 0.6, calls rose from 0.9 to 2.8 s. A node with few dials learnt the others' queue. |
| The quickest write, without the registration | 3.1 s. Some nodes' first write already met the queue. |
| One flag for "calls are prompt" | Once quorum reads were quick on slow disks, each let four writes begin. |
| A read lane beside the writes, always | Rejected on paper: where the store is the limit, twice the calls double each wait. It now opens only while reads are prompt. |
| Timing a call until its last room | The few rooms that lose a write take a second round, which shrank the window. |

Disks that turn slow under a running node are believed after one or two minutes. An overload that lasts so long can raise a write's time to 1.5 s.

## A jammed relay

On 90 relays with nearly full processors, joins took 26 s at p99 while 10,000 people seemed to wait nowhere. The first guess was that they bounced between relays and backed off.
The samples show them at about 20 relays, with up to 3,700 connections more than their people explain. They sat in the pacers for accepting, for TLS and for new lessons, which no gauge counts.
Two thirds of those relays' handshakes were for tickets, and most still reported space.

A relay whose pacers have had a queue for a second now says so. While a peer is as near, has space and no jam, it is sent no lesson, and its own newcomers pass the door at the price of a redirect. A handshake whose client has gone is skipped.

| `tools/rig/jammed-relay`, a join at p99 | Before | A jam after 0.3 s | After 1 s |
| --- | --- | --- | --- |
| One relay of five beside eight busy loops, 44 people a second | 3.1 s | 1.1 s | 1.2 s |
| All five short of CPU, 83 a second | 4.2 s | 5.4 s | 3.0 s |
| Redirects in that case | 199 | 591 | 362 |

Each ran once, and in the second case the generator fell 70 to 200 ms behind. The skipped handshakes were not measured apart.

The door takes a deposit for each dial's session, and gave it back at a prompt refusal. With a wait of 9 s, a full relay's door all but stopped. So a jammed relay with no space lets newcomers past it too, and time at the door counts as waiting.

| `on-the-hour`, on a crowded machine | 57ca6be4 | The wait alone | With both |
| --- | --- | --- | --- |
| Of 1,000, those with no answer in 15 s | 0, 440, 554 | 634, 790 | 0, 12, 18, 138 |
| Late frames in the running lessons | 0.1, 3.4, 20% | 14, 3.7% | 7.2, 1.2, 5.3, 10% |

The runs differ too much to say whether running lessons pay for it. They may: one who gets space after waiting has not been paced by the door.

## Results

Each ran once, on six cores of a busy machine.

| Case | Before | Now |
| --- | --- | --- |
| Disks that sync in 0.2 s, three nodes, 67 people a second offered | 4 to 7 a second | 37, with the line alone |
| Seven nodes, 111 a second offered, with the members' quicker reads too | | 110 a second from the fifth second on; waits of 2.3 s at the median and 4.6 s at p99 |
| Three nodes, 122 a second offered | | 47 to 60 a second in three builds, and 4 to 474 of 2,200 refused |
| `ROUND=1 rush-network 470 2400`, where about 700 of 940 fit: a refusal's median and longest, with a wait of 10 s | | 10.7, 12.2 s |
| With 9 s, and a second counted for each hop | | 9.6, 11.2 s |
| The same without `ROUND`, where 560 fit | | 9.2, 10.0 s |

No lesson was refused in part, and no frame was late in those three. With three nodes the limit was no longer the line: relays that share four cores and do little but joins had limits of 20 to 170 streams each, and were at them. On fast disks a lesson holds its place for less time, and all 122 a second got in.

| The model of `tools/rush`, for each person: writes, mean wait | Before | With one read for each room |
| --- | --- | --- |
| A store at 60% | 0.61, 0.38 s | 0.50, 0.21 s |
| At 30% | 0.52, 3.3 s | 0.50, 2.7 s |
| A stall of 2 s | 0.92, 0.36 s | 0.50, 0.24 s |
| Clients of 0.6, at 30% | 0.75, 7.1 s | 0.74, 7.5 s |

## What is left

- A client cannot tell a busy relay from loss, so a WebSocket that takes over 100 ms to open still costs up to six tickets.
- On one jammed core with a thousand newcomers, refusals still take up to 15 s. The wait to be accepted does not count towards the 9 s, and a lesson has 2 s more after the door.
- A lesson that runs on a jammed relay stays there, and its later members wait for TLS behind that relay's newcomers.
