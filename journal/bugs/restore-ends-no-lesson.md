# A restore sends no `lesson.ended`

A model that tested attendance took a backup during one lesson, and 7 s after another had emptied. It then killed all nodes, rebuilt the store and restored.
In both of its runs neither lesson got `member.left` or `lesson.ended`, so a bill from webhooks lacks them. `GET /attendance` has their stays.

This is open. Usually the first cluster outlives its backup and ends the lesson itself, so a second `lesson.ended` would bill it twice. A fix must give both one `webhook-id`.

Two faults beside it are fixed:

- A stay of 32 s that was open at the backup came back as 0 s, since open stays are seldom stored. A live backup now extends them to its own time. Asking each owner would be exact for a silent member too, but would make a backup wait for dead relays. `--from-disk` still ends them where they were last stored.
- When the version rose during a lesson, each stay began at the room's last move, and only the first member's was marked `estimated`. Now all are.
