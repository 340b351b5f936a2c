# A late `relays forget` forgot the relay's next process

**State:** fixed.

**Found by:** a model-run outside test of the core.

**How it showed:** a relay was off, and the node that took `relays forget` was paused in the second for which it listens. The relay came back, took a lesson and was cut off. The node went on, and forgot it.
A removal then got 204, and the member still had sound and video 6 s later. With no cut, the forget undid a later drain.

**Cause:** `Forget` listened once, and then wrote by the relay's name alone.

**Fix:** a forget is about one process. It reads the relay's rooms, and then checks that the registry still has the start time that it found silent. It changes a room only as that was before this check, and looks again at any that has changed since.
The entry is deleted under the same condition. Otherwise the answer is `relay_alive`.

**Test:** `TestARelayThatStartsAgainDuringAForgetIsStillAwaited` in `internal/node`.

**Cost:** one more read of the registry. A relay whose rooms change during five passes in a row gets `unavailable`, and the command repeats the call.

**What failed:** nothing was built in vain. A time limit on the call would have left the command's 12 s open.
