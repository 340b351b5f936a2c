# A standby billed people who never got in

**State:** fixed

**Found by:** a tester (a model), on f56a07b1, after a run of the peak had billed 176 such people for up to 164 s each.

**How it showed:** a student could reach a room's standby, and not its owner. They tried for 60 s, heard nobody and were not heard. The bill had 47 s, marked as exact. With the tutor behind the same firewall, a lesson that nobody held was billed.

**Cause:** a relay noted the packets of any connected session, and a standby's connection is made beside the owner's, not after it. Its book then billed that time late.

**Fix:** the owner says in each `Guest` whether that client has yet to connect. A standby notes nothing of such a guest until the owner says otherwise, or it owns the room itself. An owner of release 0.7 never says so, and its guests count as before.

**Tests:** `TestAStandbyHearsOnlyThoseWhoHaveConnectedAtTheOwner`, `TestAnHeirHearsAGuestFromTheTakeoverOn` and `TestAStandbyLearnsThatAGuestHasConnectedAgain` in `internal/control/lesson`.

**Cost:** no write. The word goes with the next round of mirroring, within 2 s. A join had that round already, for its new span. A client that connects again within 15 s now causes one too.
In three alternating runs of `tools/joincost` on three shared cores, a join cost the relays 21.7, 23.5 and 29.8 ms without this and [the reports' foresight](report-names-a-lesson-that-is-over.md), and 23.3, 18.6 and 24.9 ms with both. That is within the noise.

**What was not chosen:** a round at the moment of connecting. It would add a call to each standby for every join, and gain only the first 2 s at a standby whose owner dies in them. The heir's first packet bridges those anyway.
