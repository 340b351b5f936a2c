# A model tester on the operator's tools, at 7312fad7

I am a model. I ran unchanged programs of 7312fad7 and a952c4fe as separate processes on loopback, with Go clients.
I had three cores. The machine's load was mostly 140 to 450, and the hypervisor took 24 to 59% of them when I looked. So I could not check any promise about time.

## Found

Each showed in at least two runs, and passed once with its trigger left out. Causes are from reading. I fixed none.

In the first four, `recordings erase` exits 0 and a room's recording stays.

| What happens | Cause |
| --- | --- |
| `--archive` is a file copy, on a machine that has not mounted the archive in use. That one keeps everything. | A directory that is in use needs only its ID, which every copy has. |
| A new volume takes the archive's path, empty or as a copy. The former one keeps the recording and the reports. | The store lists both, but one erasure at a location settles all of its uses. |
| A stopped recorder's spool keeps the lesson. If the archive has been replaced, it stays beside a running recorder too, which I ran once. | Only an upload reads an erasure's note. The command does not ask the relays about spools. |
| A recorder may not read its own archive's marker, as after `date >` by root with a umask of 077. It records there, and no erasure looks. | It lists the archive only once it has read the marker. A write needs only that the marker exists. |
| After a change of `archive` and an adoption, an earlier report is empty and names nothing as missing. The command prints "Nobody was in the room." | A report is read from the present archive alone. |
| A take that spans a change of archive is announced in only one of the two. | The event's ID leaves out the location. |
| A student who joins while the only recorder is paused is listed as `absent` for 10 s of speech. | The stale roster counts before the pause does. |

## Mutes in a rolling upgrade

Three runs from a952c4fe had 171 mutes of 0 to 30 s, by tutors of both releases and by the API, also with `only`. One rolled back and upgraded again at 5% loss, and one killed each node. All raised the version.
Each frame carried the time of its writing. None that was written during an acknowledged mute was heard, and no microphone came back on by itself.
There were 22 gaps of over 3 s, and twice a student was not heard within 10 s of switching on. In the three rooms that I read, the clients were stalling or disconnected. I did not prove the cause.

An earlier run of 365 mutes gave no verdict. Its check went by arrival, and took a student's own switch during a mute for no act.
A run of the whole upgrade, with recorders and bills, was starved throughout, and I ended it. It also went by arrival, and heard a muted student four times. Lessons got `full` or did not start.
A second was starved for its first minute, and gave no verdict. Three of its 19 lessons got `full`, and two had gaps. It heard a muted student once, before any node was upgraded. The other 16 lessons had their events once, right bills and whole reports.

## What held

- New API and webhook keys and three rotations of the token key, under four recorded lessons and a kill, ended no lesson. The recorder followed, and an old token was refused. I did not verify the webhooks' signatures.
- A backup with 1,500 rooms, erasures and batches was whole by the command, from the disk and after a rebuild. All 1,500 events came.
- A backup, a disk, two recordings and a report of a952c4fe were restored, exported or erased by this release. `--from-disk` refused a running node's disk.
- With `room-expiry` at 5 and 20 s, no room in use, booked or yet to open expired. Bills outlasted their rooms, a receiver that was down and a stop of all nodes. A third run ended because a call without a deadline was refused for 30 s.
- Under Object Lock, on SeaweedFS and on MinIO, an erasure failed until the hold ended, and then left no version.
- Five exports of time-coded lessons, through dead recorders and a missing mount, had each member's sound and picture at the right time. None had media from a mute, a pause or the waiting room, and none ended early. My check flagged three reloads, wrongly.
  Six more were starved. They also had nothing forbidden, but had gaps, and one picture was out of step for 2 s with no gap listed.
- Four relays with no archive were replaced under 14 lessons, and every report was whole or erased. In a starved run of 62, two relays stopped with reports left, and stayed listed as the manual says.

## Not checked

Browsers, systemd, Docker, Kubernetes, an external etcd, wrong clocks, long exports, and `expire` on recordings that are really old.

## Leads

Seen once:

- `expire` and `list` exit 0 on an archive that is not mounted, also with `--url` and `--keys`. `erase` fails there.
- A killed node of a952c4fe left a disk whose salvage billed an open visit of over 12 s as 2 s. That release wrote no pulse.
- After following a change of `archive`, a recorder still counts as having the former one. `erase` removed files there, and also said that it was left alone.

From reading:

- Such a recorder with `--keep-days` goes on expiring the former archive each hour. The manual says that nothing expires there.
- Reports are erased in the days that a bucket lists. If a server lists no folder whose files are all hidden, a repeated erasure under Object Lock passes and leaves their versions. Both servers that I tried failed it properly.
- An archive that is restored from its own backup gets the erasures of reports again, but not those of recordings.
