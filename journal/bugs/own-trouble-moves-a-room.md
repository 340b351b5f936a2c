# A member's stalled TURN connection, or a firewall that cuts flows, moves the room

**State:** fixed for a TURN connection that stalls for under 2 s. Open for a longer stall, and for the firewall.

**Found by:** [a model tester](../choosing-a-transport.md#what-a-model-tester-found), and [the work on bonds](../growing-a-bond.md#what-remains).

**How it showed:** a firewall that cut each UDP flow moved the room once or twice (3 of 3). A lone TURN connection that stalls for a second does so too.

A later model saw an outage of 1 to 3 s move the room of a lone student on TURN in 12 of 96 tries, and 23 of 96 on 0.7. On UDP none did. By reading, each TCP connection waits out its own backoff, so the standby hears the student first.

**Cause:** the standby still hears a member whom the owner does not, as when the owner has failed.

**Fix:** while the owner misses no other member, a standby gives one on TURN 2 s of silence before it complains. A flow that stays cut sends both relays the same packets as a broken path to the owner, whose member must resume within 3 s. So no relay can wait for that client to reach TURN.

**Test:** `TestTroubleOfOneMembersMediaFlowIsNoComplaint` in `internal/control/lesson`. `TestAFirewallThatCutsOneMembersMediaFlowMovesNoRoom` there is expected to fail. The stall was not replayed on real nodes.

**Cost:** a member on TURN who alone is cut from the owner resumes about 1 s later.
