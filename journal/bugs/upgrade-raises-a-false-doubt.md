# A deletion during an upgrade can raise a false doubt

**State:** open. No bill is wrong.

**Found by:** a tester (a model), on real processes, in one rolling upgrade from 0.7 and one from 0.6.

**How it shows:** a room is deleted in mid-lesson, and a relay of the earlier release is upgraded a second later. Its visits are logged as `heard time may be in no bill`, though they were billed.
It took one of three deletions in each run. With this release on all nodes, it took none.

**Cause:** by reading, the earlier release stops with those spans still in its book, and its deletion leaves no [remains](../lives.md) to judge them by. No fix was tried.

**Test:** none shows it, since it needs the earlier program.
