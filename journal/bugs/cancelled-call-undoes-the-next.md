# In Go, a cancelled change could land after the next one

**State:** fixed. A model found it, and 0.7 has it.

**How it showed:** a backend cancelled an unmute that was on a slow way to one node, and then muted the student through another. That was acknowledged, and half a second later the unmute landed.

**Cause:** a try stays valid until its deadline. A call waits that out before it returns, but cannot once its context is cancelled. The client then waited only before reads. A tutor's calls each had a client of their own, and remembered nothing.

**Fix:** a room's next change waits until no node would accept a try that was given up. A member's calls share that list.

**Not chosen:** waiting for every unanswered try. A call's own repeats would then wait too, and a node's death would hold each change for 7 s. The Node.js client cannot be cancelled, and has no such case.

**Test:** `TestARoomsNextChangeWaitsOutOneThatWasCancelled`.

**Cost:** after a cancelled change, the next one to that room leaves up to 7 s later.
