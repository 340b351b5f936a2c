# A rush overfills a network that fills on the way in

**State.** Open.

**Found by.** A model, on `tools/rig/deep-queue`.

**How it shows.** Six relays are offered 130% of what they can receive, in thin pairs. They admit about 100%, and stay behind queues of up to 2.9 s. 58% of the running lessons' frames are late. With one queue for both ways it is 30 to 38%. With a limit only on what they send, none is.

**Cause.** Nothing shows before such a network is full, and the queue takes about a second to show. On the way out, rationing and shed video then make slack. On the way in, thin media has nothing to shed, and no relay has room for [the excess](../relief.md).

**What failed.** Taking nobody from the first moment at which most places report a queue made no difference that one run could show.
What a relay bears could bound its intake, which would end a later creep of 3%. It was not tried, since the peak on 40 machines already refused people who later fitted.

**Test.** `TestARushIntoNetworksThatFillOnTheWayInLeavesNoQueue` in `internal/control/cluster/sim` is expected to fail.
