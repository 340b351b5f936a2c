# Slides that the archive had were blank in the export

**State:** fixed.

**Found by:** a model tester.

**How it showed:** in two ways. A last slide that stood for 45 s was listed as `loss`. A share that began while a replaced recorder was paused was listed as `muted` between its slides.

**Cause:** a still picture was excused only if a segment followed it. Of two recorders at once, the one that said `muted` was believed.

**Fix:** a screen's silence is loss only while its member's other tracks are lost, or in the 5 s before a known break. Of two recorders, the later is believed.

**Test:** `TestASlideStandsUntilSomethingShowsALoss` in `internal/egress/recording`.

**Cost:** if a screen alone is lost until its share ends, the manifest takes it for a still one. Nothing stored tells the two apart.

**What failed:** nothing.
