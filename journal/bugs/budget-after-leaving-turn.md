# A session that left a stalled TURN connection exceeded its budget

**State.** fixed

**Found by.** a model-run outside test of the packet path.

**How it showed.** In 1.5 s a viewer was resent 73,970 bytes, where 67,853 were allowed.

**Cause.** Only a leg's next packet took back the tokens of first sends that had been dropped in it. After a change of path there was no next packet.

**Fix.** A session that leaves a leg settles with it: all that has not left by then loses its tokens, and the resends that wait there are stopped. The leg's counts now share one lock. The same case took 15,231 bytes of its burst of 16,000.

**Test.** `TestASessionSettlesWithTheLegThatItLeaves` and `TestASessionThatLeavesKeepsNoTokensOfWhatWaits`.

**Cost.** A packet that still leaves by the old connection earns nothing.

**It came back** in one run of three, once [a lost resend cut its connection](resends-leave-late.md). The kernel calls a socket that has been reset writable, so the packets that waited for it counted as sent, though each write failed.
Such a socket now clears nothing: `TestNoPacketIsClearedForAConnectionThatWasCut`. That cause is from reading, and the run was not traced.
