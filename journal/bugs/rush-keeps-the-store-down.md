# A waiting crowd keeps the store down

**State.** Partly fixed. The store keeps taking changes, but a few people of running lessons can still lose their sound for long when the leader dies amid the crowd. A model tester saw 12.7 s and 15.0 s in two runs. That is not traced, and no test shows it.

**Found by.** A model-run outside test, at a952c4fe.

**How it showed.** Six nodes shared a busy core, 500 people came, and the store's leader died. The store took no change for as long as the crowd waited, and running lessons were silent for up to 42 s.

**Cause.** Two things, both measured. A node paced its accepts, so some 1,000 connections stood in each kernel's queue, which is over 10 s. Those at its head had mostly been given up, so nodes worked for nobody and the crowd never got its refusal.
And each node's threads took 15% of the core, where a member's one thread got 4%.

**Fix.** A node accepts up to 4,096 connections into a line of its own, in which fresh ones go first. The store's member runs five nice levels ahead, between the shards and the rest. [The window](starved-member-collapses.md) bounds what the crowd asks of it.

**Test.** `TestANewcomerNeedNotWaitBehindOldConnectionsAndAFloodStaysOutside`, and `TestAProcessInheritsTheLeadOfTheThreadThatStartsIt`.

**Cost.** A connection that has had no turn for 14 s is closed. Waiting ones hold descriptors, up to half of their port's share. A busy member takes more of a shared core from signalling. The lead needs the same permission as the shards'.

**What failed.** The first guess was that the crowd's calls to the store kept it down, and that new joins had to be refused without asking it. A profile put those calls at under 5% of a node's time, so that was not built.
Skipping connections whose client has gone made the silences longer, and would lose a `leave` that a closing page has posted.
