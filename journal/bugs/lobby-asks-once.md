# The lobby gave no notice of a recording if no node could read the room just then

**State:** fixed where a node answers. A lobby that reaches no node at all still asks only once. The lesson itself shows its sign in any case.

**Found by:** a model tester, by reading the test.

**How it showed:** if each node's first answer was `unavailable`, the lobby never said that the lesson would be recorded, or that an observer would only watch.

**Cause:** it asked each node once, and took that answer for a room that is not recorded.

**Fix:** it asks again every 2 s, until a node has read the room or the user joins.

**Test:** "the lobby tells of a recording…" in `web/test/class.test.js`.

**Cost:** while the store is down, each open lobby dials each of its nodes every 2 s at most.

**What failed:** on paper, reloading the page in the test. That would have hidden the fault.
