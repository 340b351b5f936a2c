# A restarted member never got its copy over a slow link

**State:** fixed in virtual time. The link of 600 kbit/s was not played again.

**Found by:** a model that tested the fixes for [full links](full-links-stall-the-log.md), and looked for [the same mistake](slow-stream-is-left.md) elsewhere.

**How it showed:** a member restarted behind a link of 1 Mbit/s with a queue of 100 ms, and the store had 600 rooms. It logged `copying the state of` with an error every few seconds, and was not ready in 130 s, at 8d1ad12d too. At 2 Mbit/s, 1,000 rooms took 26 s.

**Cause:** the donor gave each write 3 s, and wrote 256 kB at a time. So a copy needed 85 kB a second. It shares the link with the node's own reading of the rooms.

**Fix:** the donor writes 16 kB at a time (`image.go`). The member was then ready after 45 s (2 of 2).

**Cost:** a donor keeps its snapshot open for as long as such a slow copy takes.

**The second cause:** either side ended a copy that stalls for 3 s, and the next one starts from nothing. At 600 kbit/s, TCP's back-off does that about once a minute, and the member was not ready in 130 and 150 s.
A trial with 12 s on both sides was ready after 131 s. It was not kept, since a paused donor would then hold up a start four times as long. A wait that doubles after each stalled copy, and that the asker tells the donor, replaced it: 3, 6, 12 and then 24 s. A paused donor still costs a first try only 3 s.

**Test:** `TestAnImageIsSentForAsLongAsItsReaderTakesAny` in `internal/store/member` fails without the fix. `TestAnImageOutlastsFourLossesOfOnePacket` has both tries.
