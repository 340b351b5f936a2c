# Resends were too old for a publisher on TURN

**State.** fixed

**Found by.** A model-run outside test of the packet path.

**How it showed.** With a round trip of 150 ms and 2% loss on the publisher's TCP connection, 65 of 907 resends left over 440 ms after the packet had reached the kernel, and the oldest after 699 ms.

**Cause.** Segments behind a lost one wait in the kernel and wake no reader. TURN dated them by when the socket became readable.

**Fix.** After each read TURN asks the kernel whether any segment has come out of order. From then until the socket holds nothing, bytes are aged from the last read before the loss. That time goes to the shard in the stamp, and counts only for the age limit of resends (`Packet.AgedFrom`).

**Test.** `TestBytesBehindALostSegmentAreDatedFromBeforeTheLoss`, `TestTimeHeldInTheKernelAgesAResendAndBarsNoFirstSend`. No test of the project loses real TCP segments.

**Cost.** One more system call for each read on TURN. The age is overstated while losses overlap, so some packets that were in time are not resent. It needs Linux 5.4.

**What failed.** Three simpler ways were rejected by reasoning. Moving the arrival itself would drop such packets as stale, and hide the delay from the uplink's estimate. Looking only at whether the count rose misses a read that ends at a second hole. The kernel's own stamps give merged segments the time of the last.
