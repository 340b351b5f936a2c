# A model tested passed dials, lines and silent crowds

The tester was a model. It ran unchanged nodes as processes in network namespaces, on four cores of a crowded machine, from 27a1f24e on.

## Finds

All three are fixed, each with a test that failed first.

| Find | Cause | After |
| --- | --- | --- |
| A join replaced its own session. With a round trip of 520 ms and four URLs, Chromium's first picture took 5.2 and 8.9 s, and 3.6 s with one URL. Firefox once took 5.7 s at 15% loss. | Every dial without a route was passed on, and a slow client makes one each 500 ms. It also dials the owner between the route and the welcome, and Firefox's request can outlive its hang-up. | Only a stay's first dial is passed, and one from before a welcome that its client has answered is refused. 3.5 s in three of three. None of 28 Firefox joins took over 2.3 s. |
| A shared link's outage of 4 to 7 s moved up to 40% of the rooms behind it. 0.6 moved none. | [Standbys learnt of the silence late.](silent-crowds.md) | None moved in four such outages. A cut from the owner still resumes within 1.3 s. |
| A removed member's token made 1,400 requests a second read the store. | The read that finds the owner came before any limit on a member. | Four a second, after 20. |

The first may be the 6.2 s in [passed dials](passed-dials.md#figures). That join was not traced.

## What held

- **80 joins in Chromium and Firefox,** on six nodes: through a balancer, on TURN, and five with 0.6's SDK. The passing node and the owner were each killed and paused. No message was lost at the end of a passage, and a removal took effect at once.
- **A rush of 1,400 people at three nodes on one busy core.** `/metrics` and `/readyz` answered within 0.5 s, and within 1 s beside 600 of 0.6's clients. From the crowd's own address they took up to 8.5 s, of which the manual warns.
- **Rushes of 200** with a node cut from the store, with no quorum for 6 s, and with a node that took no peer's call. Everyone got in.
- **18 nodes.** The store's members got lessons only once the others were full, and a member's death was survived in 1.3 s.
- **A rolling upgrade from 0.6,** with old and new clients joining, then the raise to version 4 and a kill. The longest silence was 1 s.

## The changed tests

The four `plan` tests only follow a rename. `unreached.txt` loses three dials, and no verdict's time changes. `post` takes a 204 for an empty ticket, and the tests still require the full ones.
The window's test fits the stream, but at cluster version 3 mirror calls now have neither throttle nor window.

The simulated store is more lenient, and hides no regression:

| | Seeds of 40 that fail `TestStarvedRelaysFind…` | Its sibling's waits in 60 seeds |
| --- | --- | --- |
| Before succession, old model | 13 | 1.7 to 11.2 s |
| After, old model | 9 | 1.7 to 15.9 s |
| After, new model | 2 | 1.8 to 3.5 s |

So the sibling's ceiling is now 5 s, from 7. Of the two seeds that still fail, one is late and one takes a room from a sound relay.

## Leads

- Each passed join still begins a connection to the owner, and drops it at the welcome. Once, after a leave within a second, the tutor saw the student join again. That dial [had landed late](rechecks-of-wrong-answers.md).
- A first dial that is passed, and a second at the owner's own URL, can still cross on a slow link.
- A full cluster told the last of 600 people so only after 7 s, with three nodes on one core.
- In one rush a person got in whose partner was refused as `full`. A refusal is kept for 15 s, and a line can last longer.
- No gauge counts the dials that wait for a processor: `dials_waiting` was under 20 while 1,300 waited.
- Not tried: DTLS peers other than the two browsers and the Go clients, and placement in a common overload of more than three relays.
