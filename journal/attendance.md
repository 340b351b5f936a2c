# Attendance and events

[Books](books.md) have since replaced the estimates and checkpoints that this page describes.

## The problem

A tutoring company bills by who attended, and nothing told it. The goals: times right to 3 s, no leave for a reload or a failover, no event lost through a relay's death,
a deletion or a day without the receiver, and no further load on the store's one applying thread, which is what limits a rush.

## Who knows what

My first idea was to follow the record's list of clients, since joins and leaves already write it. That is right for joins and wrong for leaves. A laptop that is shut stays listed
until its connection times out, and a tutor who then ends the lesson would be billed for the wait. So there are two halves:

| Half | Where it runs | What it does |
| --- | --- | --- |
| `Track` | In every write, on any node | Opens a stay for a new client, or a member who is let in. Notes when the record bars one. No caller has to remember it. |
| `Observe` | In the owner's upkeep | Ends a stay at the member's last packet. It is the write that drops the client anyway. |

A deletion in mid-lesson therefore leaves the record to the owner for one more round.

## Evidence

The first `Observe` knew only when each member was last heard, and billed a five-minute absence in an outage of the store. The second kept spans, but only for one tenure,
and took joins and moves for presence. That [billed absences too](bugs/absences-billed-as-exact.md).

| Question | Answer | Why not otherwise |
| --- | --- | --- |
| Who keeps spans? | The owner and the standbys, across moves. The owner mirrors its own, with the times that it has watched. | The store may be down just when they are needed. |
| On which clock? | The cluster's time of day. | Ages come out a little different each time, so evidence that came twice looked new. |
| What if nobody watched? | A standby is believed for 21 s of silence. Otherwise the visit is estimated. | A longer silence may be only the standby's connection. |
| When does a slow join's visit begin? | At the join, if that client's first packet comes within 15 s. | With 3 s, a slow join makes an empty visit and a second one. Moving the start would rename its events. |
| And after an admission, or a failed join? | The empty visit stays, and a later packet begins another. | Neither shows that anyone is there. |
| Who ends a visit? | The owner, unless the room has none or 100 visits are waiting for it. | Another node cannot know who came back in an outage. |

The record says up to when it has taken the spans in. A room that is deleted and made again at once needs that mark too, or it inherits them.

## What needs a write

| Case | Without `webhook-url` | With it |
| --- | --- | --- |
| A join, a leave | None more | None more |
| A leave becomes final, after 15 s | None: the next write does it | One, shared by those who left together |
| An open stay is stored again | Each 2 hours | Each 15 minutes without another write of the owner's |

I wanted `member.left` with no write: the owner would send it once 15 s had passed. But an owner that is cut off would then report the leave of someone who has rejoined elsewhere.
A read first does not cure that, since a join's write may land after it.

The checkpoint is for a room that loses all of its relays. Nothing noticed that until the next join, which for a weekly room is a week later. "Until it was noticed" would bill the week,
and "until last stored" nothing of a lesson that had a cold failover. The sweep and the cluster's pulse now [give a nearer bound](bugs/outage-billed-until-restart.md).

15 s is a judgement: a reload or a cold failover on a bad link takes up to 10 s, and each second more can be billed for an absence.

## Keeping the record small

A lesson stays in the record until the next begins, and then moves to a key of its own in that same transaction. So a room that is used once never has one. A lesson that never ends is cut at 200 stays.

Undelivered events leave the record in the write that takes its owner away, or when there are over 32. One node goes round that backlog. Reading only its head would let events
that the receiver always refuses hide the rest. An event's number comes from the clock, since a counter would be used twice after the store goes back, and the receiver would drop the second as a repeat.

## Speed

`BenchmarkRush` stores 2,000 joins a second for 10 s, in rooms of two with three relays. One member of the store, the sender and a receiver that takes 50 ms share two cores. There is no signalling or media. Three runs each, in ms:

| | A join's write, median | 99th percentile | From a join to its event's answer, 99th percentile |
| --- | --- | --- | --- |
| Neither | 2.1, 2.0, 2.3 | 14, 12, 15 | |
| Attendance | 2.4, 2.9, 2.1 | 16, 17, 14 | |
| And 3,000 events a second | 8.2, 6.3, 5.9 | 38, 39, 33 | 112, 117, 106 |

## The audit

Its receiver is down for 4 s in each 8. A build whose records dropped events once they were offered, and not delivered, failed its first round, with 12 violations in 21 stays and lessons.
