# The version was raised beside a paused recorder of 0.6

**State.** Fixed for a recorder that reaches some node directly.

**Found by.** The author of the holders, by reading. A model tester then showed it on the real programs.

**How it showed.** The recorder was paused for 9 s, and the raise succeeded. It then ran on with no lessons, and the next lesson was not recorded.

**Cause.** Six seconds of silence counted as a stop, since a recorder of 0.6 is on no list.

**Fix.** Such a recorder counts as running while a connection on which it has reported is open. The kernel keeps that through a pause, and closes it at an exit.

**What is open.** Behind a proxy that names itself the connection is shared, so the six seconds still decide. A node closes an idle connection after 620 s, and that of a frozen machine sooner. A list that only the operator clears would cover these, but it would refuse the raise after every recorder of 0.6 that has stopped, since that release's last report looks like any other.

**Test.** `TestTheRaiseWaitsForARecorderThatIsPaused`. `TestTheRaiseWaitsForARecorderThatIsPausedBehindAProxy` is expected to fail.

**Cost.** After the death of such a recorder's machine, the raise waits until TCP's keep-alive gives up, which takes under three minutes.
