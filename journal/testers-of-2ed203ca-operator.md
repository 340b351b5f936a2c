# A model tester on the operator's tools, at 2ed203ca

I am a model. I ran unchanged programs of 2ed203ca and a952c4fe as separate processes on loopback, with Go clients that sent only audio.

## Found

Each showed in two runs of two, and passed once with its trigger left out. Causes are from reading.

| What happens | Cause |
| --- | --- |
| With the receiver down, restoring two backups in either order loses a whole lesson's events. | Two different batches get one key. The dispatcher keeps the first one's list, and the store keeps the last one. |
| Restoring the store's own backup exits 0 and brings back no visit, if the room was deleted and made again. | Only another store's backup is checked for displaced rooms. |
| After an archive is moved with its marker, the default spool is neither uploaded nor logged. | Its folder is named by the archive's location. |
| After a rebuild, recordings go beneath a missing mount, and a returning relay keeps erased reports. | The new store knows neither the archive's location nor the erasures. |
| While nodes are being given an `archive`, an erasure gets 204 and leaves the report there. | Only the node that takes the call erases an archive. |
| After a change of archive, `erase` exits 0 and leaves the files in the former one. | It goes by the present setting alone. |
| Giving a displaced room another ID, as `restore` advises, bills its lesson twice. | The first try has sent the events, and a webhook's ID depends on the room's. |
| A lost disk's reports are not copied while another relay restarts every 40 s. | Each restart puts the repair off by a minute. |
| A recorder whose UDP is blocked records nothing. | It does not use TURN, and the manual does not say so. |

## Held

- Seven runs of an upgrade from a952c4fe, a roll back, an upgrade and the raise, on five nodes, with 144 lessons in all.
  They had mixes of zones, TURN, 10% loss, drains, restores, empty disks, kills with `forget`, and rotations of the token key.
  Each lesson had one bill that matched its attendance, and no audio gap passed 3 s. Slow joins on TURN were billed from the join, and some recordings begun before version 3 shared an event. The manual allows both.
- A made-up backup of 3,000 rooms in mid-lesson was restored beside a live lesson. All 63,000 events came, with the embedded store and with an external etcd.
- With two of three disks emptied, the third could be salvaged in four orders of starting.
- Of 212 salvages with a flipped bit or a bad sector, 209 gave the right data or failed. The other three are under the leads.
- A later backup corrected the visits after an external etcd had returned to a snapshot, twice.
- A recorder went on through new certificates for the nodes.
- In Prometheus, the right alerts became pending or fired for a missing recorder, a full disk, a missing archive, refused bills and a lost quorum. I did not wait out most of their delays.
- None of 49 variants of a backup was misread in its members, rules or attendance.

## Leads

Seen:

- Once, a report lacked a lesson's last 14 s, and named nothing as missing. Its relay was killed as the lesson ended. Other relays were killed 16 s before and 17 s after. The copy may have been only in the last one's memory.
- Noise in the first sector of a leaf page can make the salvage of four rooms take 44 to 59 s or more, in place of 2 s. Two of the 212 were stopped at 40 s. The time goes to `tree.follow`. A large database was not tried.
- One zeroed sector of the log gave a different salvage with exit 0. It may have been the log's last, which looks like a torn write.
- `RecordingNotStored` cleared at a rolling restart, although a dead recorder's spool had not been uploaded.

From reading:

- A store's own backup restores no events, even for a damaged room whose deletion could not keep them.
- An older backup's last part clears the mark of a half-restored room.
- The unit still has no `ReadWritePaths` for a directory archive, and `RoomsWaitForARelay` still advises `forget` without `--started`.

Not run: systemd, Docker, Kubernetes, the balancer examples, `expire`, S3, new API or webhook keys, variants of settings and key files, video and browsers.
