# A model tester on the operator's tools, at 8d1ad12d

I am a model. I ran unchanged programs of 8d1ad12d and a952c4fe as separate processes on loopback, on three cores. Go clients sent Opus, and some sent a small VP8 picture.

## Found

Each showed in at least two runs, and passed once with its trigger left out.

- [An export onto a disk that fills left a cut or unplayable file, and exited 0](bugs/export-on-a-full-disk.md).
- [A note beside a key was a key too](bugs/note-is-a-key.md).
- [`ReportsNotKept` stayed silent while the archive took no report](bugs/unarchived-report-raises-no-alert.md).
- [`RoomsWaitForARelay` advised a command that is refused](bugs/alert-advises-a-refused-command.md).

## Rolling upgrades

Twelve runs followed the manual, with 776 lessons in all. Ten began at a952c4fe, and two only restarted this program. They had three to six nodes in three zones, and 5 or 10% loss.
Clients were of both releases, three in ten on TURN. Half of the lessons were recorded, and the receiver of webhooks was down for most of each run.
They covered roll backs, a store of one, three or five, an external etcd, a directory, a bucket and no archive. One stayed mixed for seven minutes.

In all twelve, each lesson that began had its events once, and one bill within 3 s of the truth. No running lesson ended, and no confirmed message was lost.

| Runs | Result |
| --- | --- |
| 5 | No check failed. No gap in sound or picture passed 1 s. |
| 3 | Only my checks were wrong, and I corrected them. They counted `absent` as lost, a send before a join as failed, and allowed nothing for the report's sample that each move drops. |
| 2 | The cores were shared with my other runs. Two pictures stood for 3.1 and 3.8 s, and two reports named something as missing. |
| 2 | The cores were overloaded, as far as I can tell. Gaps reached 9 and 15 s. In the second, eight lessons got `full`, and a muted student was heard twice, over 0.7 s after the mute. The same settings then passed. |

I did not measure the cores in the last four, so their cause is not proven. In the runs that I did measure, the hypervisor took up to 58% of them.
A thirteenth run, to 790d81d0 with the four fixes, passed with 51 lessons. The four cases above passed there too.

## What else held

- Three runs took 215 backups through reloads, waiting rooms, removals, closing hours, kills, pauses and restarts. Restoring them over their own store changed none of 160 visits. Every third, restored into a rebuilt store in order or shuffled, ended with the same visits and bills.
- Two rebuilds in mid-lesson had 15 lessons each, and every lesson got one bill and one `recording.ready`.
- Of 41 salvages of a damaged disk, 25 failed and wrote the rest. Ten had damage in the log's last 32 kB, and exited 0 without up to 28 of the last changes, as the manual allows. Six wrote nothing: the database was gone, cut short, or had lost both of its first pages.
- Replacing all three members with empty disks, 20 s apart, kept nine reports with no archive. A drained relay emptied its folder of reports.
- With an external etcd at its quota, a lesson went on, `backup` worked, and the bill was exact afterwards.
- After the raise, a store member that was started with a952c4fe exited.
- In Prometheus, an alert fired for a full or read-only archive, the same with a spool that could not be written, a restarted recorder's spool, and a read-only folder of reports.
- None of 27 variants of a settings file and 10 of `token.key` was misread.

## Not checked

The embedded store's quota: I filled it only to 4.5 GB. Also systemd, Docker, Kubernetes, browsers, AV1, exports of over three minutes, and the alerts that wait 15 minutes or more.
The unit makes a directory archive read-only. It and the manual now say to add `ReadWritePaths`, which I have not run.

## Leads

Seen:

- Segments have no checksum. A zeroed tail in one cost a second of sound, and two zeroed sectors of video went unnoticed. Those exports exited 0. Seven other damaged files were refused.
- A clean move seems to drop up to 2 s of a report's samples.
- The muted student above. Once all nodes were of a952c4fe, and once they were mixed. Their last frames came 1.1 and 1.3 s after the mute, at a starved client whose sound had gaps of seconds. That fits a delay, but I did not time the wire.
- A rebuild bills nothing after the quorum was lost, as the manual says, though the relays keep that time on their disks.

From reading:

- `backup --from-disk` does not say how old the disk is. A member that had been down for days gives old members with exit 0.
- An export that is killed, or loses its terminal, leaves the lesson's sound in a hidden folder beside its file.
- The steps for changing `store-members` take the backup before the stop, so changes between the two are lost.
