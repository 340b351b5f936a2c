# A pending restore brought back a room that was deleted meanwhile

**State:** fixed, for the repeats of a call that was answered as pending.

**Found by:** a model-run outside test of ce391a4, as a lead.

**How it showed:** while `restore` waited for a relay, a restored room was deleted. The command's next try added it again.

**Cause:** each try added every room of its page that did not exist.

**Fix:** once an answer says that the page is stored, the command repeats it with `stored=true`, which only waits.

**Test:** `TestTheRepeatOfAPendingRestoreBringsBackNoDeletedRoom` in `internal/control/api`, and `TestAPendingRestoreStoresEveryPageAndCountsEachRoomOnce`.

**Cost:** none.

**What failed:** nothing. A second run of the command still adds a deleted room. That is how a room is got back from a backup, and the store keeps no record of deletions to tell the two apart. The same holds for a try after one that got no answer.
