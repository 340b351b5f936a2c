# `sudo erase` stopped every spool

**State:** fixed.

**Found by:** a model-run outside test of recordings.

**How it showed:** after a directory's first erasure was run as root, no spool ever emptied.

**Cause:** `erased/` was private to root, and a spool uploads nothing until it has read that.

**Fix:** what root makes in an archive is given to the archive's user. Another user who cannot read the room is refused before a note is written.

**Test:** `TestWhatRootWritesBelongsToTheArchivesUser` in `internal/egress/archive`.

**Cost:** an archive that an earlier release left so needs one `chown -R`. Until then nothing is announced, the log names the folder, and `RecordingNotStored` fires.

**What failed:** nothing.
