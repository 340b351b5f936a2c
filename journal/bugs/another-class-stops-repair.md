# A queue in another traffic class stopped all repair

**State.** Fixed. [A later fix](throttled-viewer-stops-repair.md) covers a class for one viewer.

**Found by.** A model-run outside test of 0.6.

**How it showed.** One upload was held to 2 Mbit/s in its own HTB class. The relay dropped 4,453 of 4,453 resends as expired, and 49% of video packets never came, though a round trip through the card took 0.04 ms.

**Cause.** The relay read the root qdisc, whose backlog is the sum of all classes, and took it for one line.

**Fix.** It now reads each leaf. A socket's memory shows whether any of its packets is still in the machine. If a packet has left while a leaf still holds bytes from before it was sent, that packet did not wait there.
The leaf is then left out for that socket for 10 s. A socket whose packets have waited for 10 ms trusts every leaf again. While a queue is long, UDP sockets look every 20 ms, so that the proof is there before a rare loss. A TURN connection looks only when it resends.

**Test.** `TestOnlyTheClassInWhichItsPacketsWaitHoldsResendsBack` in `internal/dataplane/udp`, with the relay inside and outside the slow class. This kernel has no `fq`, so flows were not tried.

**Cost.** One `getsockopt` for each batch with a resend. The first resends after a slow class fills are still dropped, since the proof takes three looks.

**What failed.** On paper: trusting only a device with one line gives up the age limit on every card with several queues. Reading the filters would need a classifier of our own.
Dropping the whole backlog on one proof would miss a burst into the relay's own class. The test's first version passed with the fix off, since it waited until the slow class had emptied.
