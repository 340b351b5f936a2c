# A join that was given up

**Problem.** Of a member's two clients the younger stays, and a dial carries its own age. That age is as old as the dial's delay.
When an uplink lost TCP data for 0.3 s, and the page left and joined again, the kernel resent the first request afterwards. It passed for the younger, and the live lesson ended with the final `replaced`.
The other order is as bad: the dead dial comes first, and the live one is refused for being older.

| Option | Why not |
| --- | --- |
| Send the start of the stay by the client's clock | Two devices have two clocks, and released clients do not send it. |
| Let a page's new `Lesson` name the ones that it gave up | It misses a reload, another tab and every other client. |
| Evict only when the newcomer answers its offer | A member would have two sessions for a while, which the roster, the offers and the budget all rule out. |
| **Ping the one that would stay** | Chosen. Every WebSocket library answers by itself, so no client changes. |

Only a member who already has another client's session pays, with one round trip. A newcomer that does not answer in 2 s gets `unavailable`, and a present session that has shown no life is closed without an error.
Neither is final, so a client that was merely slow dials again and wins by its age.
