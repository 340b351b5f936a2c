# A restore sent no `lesson.ended`

**State:** fixed. [A bill that is repeated shorter](restore-shortens-bill.md) is open.

A model that tested attendance took a backup during one lesson, and 7 s after another had emptied. It then killed all nodes, rebuilt the store and restored.
In both of its runs neither lesson got `member.left` or `lesson.ended`, so a bill from webhooks lacked them.

This is fixed. A restore into another store ends each running lesson as of the backup, and sends whatever else the room's record had not delivered. The events go into the backlog in the write that restores the room.
A restore into the backup's own store sends none, since the room's deletion ended its lesson.

## One ID for both ends

Usually the first cluster outlives its backup and ends the lesson itself, so a second `lesson.ended` must have the same `webhook-id`. An event's number comes from its time, which the two do not share.

| The ID of an ending comes from | Verdict |
| --- | --- |
| A number that is reserved at the lesson's start | The owner's dispatcher needs numbers that rise. |
| The lesson's start time | A lesson of no length can share it with the next, whose bill would pass for a repeat. |
| **The number of its `lesson.started`** | Chosen. It adds about 25 bytes to the record of a running lesson with webhooks. |

Such a repeat can have another body than the first, with shorter stays that are marked `estimated`. So a receiver must keep the first, and remember IDs for as long as backups are kept.
The audit demands equal bodies, and now excepts an ending that is dated before a rebuild and comes after it.
A store that goes back to a snapshot also ends its running lessons under their earlier IDs, where it used to bill them twice.

[Backups now hold the backlog](backups-drop-bills.md) too.

## Two faults beside it, also fixed

- A stay of 32 s that was open at the backup came back as 0 s, since open stays are seldom stored. A live backup now extends them to its own time. Asking each owner would be exact for a silent member too, but would make a backup wait for dead relays.
- When the version rose during a lesson, each stay began at the room's last move, and only the first member's was marked `estimated`. Now all are.
