# An export left out a second shared screen

**State:** fixed.

**Found by:** a model-run outside test of the connectors.

**How it showed:** a student shared for 12 s beside the tutor, and the export showed none of it.

**Cause:** every screen had the same rectangle.

**Fix:** screens that are shown at once form a grid in that area, for just that time.

**Test:** `TestAnExportShowsTwoScreensAtOnce` in `internal/egress/recording`.

**Cost:** each of two screens has half the width.

**What failed:** nothing.
