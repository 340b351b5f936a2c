# A shard did not count TURN's overflow as lag

**State.** fixed

**Found by.** a model that [tested the packet path](../testers-of-the-packet-path.md), by reading. It was never released.

**How it showed.** Only in a test of the shard. No run of a real relay was traced to it.

**Cause.** TURN's media [moved from the shard's socket to an inlet](../cost-of-turn.md), and the meter still counted only the socket's drops. So a shard that lost packets there was not `Lagging`,
could take that loss for its clients' paths, and paused videos less urgently.

**Fix.** The meter counts both.

**Test.** `TestAShardWhoseInletOverflowsIsLagging`.

**Cost.** None.
