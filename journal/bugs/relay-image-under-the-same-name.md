# A copy of a relay's disk confirmed for its original

**State.** Fixed.

**Found by.** A model tester, on the real programs.

**How it showed.** A relay died, and its replacement started under the same name from an earlier copy of its files. The room's erasure was `done`, and the dead machine's disk had the report.

**Cause.** The birth of the disk's ID was compared only under another name.

**Fix.** Another birth makes it another holder, as for a spool.

**Test.** `TestACopyOfADiskIsAnotherHolderUnderTheSameNameToo`.

**Cost.** After a data directory is put back from a copy of its files, erasures wait until the operator forgets the original, as they do after an empty disk.
