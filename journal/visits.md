# A visit's lesson, role and booking

**The problem.** Testers showed seventeen wrong bills and events on real processes, most with no fault. In each, something about a visit was decided late from the room's present state, or early from a record that lagged.

| What | The one place that decides it | The bugs |
| --- | --- | --- |
| Whether it begins | A join or a packet. An admission only adds to a lesson whose class is there. | [A call began a lesson](bugs/api-call-begins-a-lesson.md) |
| Its role | Its start. A new role is a new visit. | [Another role](bugs/visit-changes-its-role.md) |
| Its lesson | `lessonAt` for late time, and `settle` for a watcher's end | [Outside its lesson](bugs/visit-outside-its-lesson.md) |
| Its booking | `Event.labelledAt` | [Another booking](bugs/event-names-another-booking.md) |

## Options

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| Does an admission begin a visit at all? | Yes, beside an open visit of the class. | Always waiting for the packet is simpler. It adds a write to each admission, and messages use the visit's start. |
| How does the API's node know that the class is still there? | By a packet of the last 15 s, in the record or else in the owner's book. | At first the owner undid an admission that came too late, but [its event had gone out](bugs/join-announced-in-the-last-lesson.md). |
| A watcher is removed while the class is briefly away. | Their visit ends at the class's last packet. | Waiting 15 s for the class would delay `member.left`, and block that member's next visit. |
| Who cuts the visits of a full lesson? | The owner, when it hears the next one. | Any other node has each open visit as of its last write, and would lose the rest. |
| Late time from before any stored lesson | It is a lesson of its own. | Joining the next lesson, as before, put visits before `started`, where reads by period miss them. |
| A further bill's booking | That of its first visit's start | Its first bill's would need a stored time, and is wrong for a visit of an earlier booking. |

## Wrong guesses

- That an admitted visit with no packet should never move its lesson's end. In 72 of the model's 1,000 seeds, a visit then lay after that end.
- That a watcher may outlast an open visit of the class by 3 s, for idle connections. It did so after the lesson's end in 2 of 1,500 seeds, and the rule is simpler without it.
- That an open visit which lags by over 15 s has only not been observed. A join that keeps failing looks the same.
- That only unfinished visits show whether the class reached an admission. A lost owner's are finished first, so the admission was undone, and nothing was left to end the lesson. The model lost that bill in 1 of 700 seeds. Nothing is undone now.

## What remains

- A bill has one entry for each member, with the role of their last visit. Its visits show no role.
