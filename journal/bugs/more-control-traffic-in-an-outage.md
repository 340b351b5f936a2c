# The control channel sends more into an outage than it first did

**State:** open.

**Found by:** a model tester, who compared the tests with their earlier forms.

**How it showed:** a minute's outage with a large message waiting draws 257 datagrams and 24,834 bytes. The test's first bounds were 245 and 21,360.

**Cause:** [resending at once](../control-channel.md) brought a larger flight, and four more bytes in each frame. The bounds were raised with it.

**Fix:** none. Rarer probes would meet the bounds, but would end each outage later.

**Test:** the last part of `TestAnOutageDrawsOnlyProbesAndEndsAtOnce`, expected to fail.
