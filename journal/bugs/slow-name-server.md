# With a slow name server, a restarted node never got ready

**State.** Fixed.

**Found by.** A model-run outside test of hosts, addresses and disks.

**How it showed.** The first of two name servers was silent, so lookups took 5 s. New lessons got no standby connections, and a restarted node was not ready
after 75 s.

**Cause.** Each dial looked the name up again, and gave up sooner.

**Fix.** `internal/platform/dnscache` lets a lookup outlive its dial, and gives the last answer when a new one takes over 0.1 s or fails. It replaces the process's
resolver, since raft's dials take no other. The node was then ready after 10.7 s.

**Test.** `TestALookupOutlivesItsDialAndServesLaterOnes`.

**Cost.** While the name server is slow, a changed address is used one lookup late.

**What failed.** Longer limits would not reach raft, whose limit follows from the election's timeout.
