# Tokens named only stopped relays, or only one relay

**State:** fixed.

**Found by:** model-run outside tests of the operator's tools and of ownership.

**How it showed:** with 34 of 40 relays stopped and not forgotten, one token in six named no relay that ran, and nearly half had a dead link first. A node that had lost its heartbeats made tokens with its own URL alone, and when it died those lessons never resumed.

**Cause:** `JoinURLs` gave the benefit of the doubt to each relay that was not being pinged just then, and the detector forgot a sampled peer's silence after 500 ms. A relay that it knew to be silent was left out altogether.

**Fix:** the planner remembers a silence until the peer answers or registers again. Silence only orders the list: relays that answer come first, one that is known to run is always there, and silent ones fill what is left.

**Test:** `TestTokensNameTheRelaysThatRunFirst`, `TestATokenNamesARelayThatIsKnownToRunBeforeAllHaveBeenPinged` and `TestANodeThatHearsNobodyStillNamesOthersInItsTokens` in `internal/control/cluster/plan`.

**Cost:** no more pings. A relay beyond the neighbours is pinged once in as many twentieths of a second as there are relays, so a token made within 2 s of a stop, in a cluster of forty, may still name it first.

**What failed:** failing `/readyz` on a node that hears nobody was considered. The last node of a cluster hears nobody too, and must stay ready.
