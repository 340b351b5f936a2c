# One member without media or receipts held up every send

**State:** fixed

**Found by:** Model-run outside tests of messages and of faulty clients.

**How it showed:** A student lost UDP and kept dialling. A minute later every send to the room still waited up to 15 s, and failed. An observer who had media but sent no receipts cost a sound student 4,616 of 21,000 messages, which failed with `backlog`.

**Cause:** A session that had not connected never counted as gone. A member whose packets arrived was waited for without limit.

**Fix:** Once a member's try to connect has failed, further dials do not end their absence. A client that is heard for 20 s while it owes a receipt is not waited for until its next one.

**Test:** `TestWhoGetsAMessageAndWhatItsSenderIsTold`: "past one who keeps dialling". `TestOneWhoIsHeardAndConfirmsNothingCostsTheOthersNoMessage` in `internal/control/message`.

**Cost:** A page that is frozen for over 20 s misses messages, where it had 30 s. Sends reject with `undelivered` and its member's ID for as long as it confirms nothing, though everyone else gets them at once.

**What failed:** Resolving those sends was ruled out: the member is still in the roster, so the sender would believe that they have the message. A first version also counted a connection that had died in an outage, and so skipped a member in the moment of their return.
