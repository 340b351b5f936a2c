# Moving an archive strands the default spool

**State.** Fixed.

**Found by.** A model tester, at 2ed203ca, on real processes: [its report](../testers-of-2ed203ca-operator.md).

**How it showed.** A full archive was copied to a larger volume with its marker, and nodes and recorder were restarted. None of 16 spooled files was uploaded, and no log named them.

**Cause.** The default spool's directory is named by the archive's location, so the labels with its ID were never read.

**Fix.** A recorder with no `--spool` looks in the default spools of all locations. It takes the files whose label names its archive at [a place that its cluster has used](trial-cluster-erases-production.md), and logs the others.

**Test.** `TestAMovedArchiveGetsTheSpoolOfItsFormerLocation`.

**Cost.** One more listing each second. A recorder that runs through the move keeps its spool for the former location, and warns of it, until it is restarted.

**What failed.** One directory for all locations was ruled out. A spool of version 0.5 has no label, so only its directory says where it belongs.
