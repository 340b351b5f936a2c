# A full external etcd raised no alert

**State.** Fixed.

**Found by.** A model-run outside test of the operator's tools.

**How it showed.** At etcd's quota every join and change failed. The nodes logged nothing, `brightrelay_store_unavailable_total` stayed 0, and the refusal began "the store has no quorum".

**Cause.** A refusal that no other member would overrule left the call without being counted or logged. It took its first words from the general error, as did the refusal under overload.

**Fix.** Such refusals are counted and logged. A full, a corrupt and an overloaded store each have their own words. The code is still `unavailable`.

**Test.** `TestARefusalByAStoreThatAnswersIsCountedAndSaysWhy` in `internal/store`.

**Cost.** None.

**What failed.** Nothing.
