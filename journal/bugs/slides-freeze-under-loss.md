# Slides at 15% loss freeze for about a second every two minutes

**State:** open.

**Found by:** the project's own measurements, run by a model.

**How it showed:** Chromium needed [seven keyframes in 17 minutes](../fewer-breaks.md#what-breaks-slides). It is likeliest just after a link turns lossy.

**Cause:** lost reports pass for an outage, or all copies of a packet are lost.

**Fix:** [several rules](../fewer-breaks.md) made it rarer.

**Test:** none. `sim` counted no freeze of slides, and as many keyframes on a clean link as on a lossy one.
