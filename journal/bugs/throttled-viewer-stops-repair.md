# One viewer's throttled class stops repair for a shard

**State:** open. It is what remains of [a queue in another class](another-class-stops-repair.md).

**Found by:** a model tester, at 73fedd69.

**How it showed:** one student's address was put in a throttled class on the relay's device. The others on that shard then missed 30 to 38% of their video, against 37% on 0.6.

**Cause:** the relay judges a backlog for a whole socket. While any of its packets wait, every resend is taken to wait as long, and is dropped as too old.

**Not built:** evidence for each destination.

**Test:** none yet.
