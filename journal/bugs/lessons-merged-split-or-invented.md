# Lessons were merged, split or invented

**State:** Fixed.

**Found by:** a model-run outside test.

**How it showed:** new hours set at the bell merged two lessons into one bill, or sent a bill for a lesson that nobody held. So did admitting a student whose laptop was shut. Breaks taken in turn while the store had no quorum gave three overlapping bills.

**Cause:** `Track` took any change that made a listed client count for an admission, and ignored `opens`. `Observe` ended lessons by the present time after each visit that it added.

**Fix:** only a join, a packet or an admission to a running lesson begins a visit. Comings and goings are replayed in order of time, so a lesson ends at the same place whenever that is stored.

**Test:** `TestAttendance` in `internal/store/room`, and `TestBillsMatchThePacketsThroughMovesOutagesAndBars` in `internal/control/lesson`.

**Cost:** an admission to an empty room takes one more write, at the first packet.

**What failed:** any node still ended visits by time if the room listed no clients. The seeded test split a visit that way, so a room that has an owner now leaves all endings to it.
