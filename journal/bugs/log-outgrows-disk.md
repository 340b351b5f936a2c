# After a large restore, the log outgrew the space that the manual asks for

**State.** Fixed for the copy that a start makes.

**Found by.** A model-run outside test of the operator's tools.

**How it showed.** After a restore of 120,000 rooms the log was 245 MiB, and a restarted node had no space to copy it.

**Cause.** etcd cuts its log every 10,000 entries, and those of a restore are large.

**Fix.** A member also asks for a snapshot after each 32 MB of records, so a start copies at most that much of the log.

**Test.** `TestAFewLargeWritesCutTheLogShort`.

**Cost.** One more commit for each 32 MB.

**What failed.** A lower count of entries would add syncs at peak load. etcd drops old files only every 30 s, so the log itself is still larger during a
restore.
