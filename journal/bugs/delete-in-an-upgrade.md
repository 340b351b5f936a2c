# An upgraded node acknowledged a deletion while the lesson played on nodes of bcdecc3

**State:** fixed, where the nodes that reach the store are upgraded.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** two nodes of bcdecc3 were cut off with a lesson, which one of them had claimed. `rooms delete` at an upgraded node was `pending` once. Its repeat answered 204, and the members still saw each other 10 s later (4 of 4 runs).

**Cause:** a claim is in no record, so during that upgrade a change waits for every relay (`Planner.Unlisted`). That wait lived only in the call. The owner's upkeep and the sweep removed a closed record that listed no client, and a `DELETE` that finds no record has nobody to wait for.

**Fix:** while any registered relay may claim, neither upkeep nor the sweep removes the record of a room that has ever run (`Planner.unserved`). Only the call that has every confirmation does. Expiry had the same hole, and waits too.

**Test:** none now. It went with the fix, when upgrades straight from bcdecc3 ceased to be supported.

**Cost:** such rooms do not expire until the last node of bcdecc3 is upgraded or forgotten.

**What failed:** nothing was tried in vain. A node of bcdecc3 or ce391a4 that reaches the store can still remove the record by its own rule, which no change here can alter. One run with an owner of bcdecc3 on the store's side of the cut did not show that: the deletion stayed pending for all of 60 s.
