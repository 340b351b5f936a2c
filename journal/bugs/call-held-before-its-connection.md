# A call with no deadline that is held out of the node's sight undoes a later change

**State:** open, and continued in [a later entry](held-call-without-deadline.md), which names its test. It is also [an assumption of the promise](../assumptions.md).

**Found by.** A model-run review of the cures for late calls.

**How it showed.** A caller stops waiting and cancels nothing. Its SYN is lost in a cut, and its kernel repeats that for two minutes. After 22 s, 10 of 10 additions undid a removal.

**Cause.** The node gets exactly the packets that a new call would send: a SYN, and then the request. It must accept the new call, so it accepts the old. A proxy that holds a call is the same. So is a cut of under 2 s on an idle connection, whose repeated segment is all that the node sees.

**Fix.** Only the caller knows when it gave up, and `Brightrelay-Deadline` says so. The manual had advised a wait of 20 s in its place, which was false.

**Test.** `TestACallThatWasHeldBeforeItsConnectionUndoesNothingIfItHasADeadline` in `internal/control/api`, and `TestAHeldCallWithNoDeadlineIsRefusedAndItsRepeatRevivesNoToken` in `internal/control/api`.

**Cost.** None.

**What failed.** For the short cut, a node could refuse every change of a part that has changed since the connection's last answer, as it does for additions. That refuses a backend with a pool of connections in plain use, for an order that is linearizable anyway: a call that got no answer may take effect later.
