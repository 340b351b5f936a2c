# Refused calls pushed changes out of a room's memory

**State.** Fixed. It came with [another fix](refused-call-lands.md), and no release had it.

**Found by.** A model-run tester of the fixes for late calls.

**How it showed.** After 14 calls that got 409, a proxy's late copy of an addition undid a removal.

**Cause.** Refusals and changes shared 16 places.

**Fix.** Each kind has 16.

**Test.** `TestRefusalsAndChangesDoNotPushEachOtherOut` in `internal/store/room`.

**Cost.** Up to 1.5 kB more in a record.
