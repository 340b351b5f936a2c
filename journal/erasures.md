# Erasures as jobs

## The problem

Version 0.6 erased by time. An erasure left a dated note, and every writer compared the dates of its files with that. It then asked whoever it could reach, and succeeded.
Five open bugs came from those two choices, each with a test that was expected to fail:

- A clock that was set back made a later lesson look erased ([spools](bugs/set-back-clock-spares-spooled-files.md)).
- A dead recorder's spool was known only to the relays that had heard it, for 15 minutes ([erase](bugs/erase-leaves-a-spool.md), [alert](bugs/restart-forgets-a-dead-recorders-spool.md)).
- A forgotten relay's disk was known to nobody, and the store's list had no bound ([reports](bugs/erased-report-comes-back.md)).

Each earlier fix had added a rule: witnesses of early notes, redating, two readings of a note, a monotonic check, saved lists of spools. A date also cannot say "this lesson" or "this child".

## The design

A job has a number. A file's name has its lesson, and the highest number that its writer knew when it began the file. A job voids the matching files that have a lower number: `room.Job.Voids`.
Each disk and archive is a holder in the store, with one cursor. A job is done when every cursor has reached it. `archive.Holding` is the one loop that all four kinds run.

| Question | Chosen | Ruled out, and why |
| --- | --- | --- |
| How does a file show that it came first? | A number in its name. | Its date needs clocks. Its lesson alone fails for a lesson that runs through the erasure. |
| What if the store goes back? | A number is at least the time in milliseconds, and each place keeps its own cursor, which raises the counter. | A plain counter would give numbers twice after a restore. |
| Who cleans the archive? | Every recorder, after its own writes have ended. Folders are taken in random order, so they share the work. | One elected worker misses a file that lands after its pass. A second pass after all spools would leave the files there for as long as one recorder is dead. |
| Is a relay always a holder? | Only while its disk has reports, or is their only place. | Then each relay that an autoscaler kills would block every erasure. |
| And its memory? | The node that is asked tells each living relay, and notes that in the job. A paused one finds the archive's note when it writes. | A watch on the jobs tells nobody who has seen them. |
| How is a member taken from a shared file? | It is written under a new name, and the old one is then removed. | Removing first loses the classmates' share in a crash. |
| What does a note say of a member? | A hash. | Their ID in a file's name would outlast their erasure. |
| What does `erase` do with no cluster? | It removes the files, and notes by name the sessions that were still being written. | With no note, a running recorder would not know that its keyframes are gone, and lose up to 60 s of video. A numbered note would void later lessons that wait in a spool, which is the old bug again. |
| A lesson from before version 4? | It is refused. | Its files do not name it. Matching them by time would judge by a clock, and might succeed and leave some. |
| Before the raise? | A room's job is stored and applied, and stays pending. It spares 0.6's files that began after it was asked for, and the raise has every holder apply it again. | At first they were refused, by which nobody gained. A job that waits for the raise would take every lesson until then. A node of 0.6 still fails its own, since turning those into jobs would be code for it alone. |
| Entries that name no lesson? | A lesson's job has the time since the lesson before, and takes those within it. In a deleted room it takes them all. | Naming the lesson at the source: a relay that refuses a join may have no record, and one who comes early has no lesson yet. |

These were reasoned, and only the chosen ones were built.

A confirmation counts only if the holder's record is unchanged since it read its work. A restore or a forget sets cursors back, and work from before that must not move them on.

## What went wrong on the way

- **A relay wrote to an archive that was not yet listed.** A test's archive could not be identified, so jobs were done at once and its files stayed. A process now lists the archive before its first write.
- **A member's name came back.** One who has shut their laptop stays on the roster for half a minute, and a new session would have noted them again. They are now left out until a frame of theirs comes.
- **A lesson's first moments were in the folder of the one before.** On real processes, a member's erasure rewrote notes of a lesson that she had not been in. The recorder had stayed, and noted her before its next claim came.
  Erasing her lesson would have left that. The owner now ends a recorder's session when the next lesson begins, so that lesson starts about 0.1 s late, as any does.
- **A slow bucket outlasted the command.** At 700 ms a request, a recorder took over the command's 10 s: it did its spool's pass and then the archive's, each with about 15 requests in a row.
  The two now run side by side, a hidden listing is one round trip, and the command waits for a minute.
- **One loop was not enough for a recorder.** While the archive hung in one job, it would not have learned of the next, and all that it recorded meanwhile would have been void. Learning now needs no archive.
- **Deleting the relays' saved lists of spools would have let `recording.ready` come early** after a restart. A holder now says whether its spool has files. A relay that has never heard such a one holds every take for 15 minutes, where it used to hold only that spool's.
- **An expiry could not see what it had hidden.** Under Object Lock a removal only hides files, and Amazon then lists their folder no more. So the repeat found nothing, and succeeded. Whoever promises that files are gone now lists versions too: `archive.WithHidden`.

## Costs

- A killed recorder blocks erasures until it restarts or is forgotten. That is the point.
- While both the store and the archive are down, a relay that is not yet a holder keeps its reports in memory.
- A relay that is killed between a write to the archive and its check can leave a void part. No reader shows it, and the sweeper removes it within 10 minutes.
- When idle, a node makes about 4 reads of the store in 10 s and lists the holders each 15 s. A recorder makes 4 reads in 20 s. These are counted from the code.
- Every recorder lists a room's folders for each job, and for a member reads all of that room's notes. That was not measured with hundreds of recorders.

## Evidence

A model ran these on four shared cores. Each ran once, unless a count is given.

| Check | Result |
| --- | --- |
| Three nodes, a recorder and two lessons of Go clients in one room. One child is erased in mid-lesson, then the recorder is killed, and the other lesson is erased. | On relays' disks with a directory, and on SeaweedFS: no file that was searched named either child. The classmate's 13 s had no gap at the erasure. The lesson's job waited for the dead spool, and ended at its restart. In the bucket, reports were checked only through the API. |
| The time of an erasure there, with all holders running | 0.4 s for a member or a room, and 0.1 s for reports alone. |
| A rolling upgrade from 0.6 under two lessons, with and without an archive for reports | Erasures failed at both kinds of node until the raise. After it, a room's and a member's left nothing in the files of either version. |
| The recorders' seeded model, with kills, outages and erasures | 50 seeds passed. It allows an event whose files go in the same instant, as it did before. |
| Nine lines of the new code, each spoiled in turn | A test failed for each. |

No browser took part, and no run had more than one machine.
