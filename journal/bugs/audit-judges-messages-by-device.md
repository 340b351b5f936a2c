# The audit reported a lost message when a member changed devices

**State:** fixed.

**Found by:** a model, in [the final check](../final-check.md) of version 0.5.

**How it showed:** two rounds of 100 failed `messages`. The member's old device had every message up to one, and the new device had the rest.

**Cause:** both devices hear a relay for a moment, and the judge owed each message to each of them. The promise is to the member.

**Fix:** a message may go to another device of the member, if it lies before or after all that this device got from that sender. A hole in one device's messages still fails.

**Test:** `TestEachLostRepeatedOrForbiddenMessageFails` in `tools/audit/judge`. The two rounds' records were not kept, so they were not judged again.
