# In Go, a change made right after a cancel could still be undone

**State:** fixed. A model found it while testing [the first fix](cancelled-call-undoes-the-next.md), and 0.7 has it.

**How it showed:** an unmute was on a slow connection. The backend cancelled it, and muted the student at once, without waiting for the cancelled call to return. The mute was acknowledged, and the unmute then landed.

**Cause:** a try was listed only when it returned, which its goroutine did after the next change had looked at the list.

**Fix:** each try is listed before it is sent. A change waits for the room's cancelled tries to return, and then for their deadlines.

**Test:** `TestAChangeWaitsOutACancelledOneThatHasYetToReturn`.

**Cost:** two more turns of a mutex for each change.
