# A gateway that had been paused put a live assistant out for good

**State:** fixed. A model found it, and 0.7 has it.

**How it showed:** an assistant gave up on a paused gateway, and joined through another. When the first ran again, the live socket got `replaced`, which is final, and the lesson had no assistant.

**Cause:** the abandoned request lay in the accept queue. The gateway joined for it before it read from the socket, and so was the younger device.

**Fix:** a join begins only once the caller has answered a ping or sent a frame, and ends if the socket closes. Looking only for a close would have missed a caller whose close was lost.

**Test:** `abandoned` in `TestPrograms`.

**Cost:** one round trip of the socket in each join.
