# An event named another booking

**State:** fixed.

**Found by:** two model testers, on real processes.

| How it showed | Cause |
| --- | --- |
| A `lesson.started` had metadata that was set after it, by 0.3 s with no fault and by 25 s in an outage. | An event with no name was taken to be made at its own time, but `replay` makes those late too. |
| One `PUT` set a booking and admitted its student, whose `member.joined` had the booking before. | `Spill` gave the old value to the change's own events. |
| The backend set the next booking when a bill came. The further bill named that one. | It went by its own end. |
| Bills that had been delivered came again around the next booking's `PUT`. | Every change of metadata moved the record's events to the backlog, and only the owner knew that they were delivered. |

**Fix:** `PastMetadata.Of` goes by every event's time, and for a further bill by its first visit's start. In the millisecond of a change, what ends has the old value and what begins has the new.
`Track` dates no change before the last change of metadata, whichever clock dated that. A change now moves events to the backlog only if the record could no longer label them.

**What failed:** on paper, dating a new visit 1 ms after the change. A change that replaced the whole class would then have left a gap, and `replay` would have ended the lesson there.

**Cost:** while a room's owner runs release 0.7, a start or a join that is still undelivered at a change goes out with the new value.

**Tests:** all in `internal/store/room/metadata_test.go`.
