# Relays that carry only one school refuse outsiders

**State:** open. A model [found it](../testers-of-the-intake.md).

**How it shows:** all clients of every relay are behind one school's link, and that link stays full. New lessons from elsewhere get `full`, though the relays have room.

**Cause:** a queue at most clients is believed after 7 s, unless it spares half of the places. With one place, none is spared.

**Way out:** never believe a queue at a single place. But then a relay's own full network goes unseen behind one proxy or load generator, unless its heartbeats queue too. It was not tried.

**Test:** `TestRelaysThatCarryOnlyOneSchoolRefuseNobodyElse` in `internal/control/cluster/plan` is expected to fail. It gives the planner the state that `reach` reports for one place.
