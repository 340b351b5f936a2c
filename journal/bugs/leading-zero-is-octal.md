# A number with a leading zero was read as octal

**State:** fixed.

**Found by:** a model-run outside test of ce391a4, as a lead.

**How it showed:** `--burst-bytes 0100000` set a burst of 32,768 bytes. `media-port: 07450` meant port 3880.

**Cause:** kong reads whole numbers as Go source does.

**Fix:** every whole number of a flag, a variable or the file is decimal (`cmd/brightrelay/numbers.go`).

**Test:** `TestALeadingZeroDoesNotChangeANumber`.

**Cost:** `0x10` and `1_000`, which the manual never offered, are errors.

**What failed:** nothing.
