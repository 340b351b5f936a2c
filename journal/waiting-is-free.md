# Waiting is free

## Problem

With default settings, `peak` on 40 machines collapsed in the first 5 s of the rush, before any fault. About 600 people a second got in, of 2,000, and joins took 166 s at p99. Each of them cost 27 refusals and 32 requests for a ticket.

A client with no answer dialled another node every 500 ms. Each node read the room and tried to place it. A dial was refused after 1.25 s and the newest went first, so roommates seldom shared a write.
[`tools/rush`](../tools/rush/README.md) shows the same on one machine: a store that carries the rush does not recover from one stall of 2 s while the rush lasts.

## Options

A prototype ran on an earlier form of that rig, with embedded members and the same prices. The store had 60% of what 30 joins a second need. Most ran once.

| Option, by itself | Joins a second | Mean wait, s |
| --- | --- | --- |
| None | 13 | over 9.6 |
| A line at the node, with no refusal | 18 | 5.9 |
| `queued`, which keeps the client from asking elsewhere | 14 | over 8.5 |
| **Both** | **31** | **0.9** |
| Wait 30 ms for roommates | 20 | 4.7 |
| No hedged calls | 16 | over 8.1 |
| The first node keeps the room | 15 | over 8.6 |
| Rooms share transactions, with no bound | 14 | over 9.2 |
| No tickets | 13 | over 9.4 |

It had a fixed number of calls, served standbys' sockets last, and let no failover pass.

## Decision

- **One line at each node** (`internal/control/line`). A room's dials form a party. A party is judged only by a call that began after all of them came, so a client is still stored before it gets media.
- **The head of the line shares a call.** A prompt store gets four calls at once, and any other gets one. The rooms in it grow while calls take under 0.9 s, and shrink otherwise.
- **A standby's socket rides on the next call.** It needs only a read, so it need not wait behind newcomers, which would have left new lessons without the way to say `searching`.
- **A client that has been welcomed passes the line,** unless it dials a first standby whose owner is alive. Such dials share four calls of their own, and are never told `queued`.
- **A room keeps its place for 5 s without a dial.** A client of 0.6 gives a dial up after 2 to 5 s, and would otherwise never reach the head of a long line.
- **A dial is refused 2.5 s after its last `queued`.** A node says that while it has the store, or has lacked it for under 3 s along with its peers. So one rule covers an election, a cut and a lost quorum.
- **A join slot is taken after the store's answer,** so a slow store uses up none.

That replaced the brief answers behind full networks, the refusal for want of a slot, the ranks and the newest-first order of the store's window, and the clients' sparing of a token's last URL.

## Result

Each build ran in turn with 0.6 (f80b0d0b), three times, on five or six cores of a 32-core EPYC machine that played several cases at once. Cells are joins a second, and then the mean wait in seconds.

| Case | Target | 0.6 | The line alone (7e5db73d) | With [slow repairs](three-zones.md) (85aebabe) |
| --- | --- | --- | --- | --- |
| A store at 60% | 29 | 10.8, 12.3, 13.2; over 8 | 29.8, **22.3**, 29.8; 0.5, 3.1, 0.5 | 29.8, 29.5, 29.7; 0.4 to 0.5 |
| Roommates apart | 23 | 10.5, 10.6; over 9.9 | 25.2, none, 26.9; 2.9, 2.0 | 28.0, 28.2, 26.1; 2.1 to 2.6 |
| A store at 30% | 15 | 0.4; over 15 | **14.8**, 21.1, 17.2; over 5 | **12.0**, 19.2, 21.2; 4.5 to over 9.4 |
| A stall of 2 s | 0.6 s | 25.2 to 25.5; 2.8 to 3.0 | 30.4, none, 30.7; 0.47, 0.37 | 30.3 to 30.8; 0.37 to 0.39 |
| 60%, with clients of 0.6 | | | 30.0, none, 30.1; 0.5 | 29.8 to 30.3; 0.4 to 0.6 |
| The stall, with clients of 0.6 | | | 30.8, 29.4, 30.8; 0.50, 0.96, 0.49 | |

"None" is a run in which the rig fell over a second behind. The first benchmark's host withheld 36 to 215 CPU-seconds in each round, and the second's under 1. So the last two columns do not show what slow repairs gain.
0.6's figures for roommates apart and for 30% are from the first benchmark, in which half of its runs had no verdict.

At 60% a person cost 2.1 dials, 0.01 tickets, no refusal, 0.73 reads and 0.56 writes. On the starved host it was 0.14 to 0.31 tickets, and in the worst round 5.2 dials, 2.5 tickets and 1.9 refusals.
New clients on relays of 0.6 all got in at once on a sound store. On a slow one they collapsed it as the old ones do: 8.6 and 10.7 a second.

**One run in three at 30% relapsed,** with 9 dials and 2.4 refusals a person, and 180 of 446 in after 24 s. Its cause was not traced. The guess is that calls took over a second, so that nodes seemed to lack the store and stopped saying `queued`. Two runs of the stall had 0.01 and 0.02 refusals a person, which is not explained either.

`bench failover` passed three times on 14 cores, with worst resumes of 1.30, 1.36 and 1.66 s, against 1.45, 1.40 and 1.82 s for 0.6. A run on four shared cores had no verdict, since its generator fell 2.9 s behind. Its 14 refusals as `full` took up to 3.7 s.
The 3 s for a full cluster was not measured otherwise. By the code it is 1.8 s and two calls, after the wait in line.

## What failed

| Tried | What happened |
| --- | --- |
| A window of 8 rooms, with a call begun whenever everybody fitted | 28.7 joins a second at 60%. At 30% six such windows put seconds of work in the store before any call had returned. Probes failed, every relay seemed to lack the store, and 1 person of 446 was in at the end. That machine also lost a third of its time, and the rig then still mistook its own lag. |
| Calling a call slow at twice the quickest of late | With disks that take 400 to 800 ms whatever the load, the window fell to one room, and 904 dials waited after 30 s. Nothing at one node tells a queue from a slow disk, so the bound is fixed. |
| Ordering the line by the age of the stay | Rejected on paper. An old client's dials at four nodes would reach their heads together, and three writes would lose. |

A probe gives up after 1 s, so a store that answered joins in 1.3 s passed for one with no quorum. Any answered call now counts.

## What is left

- Nothing here has run on many machines, and the rig's store is an external etcd with assumed prices.
- In a lasting overload, a takeover waits behind up to 0.9 s of joins. [A relay's death then stops the joins](bugs/death-in-a-rush-stops-joins.md).
- A connection that waits to be accepted, or for TLS, cannot be told `queued`.
- Behind full networks, clients of 0.6 are no longer put off, so they dial more there. `tools/rig/full-network` was not run again.

## On 40 machines

The line alone let in 1,850 a second for 25 s. Then the members' networks filled, calls timed out, nodes stopped saying `queued`, and each relay made 600 TLS handshakes a second. These followed, with [the store apart](store-apart.md). None was measured by itself.

| Change | Why |
| --- | --- |
| A node with 16 or more in line holds them, unless most peers have the store or are silent. Failed calls and undecided capacity no longer end their wait. | One peer with a fresher answer used to end it, and among 30 there always is one. A few dials are still refused promptly, with the cause. |
| In such a crowd, full networks give no `full` for 30 s while the store is slow. | 104 people were refused for good by networks that the handshakes had filled. |
| A dial with a valid token is opened before it waits for a processor, is told `queued`, and keeps its room's place. That line is in strict order. | It used to ask for tickets and dial on. Refusals and failovers have lines of their own. |

The next run did not collapse, but joins took 82 s at p99. There were 13,000 redirects and 18,000 requests for a ticket a second, while 500 people got in.
By the code, a client whose owner is slow to answer searches every 500 ms, and is sent to that owner each time. Two more changes have not run on many machines:

- A newcomer asks for no ticket for 10 s after `queued` or `unavailable`.
- After six redirects to one owner, a search dials about every 2 s, and with each failed try of the owner.

Two outside scripts had each been wrong once on crowded cores. On four cores of their own, one run each, both were right before these changes. 0.6 stopped its store for 15 s behind full networks, and its longest silence in a starved rush was 4.6 s, against 3.5.

## Monitors

On the 40 machines `/metrics` often took over 2 s. By the code, a scrape's new connection waited in the same two pacers as the crowd's, since nothing shows what it is for until after TLS.
An address that has lately asked for metrics or health now passes both, twice a second. That has a test in virtual time, and was not tried under a real overload. A scrape still takes the planner's lock, and needs a processor.

## After a zone's loss

**Problem.** On 120 relays, 20,000 people who waited made 11,000 dials a second, and the store's writes fell from 1,300 to 350 a second. That run's samples, read again beside the code, show five things.

| Seen | Cause |
| --- | --- |
| 43,000 dials waited for about 20,000 people. | A client that had dialled three nodes before any said `queued` stayed in all three lines. |
| 8,000 redirects a second, of which under a fifth were told `queued`. | Their owners were slow to accept, and so could not say it. The client gave the owner 2 s, and meanwhile searched. After three tries it told the first standby so, and **told it again every 500 ms for ever,** since a redirect reset that node's pause. |
| The two members took 1,600 of those, and held up to 3,800 dials each. | A search went round all of a token's URLs. |
| 14,000 to 20,000 requests for tickets a second, for 15 s | Only a newcomer stopped asking once told `queued`. Each search of a client that was failing over had six more TLS handshakes. |
| No write at all from 4 to 7 s after the loss, with the leader's etcd at three cores | Not profiled. Each waiting dial read four keys, again after each failure, and calls were hedged. |

The guess that each dial made a quorum read of its own was wrong: they already rode on the line's calls. They cost keys and handshakes, and not calls.

**Decision.**

- **A client waits in one line:** its owner's, or else the first that it joined.
- **One pause governs every dial that only asks where the room is.** After two needless redirects, or six for a client with a connection, it doubles from 2 to 8 s. Each failed try of the owner still gets one beside it.
- **An owner that refuses while other nodes answer gets that pause too.** In a later run on 40 relays, one that was too choked to reach the store refused each dial after 2.5 s, and got the next at once: 700 a second.
- **While a node answers, only it and the standbys are asked.** So the member's URL is dialled only when the others fail.
- **A newcomer who has been told that the cluster is busy gives its owner 5 s.** Only a client that resumes at its owner then asks for tickets.
- **A standby repeats a route from its own copy,** to a newcomer who has that epoch already. It raises no revision and lets nobody in, so the model needs no new step.
- **A node that is left to the store never says `queued`.** It redirects after a shared read, and places a new room only while fewer than 16 wait there.
- **A failover shares nothing with joins:** not its room's party, the door's pacer, the turns, or the members' refusals. At a node that is not the owner it reads outside the line.
- **`Store.Get` shares calls.** Two go at once, and the rest share the next, within 50 ms.

| Dials for each person; mean wait | Before | Now |
| --- | --- | --- |
| In virtual time: one node of six has half of the rooms, and takes 4 s to accept | 9.6 | 4.7 |
| `tools/rush -nodes 12 -zones 3 -kill 7s -door 2500ms -rate 25 -unit 9ms` | 9.6; 4.0 s | 5.7; 2.1 s |
| Its reads and writes for each person; worst resume | 2.1, 1.25; 2.5 s | 1.3, 0.92; 2.8 s |
| `tools/rush`, with a store at 60% and no fault | 2.1; 0.56 s | 2.2; 0.68 s |

Each ran once, on four cores of a busy machine, and two dials are the least. The rig's store is external, so the members' rule has only a unit test. The changes were not measured one by one, except as follows.

| Tried | What happened |
| --- | --- |
| Every dial that needs only a read leaves the line | The store at 60% got 0.98 reads a person in place of 0.64, and the mean wait rose to 1.3 s. A read that rides on a join's call is free, and one beside it is not. |
| Forgetting the node that answers when a search ends | A route ends the search for 500 ms, so it was forgotten at once. With that, and with 2 s for every try, the rig gave 8.4 dials and 4.3 s. |
| A cache of redirects at every node | Rejected on paper. A client that asks seldom, and roommates who ask elsewhere, would hardly ever hit it. |

**What is left.** A newcomer whose first node is slow to accept has been told nothing, and asks for up to 12 tickets. That was 16,000 requests a second in a later rush on 40 relays. It cannot tell that from loss, for which tickets exist.
While the store has no quorum, a client still dials its owner every 2 s. A room that rests for capacity is read again each second.
