# A message that waited in its sender's link reached someone who came later

**State:** fixed

**Found by:** A model that checked a record of clients against the promises.

**How it showed:** A tutor wrote to everyone while their link was down for under 4 s. A student who was let in or joined up to 2.8 s later got the message, in every such room. Longer outages were right.

**Cause:** A sender told the ages of its messages only on a new connection. On the same one, a message counted from its arrival. The SDK had the same fault, and so had a message that waited behind its sender's own backlog.

**Fix:** The relay asks. If a message has no date, and a recipient has come since its sender last answered, the relay holds that sender's messages to them and sends a repost. Clients already answer that with their ages, so released clients are cured too.
The Go client now dates a message by a reading of the clock that follows the call. An earlier one could make it skip someone who had just come.

**Test:** `TestAMessageThatWaitedInItsLinkReachesNoLatecomer` and `TestMessagesOnStallingLinksReachThoseWhoWereThere` in `internal/control/message`. The real case went from 3 wrong rooms of 6 to none.

**Cost:** A sender's first message to someone who came within the last 30 s, and after the sender, waits one round trip. It waits three if it was sent within a round trip of their coming. A sender of release 0.7 [posts its pending messages again](newcomer-stalls-a-busy-sender.md) each time.

**Other options,** which were ruled out by reasoning:

- Ages after any silence arrive behind the message, which the relay has passed on by then.
- A time in each post needs the offset between two clocks. That drifts, and jumps when a device sleeps, and a message that looks too old is lost with no error. It also leaves released clients as they are.
- Asking every sender at each coming hides the round trip, but sends values to classes that never write.

**What is left:** The dates are as exact as the link's shortest trip. If a sender is gone for good before it answers, its message counts from its arrival.
