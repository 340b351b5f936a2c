# Webhooks that failed held up all the others

**State:** Fixed.

**Found by:** a model-run outside test.

**How it showed:** a receiver hung on `report.ready`, or answered 502 to it, and a later bill came after 825 s. One that answered 500 to everything got about 500 requests a minute. One that was down for 4 s in each 8 once got nothing for 85 s.

**Cause:** any three failures but a 500 meant that the receiver was down, and each probe then took the oldest event. The pause between probes doubled, so it could skip a short time in which the receiver was up. That this caused the 85 s was not shown.

**Fix:** failures hold back only what is like them, and a probe takes the event that is likeliest to pass. [The design](../webhooks.md#whose-failure-it-is) has the rules.

**Test:** `schedule_test.go` in `internal/egress/webhook`.

**Cost:** a receiver that goes down gets about 30 probes in the first two minutes, where it got about ten. If failing rooms begin more often than each 30 s on a node where nothing else is delivered, a sound room's first event waits for a probe.

**What failed:** a breaker for each type and each room, on paper. Three failing rooms look like a failing type, and a failing type makes every room look bad.
