# A large message on a thin link cost the chat behind it

**State:** fixed, and never released

**Found by:** A model tester of fixes.

**How it showed:** A tutor sent 32 KiB and four lines of chat to a student with 80 kbit/s and 15% loss. All five failed as `undelivered` after 21 s. The last release delivered them in 21 s.

**Cause:** A member who [confirms nothing for 20 s](one-member-fails-all-sends.md) is given up. But a receipt is for a whole message, and the largest takes that long at the least rate.

**Fix:** The limit grows with the size of the message, by up to 6 s. Then only what is in flight is taken back. The rest waits up to 3 s more for a receipt.

**Test:** `TestALargeMessageOnASlowLinkCostsNoLaterOne` and `TestOneWhoNeverConfirmsALargeMessageIsGivenUpToo` in `internal/control/message`.

**Cost:** A frozen page that was being sent a large message holds up outcomes for up to 29 s.

**What failed:** At 70 kbit/s and 10% loss, audio fills the link, and all five still fail. They do in the last release too.
