# A child's link showed a classmate at a fault

**State:** fixed.

**Found by:** a model tester.

**How it showed:** Ann was a tutor at first, and a student before Ben came. When the recorder was killed or paused, Ben's link showed her for 2 to 3 s.

**Cause:** a cut kept the tracks of anyone who ever taught, and hid them only where a roster had another role. In a fault there is no roster.

**Fix:** another member is shown only in the spans in which a recorder knew them to be a tutor, and none knew otherwise. Where a file of notes is missing, the roster before it counts only if the next one has no other role for them. Videos that were made before are no longer served.

**Test:** `TestAMembersExportNeitherShowsNorPlaysAFormerTutorAtAFault`, `TestAMembersCutTrustsNoRoleThatLostNotesMayHaveChanged` and `TestAMembersCutHasNoTrackOfOneWhoTaughtOnlyBeforeTheyCame` in `internal/egress/recording`.

**Cost:** a member's video lacks the tutor while the recorder was cut off or stood still, even if frames of that time were stored.

**What failed:** bridging a gap that has a tutor on both sides was weighed. After a pause the first roster is the stale one, so both sides prove nothing.
