# A page that was reloaded without the store outlasted an end

**State:** fixed.

**Found by:** a tester (a model), on f56a07b1. The [model of bills](../model-of-bills.md) then found the case of a move, in 13 of 600 seeds.

**How it showed:** a student reloaded while the store had no quorum, and their link was down when it returned. The backend called `end` and got 204. The page then connected again by itself, and began a second lesson, which was billed.

**Cause:** `end` keeps out each client that has seen an earlier revision. One that an owner lets in without the store has seen none, like a newcomer.

**First fix:** `wasEnded` went by the member's device for such a client. Only the owner that had let it in knew that device, so the page still began a lesson if the room had moved, or that owner had restarted.

**Fix:** that owner gives the page a new token, which names the client and the owner's revision. Any node then knows whether an end came after it. Every released client takes a new token, and the claim means nothing for another page.
The rule about devices is deleted, and the model's judge no longer passes over such pages.

Seed 2,185 then showed an owner that learnt of an end by its own write, which also listed the page. That gave the page a revision after the end. `noteListed` now leaves out a page that the end takes.

**What was weighed:** such a page's dial has an epoch and no revision, but so has that of a newcomer whom any relay has given a hint. A route with the owner's revision would make the page seem earlier than a device that it came after.

**Cost:** one signature for each join without the store. While the relays' token keys disagree, no token is given, and a node of 0.7 ignores the claim.

**Tests:** `TestAReloadWithoutTheStoreDoesNotOutlastAnEnd`, `TestAReloadOnAFormerOwnerDoesNotOutlastAnEnd` and `TestAReloadOnAnOwnerThatHasMissedAnEndDoesNotOutlastIt` in `internal/control/lesson`.
