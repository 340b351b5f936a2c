# After a restore, erasures waited for IDs that no disk had

**State.** Fixed.

**Found by.** A model tester, on the real programs of f56a07b1.

**How it showed.** A relay or a recorder stopped cleanly between a backup and its restore. Every later erasure stayed `pending`, though that very disk was in use. Two testers found it.

**Cause.** A disk that left the list deleted its ID, and took another.

**Fix.** A disk keeps its ID for good. A spool also keeps the IDs of the last 64 folders that it has taken over, and forgets any of them that is listed again.

**Test.** `TestADiskKeepsItsIDThroughAStopThatUnlistsIt`, and both models of holders.

**Cost.** An idle relay that has once been listed reads its record every 10 s, and a spool that has taken over another reads the list every 20 s.
