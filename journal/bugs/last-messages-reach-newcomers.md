# A dead relay's last messages reached someone who came just after them

**State:** fixed. A sender of version 0.5 must be upgraded.

**Found by:** A model, by reasoning about [the fix for audiences](admitted-member-gets-earlier-chat.md).

**How it showed:** A relay took a message and died within 4 s, before its outcome. Someone was let in or reloaded on the next relay before the sender got there, and received it. A model tester saw it once on real processes: a member who was let in 0.3 s after a kill got 23 messages from the 3.2 s before it.

**Cause:** The relay had not yet noted that message's audience, so the next could not tell it from one that was still on its way.

**Fix:** Before it posts again, a sender says how old its messages are, and the relay leaves out whoever came since. That needs no margin: a delay makes a message look younger, so nobody who was owed it is left out. If a delay could have hidden a newcomer, the relay asks for fresher ages, up to three times. After that the message counts as having been on its way for the shortest of those trips, as it would with no fault.

An owner knows exactly when someone came to it. For an earlier coming it has [a mirror's bounds](newcomer-is-named-undelivered.md), or only the record's attendance, which may be late. A message that falls between the bounds is not delivered, and its sender is told `undelivered`. So doubt costs neither a leak nor a silent loss.

**Test:** `TestAMessageOfARelaysLastMomentReachesNoNewcomer` and `TestASenderIsToldOfOneWhoMayHaveComeBeforeItsMessage` in `internal/control/message`, and the cases "across a death" of `TestWhoGetsAMessageAndWhatItsSenderIsTold` in `internal/control/lesson`. `TestAMessageReachesNoPageThatLoadedLaterAtARelayThatDiedToo` in `internal/control/lesson` has two deaths.

**Cost:** One small value at each new connection. If someone came at about the time of a pending message, its sender's messages to them wait up to three more round trips. Older relays ignore the value. A sender of version 0.5 gives no ages, so its messages of a relay's last 4 s can still reach a newcomer.

**What failed:** Noting each audience at once was ruled out by reasoning. A former owner that has not heard of the move knows too few clients, and the note can die with the relay. Ages had been ruled out for needing a margin, which was wrong where one relay's clock dates both events. One report of ages is not enough: it can wait seconds in a link that is down. A first version took no posts while it waited for fresher ages. The seeded model showed that this lets an audience grow meanwhile.

The manual's 26 s and the changelog's 29 s for a member who confirms nothing are two figures. The largest message in flight is given up after 26 s. Those behind it wait until 29 s, so that a link which was only slow still gets them.

**Two deaths.** A page could reload on a second relay that died before any mirror. The third found that page in the record, took no date from it, and gave it the earlier message.
Now every client that a relay meets is dated by its own age, which can only be too late, so the message is withheld and its sender told `undelivered`. That alone failed when the sender came first: the message was already in the absent page's mailbox. So a mailbox is reviewed when its client is dated.
