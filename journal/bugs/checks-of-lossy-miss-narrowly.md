# `bench lossy` narrowly misses a bound in some runs

**State:** open.

**Found by:** the project's own measurements, run by a model.

**How it showed:** two of three runs on 3c7fdafd failed. One had 2.004% of late frames in `mobile15_down`, against 2%, and the other 0.108% in `wifi8_both`, against 0.1%.
Version 0.5 passed three runs between those, and had failed one of three before. In all, 1.02 to 1.11% of frames were late, against its 1.03 to 1.10%.

**Cause:** not traced. [The lower pace after an outage](storm-at-8-percent-loss.md) is the first suspect: in `sim` it made 4.7% of frames late at 15% loss, against 4.5%. So few runs do not rule out chance.

**Fix:** none tried. A link that is only briefly quiet could keep the earlier pace.

**Test:** none but `brightrelay bench lossy`. The scenario meets its bounds in `sim`.
