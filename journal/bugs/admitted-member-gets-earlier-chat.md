# After a move, a message reached people who had come since

**State:** fixed

**Found by:** A model-run outside test of permissions and messages.

**How it showed:** One recipient's tab had crashed, so a message stayed unconfirmed. When the room moved, a member who had been waiting got it, and a reloaded page got it again.

**Cause:** Senders post unconfirmed messages again, and the new owner chose their audience afresh.

**Fix:** The owner notes, by each sender's own numbers, which clients its messages so far are for. It does so before anyone joins that audience, and for messages that have waited 2 s. The note goes to the standbys and to the sender, who hands it to the next relay. Older relays and clients ignore it, so it needs no cluster version.

**Test:** `TestAMessageReachesItsFirstAudienceAndNobodyElse`, which is seeded and has a model, and `TestASenderCarriesTheAudienceToARelayThatKnowsNothing` in `internal/control/message`.

**Cost:** A few bytes to each sender when someone comes, and in each mirror of a room that has had messages. A message of a dead relay's last 4 s may have no note, and [goes by its age](last-messages-reach-newcomers.md). After a cold failover, an older client's goes to whoever is there.

**What failed:** Comparing a repost's age with times of admission was ruled out by reasoning. It needs a margin for clocks and delays, and within that it must either fail good sends or leak. A first version noted audiences only at the periodic update, and an existing test showed it skipping a member who had just been let in.
