# A test of the operator's tools

A model tester ran unchanged programs of a952c4fe as separate processes on loopback, with Go clients that sent audio. It played each find again on a build with the first fixes.
Each find passed once with its trigger left out. Causes are from reading.

## What it found

- [Deleting one lesson's report erases all of the room's](bugs/erase-of-one-lesson-takes-all.md)
- [A change just before a restore costs a room its members and rules](bugs/change-before-restore.md)
- [An erasure that lay in a paused node erases a later lesson's report](bugs/late-erase-takes-later-report.md)
- [With `report-disk-mb: 0`, earlier reports can be neither read nor erased](bugs/reports-stay-on-a-disk-set-to-0.md)
- [The steps for changing the store's members delete all reports](bugs/new-store-members-lose-reports.md)
- [A recorder goes on writing to the nodes' former archive](bugs/recorder-keeps-old-archive.md)
- [One damaged page of attendance keeps the sound ones out of a backup](bugs/attendance-pages-and-their-room.md)
- [Deleting a damaged room leaves its attendance in the store](bugs/attendance-pages-and-their-room.md)
- [A list of sources that is one space unmutes a member](bugs/blank-list-allows-sources.md)
- [A read of attendance during a deletion reports damage](bugs/attendance-pages-and-their-room.md)
- [A restore that shrinks its pages counts restored rooms as kept](bugs/change-before-restore.md)
- [A clean stop of a cluster with further relays leaves lessons unbilled](bugs/lesson-never-billed.md)

## What held

Each ran once, at a952c4fe unless it says otherwise.

- An upgrade from 9cdb8be, a roll back, an upgrade and the raise, with six nodes in three zones and clients of both releases. No audio gap reached 0.5 s, and each lesson had one bill. It held on a build with the first fixes too.
- Stopping all of one, three or five nodes for 30 s during lessons billed none of the outage.
- Stopping four of seven relays at once kept every bill, and every archived report.
- A restore of 5,000 rooms beside four lessons, through three losses of the quorum, kept every visit, in five runs.
- Eight restores that were sent while a rebuilt store started kept their attendance and the cluster's version.
- 2,091 reads of attendance through 60 starts of a lesson never lost a visit.
- A node of the previous release that was fenced out refused `rooms delete`.
- Of 89 variants of a backup, a settings file and `api.key`, none was seen to be misread. Of the settings, only the start and the relay's name and zone were compared.
- Every metric that the alerts and the dashboard name is served by a new node.
- On a build with the first fixes, restoring 136 of a store's own backups, taken through reloads, an outage and a crash, changed no visit.

By the code, `report-days: 0` is refused.

## Leads

Seen once:

- Other calls ignore a query too. `POST …/token?ttl_seconds=5` gives a token of six hours, and `PATCH` of a member with `?waiting=true` answers 200 and changes nothing.
- `POST /v1/rooms/ROOM/recordings` with a `started` past the year 9999 in UTC sends a webhook whose `data` is null.

From reading:

- The unit's `ProtectSystem=strict` has no `ReadWritePaths`, so a directory archive outside the data directory is read-only.
- The image's `BRIGHTRELAY_DATA_DIR` wins over a settings file's `data-dir`, so a store can land on an anonymous volume.
- `RoomsWaitForARelay` advises `relays forget` without `--started`, which is refused while a room waits.
- `BRIGHTRELAY_API_KEY` wins over the flag `--keys`.
- Every word of a key file is a key, so a label of 32 characters or more beside one is a key too.
- A backup has no checksum, and a misspelt `waiting` or `needs_tutor` in it is restored as off.

Not run: systemd, Docker, Kubernetes, the alerts in Prometheus, and an upgrade with TURN. An upgrade under loss was not run either, since the kernel had no netem.
