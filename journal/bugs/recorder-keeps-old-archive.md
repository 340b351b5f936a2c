# A recorder kept the archive that the nodes had left

**State:** fixed.

**Found by:** a model tester of the operator's tools.

**How it showed:** after the nodes got a new `archive`, later lessons still went to the old one, where `erase` did not look.

**Cause:** the recorder read the setting once.

**Fix:** once all the relays that answer name another archive, new lessons go there. Running lessons, the spool and the announcements of the old one are finished beside them.

**Test:** since [one archive](../one-archive.md), `TestARecorderSpoolsWhileTheClusterNamesAnotherArchive` and `TestATakeThatRunsThroughAMoveIsWholeInTheNewArchiveWhenItIsAnnounced` in `internal/egress/recording`.

**Cost:** until its restart, that recorder polls the relays once for each archive.

**What failed:** at first it moved at once. Its test then failed in one run of six, when one relay had answered and the other had yet to. They must now agree for 3 s.
