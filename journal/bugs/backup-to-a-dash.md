# `backup -` made a file named `-`

**State.** Fixed.

**Found by.** A model-run outside test of the operator's tools.

**How it showed.** The command exited 0, and a pipe from it got no backup.

**Cause.** The dash was taken for a name.

**Fix.** Every output file's argument refuses it, and says why.

**Test.** `TestADashIsNotTakenForAFilesName`.

**Cost.** Write `./-` for such a file.
