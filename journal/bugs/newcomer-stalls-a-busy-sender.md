# A join stalled a busy sender's messages to everyone

**State:** fixed. Clients of release 0.7 still post again when they are asked.

**Found by:** A model that tested the fix of [the stalled message](stalled-message-reaches-latecomer.md), which had brought it.

**How it showed:** A tutor sent 40 kB a second. One student's program had died, and another student joined. Messages to a third, who was there all along, then took up to 5.5 s. On release 0.7, and without the join, they took 0.2 s.

**Cause:** The relay asked for ages with a repost. The sender then uploaded every message that had no outcome, ahead of its new ones. While a recipient is silent, those are the messages of the last 20 s.

**Fix:** That repost ends in a 1, which tells the client to send only its resume and its ages. Older clients do not read so far, so they answer as before.

**Test:** `TestANewcomerMakesASenderPostNothingAgain` in `internal/control/message`, and "a page that is asked only for ages posts nothing again" in `web/test/messages.test.js`. The real case went from 5.5 s to 0.2 s.

**Cost:** One more field in the protocol.
