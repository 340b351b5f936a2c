# New lessons get `full` beside an empty relay

**State:** fixed. A model found it at f56a07b1.

**How it showed:** a relay was added to a full cluster of 36, and 26 of 60 new lessons were refused for good. With 12 relays none was.

**Cause:** a node watches about 26 peers, and refused on that view. The refusal is stored for all nodes.

**Fix:** [placement no longer refuses](../here-or-not-now.md). While a lesson waits, the node goes on sampling its peers, and watches the one that was emptiest or was never heard. None of the 60 was refused then.

**Cost:** a cluster that is plainly full says so after 9 s.

**Tests:** `TestNoLessonIsRefusedBesideAnEmptyRelay` and `TestALessonFindsTheOneRelayWithSpaceAmongHundreds`.
