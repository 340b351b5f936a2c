# A recorder took last year's archive for a spool

**State:** fixed. No release had it.

**Found by:** a model tester of the fixes to recordings.

**How it showed:** with `--spool DATA` and archives in `DATA/2026` and `DATA/2027`, all files left the first within 5 s.

**Cause:** any folder that was named by a number counted as a stopped recorder's spool.

**Fix:** it must also have the lock file, which every release makes.

**Test:** `TestANumberedFolderThatNoRecorderMadeIsLeftAlone` in `internal/egress/archive`.

**Cost:** a spool whose lock file was removed waits for a recorder that starts in that folder.

**What failed:** nothing.
