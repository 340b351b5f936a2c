# The version is raised beside a paused recorder of 0.6

**State.** Open.

**Found by.** The author of the holders, by reading. A model tester then showed it on the real programs.

**How it showed.** The recorder was paused for 9 s, and the raise succeeded. It then ran on with no lessons, and the next lesson was not recorded.

**Cause.** Six seconds of silence count as a stop, since a recorder of 0.6 is on no list.

**Why it is open.** A longer wait only moves the limit. A list that only the operator clears would refuse the raise after every such recorder that has crashed. No fix was built.

**Test.** `TestTheRaiseWaitsForARecorderThatIsPaused` is expected to fail.
