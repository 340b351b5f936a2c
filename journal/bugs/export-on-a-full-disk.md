# An export onto a disk that fills was cut short, and exited 0

**State:** fixed.

**Found by:** a model tester of the operator's tools, on real processes.

**How it showed:** `recordings export` said that it had written 7.9 s of WebM, and the file had 117 of 236 frames. That happened at 50, 80 and 95% of the space that it needed.

**Cause:** the export trusted ffmpeg's exit status. Version 5.1 exits 0 if a write fails only while it ends the file, which is when it writes a WebM's last seconds.

**Fix:** the export fails, and leaves no file, if ffmpeg has logged that it could not write the trailer or close the file.

**Test:** `TestAnExportWhoseLastWritesFailLeavesNoFile` in `internal/egress/recording`.

**Cost:** it rests on the wording of those two messages.

**What failed:** `-xerror` was ruled out, since one member's undecodable sound would then end the whole export.
