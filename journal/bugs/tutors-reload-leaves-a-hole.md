# On a lossy link, a tutor's reload still lost confirmed messages

**State:** fixed.

**Found by:** a model tester of [the first fix](message-lost-in-tutors-reload.md), by reading and then on real processes.

**How it showed:** under `needs_tutor`, a student sent 40 messages a second to another who lost 25% of packets. In 24 reloads of the tutor, 12 sends succeeded and never arrived. After the fix none did, with this release's Go client or with that of 0.5.

**Cause:** the relay cancels what is in flight when the tutor leaves. The client may hold a later message whole while an earlier one is lost. It then takes the earlier one, sent again, for a repeat, and confirms it.

**Fix:** the relay first asks the client for its last message, with a repost. One that a later message may have overtaken is `undelivered`. A receipt that names a cancelled message counts, since only a whole one draws it.

**Test:** `TestAMessageThatASuspensionCutsOffIsDeliveredOrFails` in `internal/control/message`.

**Cost:** one round trip, and [false alarms](tutors-reload-fails-delivered-sends.md), which are fixed since. A client of 0.5 does not answer, so any but the last of its cancelled messages can fail.

**What failed:** a first version sent the messages again before the answer came, which then covered them too. The first script counted messages from just before the new tutor was present, which are rightly skipped. Letting messages in flight finish was ruled out, since students would get them with no tutor there.
