# A Go member's last slide was listed as lost, and was blank in the export

**State:** fixed. What it cost is open: a lost screen can pass for a still one.

**Found by:** a model tester of the clients.

**How it showed:** with no fault, a last slide stood for 45 s. Most of that was listed as `loss`, and was blank.

**Cause:** a still picture was excused only if a segment followed it.

**Fix:** a screen's silence is loss only while its member's other tracks are lost, or in the 5 s before a known break.

**Test:** `TestASlideStandsUntilSomethingShowsALoss` in `internal/egress/recording`.
`TestAScreenThatAloneIsLostUntilItsEndIsListedAsLost` in `internal/egress/recording` is expected to fail.

**Cost:** if a screen alone is lost until its share ends, the manifest takes it for a still one. Nothing stored tells the two apart.

**What failed:** nothing.
