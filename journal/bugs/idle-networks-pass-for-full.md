# Relays with idle networks called them full, and took no lessons

**State.** Fixed in virtual time.

**Found by.** [The peak](../where-the-time-goes.md) on 90 relays, of which one in six lost a third of its time to its host, and a model that read its samples.

**How it showed.** 25 to 40 relays called themselves overloaded throughout. Some had a limit of 0 for 7 s, with a round trip of 45 ms and nothing stolen. Joins took 26 s at p99.

**Cause.** By reading: heartbeats that stalled peers lost made a relay congested, though its clients lost nothing. Congestion outlasts its cause by 5 s, and a relay that had been full within a minute was closed for all of that.

**Fix.** Lost heartbeats count only if half of the clients lose packets too. A relay stays closed after the cause has gone only if a queue of its own had stood.

**Test.** `TestLostHeartbeatsAreCongestionOnlyIfClientsLosePacketsToo` in `internal/control/lesson/reach`, and `TestAHitchClosesARelayOnlyWhileItLasts` in `plan`.

**Cost.** A network that drops its excess at once is found only when its clients have reported the loss.
