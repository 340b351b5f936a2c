# A spool was uploaded to another archive than its own

**State:** fixed. A spool of version 0.5 has no label, but with [one archive](../one-archive.md) a recorder uploads only to the cluster's. Emptying such a spool before the upgrade is a step in the changelog, and the test that was expected to fail has gone.

**Found by:** a model tester.

**How it showed:** files that were spooled for one archive went to the one that the next recorder was given.

**Cause:** only the default spool's path told archives apart, and not by a bucket's server. `--spool` did not at all.

**Fix:** each folder has a label with its archive's ID, location and server. The IDs decide if both are known, so one bucket under two addresses is still one. Other folders are left, and named in the log.

**Test:** `TestARecorderTakesOverTheSpoolsThatOthersLeftForItsArchiveAlone` in `internal/egress/archive`.

**Cost:** one small file in each archive.

**What failed:** a spool of an earlier release has no label, and nothing else says where it belongs. It is uploaded as before.
The default spool's path does tell locations apart, so this needs `--spool`, or one bucket's name on two servers.
Asking the archive for the session's other files was ruled out. One that was down for a whole lesson has none, just like another archive. The same inputs then need opposite answers, and holding such files back would strand them in an ordinary upgrade.

**How it ended.** Only a spool of 0.5 has no label, so letting it empty is an upgrade step.
