# `off` was refused where the manual gives it as the default

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** `pprof: off` and `fast-path: off` stopped the start. So did `plain-http`, `turn-listen` and `turn-tls-listen`.

**Cause:** a switch knew only `true`, `yes`, `1` and their opposites. The others took the word for a device or an address.

**Fix:** every switch takes `on` and `off`, and the other three take `off`.

**Test:** `TestASwitchMayBeOnOrOff` in `cmd/brightrelay`, and `TestOffLeavesAFeatureOff` in `internal/node`.

**Cost:** a network device that is named `off` cannot be the only one on the fast path.

**What failed:** nothing.
