# The recorder was sent pictures from before a member was told

**State:** fixed

**Found by:** A model-run outside test with faulty clients.

**How it showed:** A member said `told` 110 ms after a keyframe, and a client with a recorder's token got two earlier pictures. The real recorder dropped them itself.

**Cause:** A subscriber starts at any keyframe of the last 300 ms, whether or not its publisher was hidden then. The same held for a member who was let in, and for students when their tutor came.

**Fix:** A peer notes when each publisher became visible, and starts at no earlier packet.

**Test:** `TestNobodyStartsAtAKeyframeFromWhileItsPublisherWasHidden` in `internal/media`.

**Cost:** Such a start needs a new keyframe.

**What failed:** Nothing.
