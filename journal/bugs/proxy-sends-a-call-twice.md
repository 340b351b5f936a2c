# A proxy's first copy of a call undid a later change, even with a deadline

**State.** Fixed.

**Found by.** The project's own reading, and then a model-run outside test of the store and the API.

**How it showed.** nginx timed out on one node and repeated an addition at the next. The member was removed. The first copy then arrived within its deadline, and added them again.

**Cause.** Nothing told a copy from a new call.

**Fix.** A room remembers a digest of each recent call's method, path, deadline and body. A call is refused if its twin was stored since its own connection was last answered, and a rival after that. It holds without a deadline too, so it covers a caller who repeats a call at another node.

**Test.** `TestAProxysLateCopyOfACallUndoesNothing`.

**Cost.** A caller who sets A, then B, then A again, over a connection that has been idle since before the first, gets one `unavailable`.

**What failed.** Answering a known copy with 2xx would be wrong. Scripts round their deadlines to seconds, so a true second addition can have the same digest as the first.
