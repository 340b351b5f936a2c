# A recorder filled an archive that erasures did not know of

**State.** Fixed.

**Found by.** A model tester, at 7312fad7, on real processes: [its report](../testers-of-7312fad7-operator.md).

**How it showed.** Root made the archive's marker with a umask of 077. A recorder under its own user recorded there, and `recordings erase` exited 0 and left all 12 files.

**Cause.** Writing needs only to see the marker, but an archive was listed in the store only once its marker had been read.

**Fix.** A directory whose marker may not be read is listed without an ID, as a bucket already was. That covers nodes too.

**Test.** `TestADirectoryWhoseMarkerMayNotBeReadGetsAnother`.

**Cost.** Without an ID, such an archive is known only by its path. After a move it must be forgotten there.
