# Webhooks stopped at one cut-off node, or on one dead connection

**State:** Fixed.

**Found by:** a model-run outside test.

**How it showed:** with one node cut from the store, a deleted room's `lesson.ended` did not come until the cut healed. After a balancer dropped an HTTP/2 connection in silence, a node sent nothing for ten minutes. One answer of 101 could stop it for good.

**Cause:** the backlog went to the first relay that answered its peers. A request's timeout does not close an HTTP/2 connection. No context ends the body of a 101.

**Fix:** a chore goes to the first relay that reaches the store. If that one cannot connect to the receiver, the first that can delivers as well. Quiet HTTP/2 connections are pinged, and a 101's body is not read.

**Test:** `TestAChoreGoesToTheFirstRelayThatCanDoIt` in `internal/control/cluster`. `TestASilentHTTP2ConnectionIsReplaced` and `TestAnAnswerOf101EndsItsTry` in `internal/egress/webhook`.

**Cost:** two nodes may deliver the backlog at once, which causes repeats.

**What failed:** my first plan handed the backlog on whenever its receiver seemed down. It would have gone round the nodes through every outage, and no alert would have lasted long enough to fire.
