# Knowing that a lesson has begun

**Problem.** `full` is a final error, and is meant only for new lessons. Yet a rolling upgrade of three full one-core relays ended up to 24 of 42 running classes with it.
A lesson counted as running if its record listed clients or a former owner. After a drain the old owner takes itself off its list, and the new one unlists every client that has not
reached it, both within a round of upkeep. A client that took a second to reconnect cold then found a room that looked new, on a relay that was past its limit.

| Option | |
| --- | --- |
| Go by `Used`, the time of the last change, join or leave | Calls of the API set it too. A backend makes a room just before its first join, so no lesson would be refused. |
| A flag, set at the first join and cleared when the idle room is released | Release comes a minute after the last leave, so a class whose network fails for two minutes is refused. A node of the previous release writes unknown fields back, and would never clear it. |
| The opposite flag: "placed, but nobody has come" | Lessons begun on older nodes need no special care. It has the same one-minute limit. |
| The client says that it has been in | The client's word would decide admission, and a reloaded page does not know. |
| **`Attended`, the time at which somebody was last known to be in the room** | Kept. It expires by itself, whoever rewrites the record. |

The owner sets it when it lists or unlists a client. Older nodes do neither, so a takeover copies `Used` into it: a room that has an owner to take over from was in a lesson a minute ago at most,
or is about to be. Ten minutes is a judgement. It spans an outage or a break, and is far shorter than the time to a room's next lesson. The price is that lessons which return after others have
taken their place use the slack for a death.

I also found that a lesson which had lost its relays was refused if it came through a draining node while no other had space. It now goes to the relay that is least over its limit.

**Measured** by the upgrade runbook, forth and back, on three one-core relays that were offered 42 classes of eight. From 38a3309, which admits them all, no class lost anybody in two runs. From bcdecc3, which admitted 12, none did in one.
A test on real nodes drains a pair to a full relay and reconnects a second later. It gets `full` without the field.

**Left.** 42 classes are more than two such cores carry, and a drain stops at its standbys' capacity. So the last node waited out its 30 s, its remaining rooms failed over, and videos were paused for up to 90 s.
An old node that refuses by its own rule cannot be helped.
