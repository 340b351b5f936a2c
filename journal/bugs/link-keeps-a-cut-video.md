# A link kept a cut video after its lesson's files were back

**State:** fixed.

**Found by:** a model tester.

**How it showed:** a link was opened while files were lost. After they were restored, each new link had 4.5 of 20 s.

**Cause:** a video was named by its lesson's folders, and not by their files.

**Fix:** the name has a hash of each file's name and size: see [the design](../videos-as-a-cache.md).

**Test:** `TestAVideoHasAnotherNameWhileOneOfItsLessonsFilesIsMissing` in `internal/egress/recording`.

**Cost:** a request lists the lesson's files, which is 8 pages for an hour of two. A player's ranges do so once a minute. After the upgrade, each link in use is `preparing` once.
