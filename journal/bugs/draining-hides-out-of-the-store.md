# `relays list` hid that a draining relay was out of the store

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools.

**How it showed:** a drained relay whose member of the store was stopped was listed as `draining` alone. The API's answer was right.

**Cause:** the table gave only the first state that applied.

**Fix:** it adds `out of the store` to `draining` and `unfit`.

**Test:** `TestTheListOfRelaysShowsMembersThatAreOutOfTheStore` in `cmd/brightrelay`.

**Cost:** none.

**What failed:** nothing.
