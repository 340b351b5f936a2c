# A waiting crowd keeps the store down

**State.** Fixed, in two steps. On nodes as starved as these, a resume still took 2.8 to 3.7 s in three runs, and 9.7 s in one that shared its cores with a build.

**Found by.** A model-run outside test, at a952c4fe.

**How it showed.** Six nodes shared a busy core, 500 people came, and the store's leader died. The store took no change for as long as the crowd waited, and running lessons were silent for up to 42 s.

**Cause.** Two things, both measured. A node paced its accepts, so some 1,000 connections stood in each kernel's queue, which is over 10 s. Those at its head had mostly been given up, so nodes worked for nobody and the crowd never got its refusal.
And each node's threads took 15% of the core, where a member's one thread got 4%.

**Fix.** A node accepts up to 4,096 connections into a line of its own, in which fresh ones go first. The store's member runs five nice levels ahead, between the shards and the rest. [The window](starved-member-collapses.md) bounds what the crowd asks of it.

**Test.** `TestANewcomerNeedNotWaitBehindOldConnectionsAndAFloodStaysOutside`, and `TestAProcessInheritsTheLeadOfTheThreadThatStartsIt`.

**Cost.** A connection that has had no turn for 14 s is closed. Waiting ones hold descriptors, up to half of their port's share. A busy member takes more of a shared core from signalling. The lead needs the same permission as the shards'.

**What failed.** The first guess was that the crowd's calls to the store kept it down, and that new joins had to be refused without asking it. A profile put those calls at under 5% of a node's time, so that was not built.
Skipping connections whose client has gone made the silences longer, and would lose a `leave` that a closing page has posted.

## Starved standbys never found the death

**Found by.** A model tester of the first fix. The store took changes, but running lessons were silent for 12.7 s and 15.0 s. With eight busy jobs on the core in place of two, it was 16.7 s.

**Cause.** The store was back after 4 s, and one standby took its rooms then. Two others took theirs after 13 to 17 s, when the dead node had started again.
A gap of 200 ms in a node's own ticks made it listen afresh, and made each witness seem to have just come back from a partition. A starved node has such gaps several times a second, so it never had 750 ms of unbroken silence.
Between its gaps it did take sound peers for dead, whose heartbeats stood still while their shards forwarded.

**Fix.** A silence adds up across a node's stalls, each of which counts for 200 ms at most, and is believed from 1.5 s on (`halting.go` in `detect`). A pause of over 1 s still starts it afresh.
While the shortage is shared, a halting owner keeps its rooms for 2.5 s unless its clients search for them. That is the rule for a zone's blip.

**Test.** `TestStarvedRelaysFindTheLeadersDeathInARushAndNoOther` in `internal/control/cluster/sim`.
`TestLessonsResumeInTimeWhenTheLeaderDiesAmongStarvedRelays` there shows what is left, and is expected to fail: in some seeds its last lesson moves after just over 3 s.

**Cost.** Among starved relays, a real death waits for its clients' word, which takes 1 s in place of 0.75.

**What failed.** The store was the first suspect again. The times of each node's takeovers showed that it was not.

## When the core slows further

**Open, with no test.** While the host also withheld nearly half of that core, [running lessons were silent for about 70 s](../earlier-bugs-again.md#two-depend-on-the-host), and had not all come back 40 s after the crowd left. 0.6 was silent for 51 s on such a host, and then recovered.
In one run 334 newcomers had been let in, most of them before the host slowed, and then none of the first 80 people heard anything. In another only 36 had. Relays lost each other's heartbeats, and rooms went on moving as `dead`. It was not traced further.
