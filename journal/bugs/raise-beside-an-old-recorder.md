# The version was raised beside a recorder of 0.6

**State.** Fixed.

**Found by.** A model tester, on the real programs of f56a07b1.

**How it showed.** The raise went to a node that had just started. It succeeded, the recorder got no more lessons, and nobody could roll back.

**Cause.** The node asked only what it had heard itself, which was nothing yet.

**Fix.** A node that hears such a recorder notes that in the store. The raise is refused for 6 s after a note, and is `unavailable` in a node's first 6 s. An erasure in a running lesson goes by the same check. The wait alone was not enough, since the recorder may stall through it.

**Test.** `TestTheRaiseWaitsForARecorderThatThisNodeHasYetToHear`.

**Cost.** Up to a write a second on each node while such a recorder runs. One that is paused or cut off for over 6 s still counts as stopped.
