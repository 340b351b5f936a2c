# `RoomsWaitForARelay` could not fire during an upgrade from bcdecc3

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** the last node of bcdecc3 died before its turn. Changes to every room that had ever run waited for it, and `brightrelay_rooms_awaiting_relay` stayed 0.

**Cause:** the gauge counted only the rooms that name the relay.

**Fix:** while changes wait for every relay, the gauge is at least 1 for each that has been silent for 10 s.

**Test:** none now. It went with the fix, when upgrades straight from bcdecc3 ceased to be supported.

**Cost:** none. The figure is then a lower bound, since counting would read the whole store.

**What failed:** nothing.
