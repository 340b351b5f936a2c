# A child who only listened had no link after an erasure

**State:** fixed.

**Found by:** a model tester.

**How it showed:** the room was erased in mid-lesson. The child had both devices off, and their link for the rest said `none`.

**Cause:** an erased member was named again only at their next frame, since one who has gone stays on the roster.

**Fix:** one with both devices off is also named again once the roster has been current for 5 s, and does not say that they are unheard. The note has `since_ms`, so their time counts from the erasure.

**Test:** `TestAnErasedMemberWhoSendsNothingIsNamedAgainOnlyIfTheRelayHearsThem` in `internal/egress/recording`.

**Cost:** none. Version 0.7 ignores the field.

**What failed:** without `since_ms` the link lacked those 5 s. Vouching for those with a device on too named an erased child again in a test whose relay never says who is unheard, so they still need a frame.
