# Salvage found no store after a kill in a start

**State.** Fixed.

**Found by.** A model-run outside test that followed earlier leads.

**How it showed.** The node had deleted its earlier directory, and not yet moved its copy into place.

**Cause.** Salvage read only `etcd`.

**Fix.** It reads `staged` if that exists, as a start does.

**Test.** `TestSalvageReadsTheCopyOfAStartThatWasCutShort`.

**Cost.** None.
