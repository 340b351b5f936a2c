# New lessons get `full` beside an empty relay

**State:** open. A model found it at f56a07b1.

**How it showed:** a relay was added to a full cluster of 36, and 26 of 60 new lessons were refused for good. With 12 relays none was.

**Cause:** a node watches about 26 peers, and refuses on that view. The refusal is stored for all nodes.

**Next:** before a refusal, ask the relays that had space or were never heard. No fix has been tried.

**Test:** `TestNoLessonIsRefusedBesideAnEmptyRelay` is expected to fail.
