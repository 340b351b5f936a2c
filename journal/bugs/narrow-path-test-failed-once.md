# The test of a router's report of a narrow path failed once

**State:** the test is changed, and the cause is a guess.

**Found by:** a run of all Go tests on 16 idle cores, beside the browser tests.

**How it showed:** over IPv4, a large packet never went in fragments in the 30 s of `TestRoutersReportOfANarrowPathBinds`. It then passed 300 times in a row.

**Cause:** not traced. The test sent one ICMP report, and the likeliest cause is that the kernel dropped it. Reading `internal/dataplane/udp/nexthop` showed no way to miss an exception that the kernel has.

**Fix:** the test's router reports each packet that is too large, as a real one does. That cannot hide a missed exception, since a repeated report changes none.

**Test:** that one.

**Cost:** none.

**What failed:** making it fail again. A later guess was that the kernel lists an IPv4 exception only once a lookup has used it. It listed one 5 ms after a single report, also in a namespace that had been quiet for 1.5 s.
