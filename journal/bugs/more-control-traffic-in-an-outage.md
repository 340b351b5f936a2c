# The control channel sent more into an outage than it first did

**State:** fixed.

**Found by:** a model tester, who compared the tests with their earlier forms.

**How it showed:** a minute's outage with a large message waiting drew 257 datagrams and 24,834 bytes. The test's first bounds were 245 and 21,360.

**Cause:** [resending at once](../control-channel.md) brought a larger flight, and four more bytes in each frame. The bounds were raised with it. Probes never slowed down, however long the peer had been gone.

**Fix:** after 80 probes with no answer, which take over 17 s, both ends probe every 400 ms instead of 250. The first bounds are back.

**Cost:** an outage of over 17 s ends up to 150 ms later. A shorter one draws what it did: the larger flight and the quick first probes are what mends a burst, so they stay.

**Test:** `TestAnOutageDrawsOnlyProbesAndEndsAtOnce`, which now ends the outage at each phase of the probes, within the same 650 ms. `TestProbesKeepTheirPaceThroughAnOutageThatMessagesMustOutlast` holds the first 15 s.
