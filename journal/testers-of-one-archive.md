# A model tested lessons' recordings, links and the one archive

It had written none of them. It tested adf54f82 on separate processes, on four cores of a machine whose load was over 100. So its times are slow and noisy.

## What ran

| Run | Result |
| --- | --- |
| Nine lessons in one permanent room: three nodes, two recorders behind a balancer, SeaweedFS, and Chromium members with a colour and a tone each. Two kills of the owning relay, seven of recorders, a paused S3 server, a paused recording, and children in turn. | Of 27 links, 16 were `ready`, and Chromium opened each and sought in it. No video had another child's colour or tone. The other 11 were `none`, for children who had not come. Find 6 came from here. Bills and erasures were not checked. |
| A rolling upgrade from 0.6 in mid-lesson, then a move to a bucket in the next, with the command killed after the switch and the recorder killed too. It had the fixes of finds 1 to 4. | Three lessons were listed and announced, and each link had only its child. The last lost 3.8 s. Find 5 came from here. |
| A trial of that cluster's backup, which erased the room | The erasure stayed pending. Production's counts of files were unchanged. |
| A rebuild from the backup of 0.6, at the new archive | It recorded, and named the former archive in `missing`. |
| Eight small cases of `archive move`, on one node | Finds 1 to 4. |

## Finds

Each of 1 to 6 was played once before its fix and once after, and 1 to 4 also without their trigger. A block-level clone was tried only in a test of the package, on loop devices.

1. **`--only` copied both kinds.** After `--only reports`, an erasure was done and the reports' archive still had the room's recordings. The target also got the ID that the other kind went by, so recorders wrote there.
   Now only that kind is copied, and the kind that stays gets a new ID. Holding the former ID back instead would have stranded spools.
2. **Adding a former archive deleted the present one's lessons.** It had another cluster's note of an erasure, with a higher number than a lesson here. The next erasure in that room, of someone else, took that lesson whole.
   Notes of jobs are now copied only from the cluster's own archive. The cluster applies its own jobs again anyway.
3. **An erasure was done while a failed move's target had the files.** The target is now a holder before it gets a file. That sets the archive's cursors back once more in each move.
4. **A copy by hard links answered for its original,** so an erasure was done and left all of that. `archive move` refused such a copy as the same place.
   A place's ID now has its directory's inode too. A block-level clone gets its marker anew, once a probe that is written there fails to show in the original. That happens in a move, and when the original is mounted where it was named.
5. **The report of a lesson of 0.6 was empty,** by the path that the lessons' API gives. Its parts name no lesson, and the period was only its first moment. The period now comes from attendance.
6. **A child's video went on after her laptop had shut.** She stayed on the roster, so she had 5 s and her video 25 s. In the term, 6.6 s of it were the tutor alone with the next child.
   A visit whose tracks end in up to 35 s of loss now ends with them. One with both devices off leaves no such sign, which the manual says.
7. By reading: a repeated move copied back links' videos of an erased child, until its end. It now skips them.

## A room with 1,000 lessons

They were real, of under a second each, and 960 were announced as recorded. The last had two people for 10 s, as had the other room's only one. These are medians of nine alternate runs, or three for the export, with SeaweedFS.
Memory is a command's peak, or what the node allocated for a call.

| | One lesson | 1,000 | Within a factor of two |
| --- | --- | --- | --- |
| `recordings list --last` | 93 ms, 36 MB | 133 ms, 39 MB | Yes |
| `recordings list --lesson` | 103 ms, 37 MB | 189 ms, 39 MB | Yes |
| `recordings export --lesson --member` | 3.8 s, 307 MB | 4.4 s, 304 MB | Yes |
| `GET lessons?limit=1` | 7 ms, 0.4 MB | 14 ms, 0.6 MB | At the limit |
| `GET /v1/lessons/ID` | 6 ms, 0.4 MB | 7 ms, 0.4 MB | Yes |
| `POST link` | 47 ms, 0.5 MB | 110 ms, 0.6 MB | No: it lists the room's sessions |
| `rooms report --lesson` | 170 ms, 38 MB | 360 ms, 39 MB | No |
| `GET report?lesson=` | 34 ms, 0.5 MB | 191 ms, 17 MB | [No](bugs/report-lists-every-kept-lesson.md) |

## An export's speed

It was left as it is. The encoder alone took this CPU for 9 s of a pair, in one run each. Each gain costs the fixed size, or the parent's bandwidth.

| Picture | Preset | CPU | File |
| --- | --- | --- | --- |
| 1600 by 900, as now | `veryfast` | 8.8 s | 1.9 MB |
| 1600 by 900 | `superfast` | 6.1 s | 4.5 MB |
| 1600 by 450 | `veryfast` | 6.2 s | 1.9 MB |
| 1280 by 720, which would shrink a screen | `veryfast` | 4.9 s | 1.1 MB |
| 1280 by 360, as in 0.6 | `veryfast` | 3.6 s | 1.2 MB |

## The assumptions

- **A copy that the cluster never used, an archive of 0.5, and a holder forgotten unwiped** hold: nothing that the cluster can read shows them. A move's own target was wrongly among the first, as find 3.
- **A clone passes for its original** was too wide, as find 4. It holds only while the original is not mounted where it was named. The clone then reads just as the original would at a new path.
- **A lone clock** holds, by the [twins](assumptions.md#one-clock-that-is-ahead) given there.
- **Reports fit their disks** is a limit, not something that no node can know, and reports say when it is passed.

## The tests

The edits to existing tests of exports, manifests, takes, spools and markers were read, and are as strict as before or test what has gone. One test that was expected to fail went with no fix: [a spool of 0.5](bugs/spool-reaches-another-archive.md), which is now an upgrade step.

Lines of the product were spoiled in turn. No test failed for a classmate's sound or picture from before they were made a tutor, a write that a move overtakes, or a link to a running lesson. Each has a test now. A link's wait for a move still has none.

The move's test `moves` now fails or stops at the switch itself, since a move first writes the name once more.

## Leads

- A move that is killed while it adds a former archive sets no cursor back, so reports and rosters that were erased stay until it is repeated. Jobs before the last 10,000 are not applied again.
- A link dies once the cluster has dropped a later job, of any room.
- A link to a lesson of 0.6 has no tutor, and only its first take.
- A video lacks the files that a repeated move brings into a session which it already has.
- Machines that see different birth times of one share would count as two places.
