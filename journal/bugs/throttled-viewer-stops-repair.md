# One viewer's throttled class stops repair for a shard

**State:** fixed. It was what remained of [a queue in another class](another-class-stops-repair.md).

**Found by:** a model tester, at 73fedd69.

**How it showed:** one student's address was put in a throttled class on the relay's device. The others on that shard then missed 30 to 38% of their video, against 37% on 0.6.

**Cause:** the relay judged a backlog for a whole socket. While any of its packets waited, every resend was taken to wait as long, and was dropped as too old.
The test then showed the opposite fault too. A wait went by the whole device's rate, so on a busy device the throttled viewer's own resends were let into a queue of seconds.

**Fix:** a line's wait goes by its own pace once bytes have stood in it for 10 ms. And each destination proves for itself which lines it passes (`internal/dataplane/udp/backlog/flows.go`).
While a line is long, one ordinary packet in 20 ms to each destination that has lately had a resend asks for a software transmit timestamp. The kernel hands it back as the driver takes it, and its last 16 bytes say whose it was.
If a line still holds bytes from before that packet, the destination does not wait there. A probe that is not back in 20 ms voids the proof.

| Eight Go clients at 10% loss, one throttled, for 15 s | The other seven's video that never came | Resends dropped as expired |
| --- | --- | --- |
| 12 kbit/s, before | 0 to 46% | 5,882 of 5,974 |
| 12 kbit/s, after | 0% | 11 of 892 |
| 30 kbit/s, before | 2 to 57% | 5,860 of 5,999 |
| 30 kbit/s, after | 0% | 20 of 900 |

Each is one run of a real relay in network namespaces. The client that lost most is taken for the throttled one. At 100 kbit/s the relay fitted the class, no queue stood, and neither build suffered.

**Test:** `TestAThrottledViewerHoldsBackOnlyItsOwnResends`, on both packet paths and families. It also moves a proven viewer into the slow class.

**Cost:** none with no long line. With one, up to 50 more system calls a second for each lossy viewer, and five for one whose probes wait. A viewer's first resends are dropped until two probes are back.

**Not tried:** `netem`, which this kernel lacks. A probe should see through it, since the driver comes after it. A driver that gives no timestamps leaves only the socket's proof.

**What failed,** on paper: a viewer's acknowledgements prove the same with no system call, but only of a queue that is longer than their round trip. A second socket for probes would miss filters on the source port.
