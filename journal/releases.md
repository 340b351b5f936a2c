# The releases, fix by fix

This is the changelog as it was written at the time, by commit. Version 0.1 is 38a3309, 0.2 is bcdecc3, 0.3 is ce391a4 and 0.4 is 9cdb8be.
It grew to 6,400 words, most of them single bugs, and a reader could not find what to do in an upgrade. The changelog now keeps only that, and what a user sees.
Some steps below have since been replaced.

## After 9cdb8be

### To upgrade

- **Rooms no longer expire by default,** including those that are already stored. To go on deleting unused ones, set `room-expiry: 168h` on every node. Otherwise have your application delete them. Until the last node is upgraded, an older one still deletes rooms after its own `room-expiry`.
- **Add `--earlier-nodes-stopped` to a `restore` into a rebuilt or new store,** once they are stopped. The API takes `earlier_nodes_stopped=true`. Without it, [every change is `pending`](../docs/backups.md#restore-into-another-store) until you run the command that is printed. So it is for any backup without a mark: take a new one after the upgrade. Finish a restore's wait before you upgrade.
- **Upgrade the program wherever `restore` is run.** An earlier one sends rooms without their `origin`, so each page begins a wait, also in the backup's own store. A program that calls the API must send the `origin` and `marks` of each page as it got them.
- **Add `--started` to `relays forget`** if a room waits for the relay. The `pending` answer and the refusal give the whole command. The API answers `relay_awaited` without it.
- **A store of five that has lost its quorum now waits for all five members.** Start an empty node in the place of one that is gone.
- **Load the module `tcp_bbr`, and install the new `deploy/90-brightrelay.conf`.** Without BBR, video by TURN freezes on lossy links.
- **A node now serves TURN on the port of its `url`.** Move that to port 443 for schools that allow no other, and then remove a `turn-tls-listen` on that port. Or set `turn: off`. TURN takes 30% of the limit on open files.
- **Run `brightrelay relays raise-version 2` once every node is upgraded,** and you need no roll back. Until then a room cannot name a region, or use permissions. Older programs cannot join after that, nor join a cluster that this release has started.
- **Check whom you give the role `tutor`.** A tutor can now mute and remove the other members of their room.
- **A rolling upgrade must start from the last release.** The SDK and the Go client no longer work with relays from before tracks.
- **Check that a cluster with zones has enough relays.** It now [keeps slack for its largest zone](../docs/zones.md#slack). With three, it admits about a tenth less if its processors are the limit, and about three tenths less if `capacity` is.
- **Set `peer-advertise` if port 7441 is open only at the host of `url`.** It now defaults to the address on the network of `store-members`.
- **Install the new `deploy/brightrelay.service`,** which grants `CAP_BPF` and `CAP_NET_ADMIN` for [the deadline filter](../docs/deploying.md#the-deadline-filter). Without them, or before Linux 6.6, a relay works as before, and the example alert `DeadlineFilterOff` fires.
- **Your own client should send `searching`** when it has lost its room. Otherwise it waits 2.5 s for a failover when a whole zone is lost.
- **Leave 10 GB more in each `data-dir`, or set `archive` or `report-disk-mb`.** Nodes now keep [lesson reports](../docs/reports.md#where-it-is-kept) for 30 days. They hold members' names, and outlive their room.
- **To stop a whole cluster, signal all nodes at once.** A member that the store cannot spare now waits, for `drain-timeout` at most.

### Added

- [Messages](../docs/messages.md): `lesson.send` and the Go client's `Send` deliver text or bytes once and in order, through failovers. They need cluster version 2.
- Signalling also travels [beside the media](../docs/protocol.md#the-control-channel), and the SDK and the Go client write their own offers. A stalled WebSocket no longer delays a newcomer, a mute or a new standby.
- [`Lesson.check`](../docs/browser-sdk.md#check-before-a-lesson) tests devices and network before a lesson, and says what is blocked. The classroom offers it, and has a chat and raised hands.
- The SDK goes by [what a browser can do](../docs/browser-sdk.md#browsers). Firefox sends its camera in AV1, sends and plays redundant audio, and conceals a third as much at 15% loss. It still has one TURN connection. Safari gets redundant audio, a cover and several TURN connections, tested only in a stand-in. A page that forbids the worker gets a cover.
- A member who lacks AV1 [keeps only the encodings that they are sent on VP8](../docs/browser-sdk.md#members-who-lack-a-format). `quality` no longer has `no_copies`.
- Joins on a lossy link no longer wait for one TCP connection. `lesson.prepare` and `client.Prepare` connect before the click, as the classroom's lobby does. A proxy must pass [three new paths](../docs/protocol.md#tickets-and-prepared-connections) for that, and joins work as before if it does not.
- Microphones [send no silence](../docs/browser-sdk.md#bandwidth), so a class of eight can leave them on at 2 Mbit/s. A program that takes audio sees pauses of about 400 ms between timestamps, with no number missing. Scenarios have `speaks: in_turn`.
- [Permissions](../docs/permissions.md) that the relay enforces: a member's `may_publish` and `waiting`, the role `observer`, and a room's `opens`, `closes` and `needs_tutor`. A tutor has `lesson.allow`, `admit` and `remove`.
- The classroom has a waiting room, a tutor's controls, and signs for observers and recording. It shows a class's speaker large.
- While the store has no quorum, a member of a running lesson gets back in after a reload, or an outage of their link.
- A lesson that names no region moves near its lossiest member.
- `brightrelay check-fast-path DEVICE` says why a card cannot use [the fast path](../docs/deploying.md#the-fast-path), in its driver's words. `deploy/` has a patch that turns it on in Kubernetes.
- [Events and attendance](../docs/events.md): signed webhooks for lessons and members with `webhook-url`, and `GET /v1/rooms/{room}/attendance`. Both need cluster version 2.
- [Lesson reports](../docs/reports.md): each member's quality over time, with the freezes that their browser counted and a diagnosis, kept for 30 days. The operator's page shows them on a timeline, also for a deleted room. Each join, leave, refusal and move is a log line.
- The alert `StoreFilling` says when rooms pile up. `relays list` shows when each process started, and any wait after a restore.
- The SDK installs from a git URL of the repository, with its types, and a `Lesson` works inside Vue's `ref`.
- A room's statistics and the operator's page name the takeover that each person met, and its cause.
- The classroom's tiles can be enlarged from the keyboard, and on a phone the small ones take more rows.
- TURN carries a sharp picture to a student at 8% loss, where it was frozen three quarters of the time. In Chromium, [several connections take turns](../docs/firewalls.md#turn-on-a-lossy-link), so the student's voice takes 0.3 s there, and not 2.2. A clean link keeps one connection to each relay. A crowd on TURN no longer keeps a full link swamped. The Go client falls back to TURN too, or uses it alone with `ForceTURN`, and `bench` has `--turn`.
- One port serves HTTPS and TURN over TLS. The SDK [chooses between UDP and TURN](../docs/firewalls.md) by what each delivers, also during a lesson, and returns to UDP when it can. With UDP blocked, a join takes about 1.1 s. `lesson.transport` says which is in use, and a failed join has a `reason`.
- A [cluster version](../docs/upgrading.md#the-cluster-version), which refuses a feature until every relay has it: `PUT /v1/version`, `relays list` and `brightrelay_cluster_version`.
- `cluster-url` puts [one name behind a balancer](../docs/scaling.md) in every token, and `stop-delay` keeps a stopping node up until the balancer has noticed. `brightrelay_relays_needed` is for an autoscaler.
- The log, `relays list`, metrics and alerts report lessons without a standby, and a zone that holds most of the store's members. Metrics and alerts also show a node that has not joined or hears no peer.
- Typed [API clients](../docs/api-clients.md) for Node.js and Go, which send deadlines and repeat a call at another node. The admin commands' `--url` takes several nodes too.
- A room with `record: true` is recorded by `brightrelay record`. `brightrelay recordings` lists, exports, erases and expires [the recordings](../docs/recordings.md) in a directory or an S3 bucket.
- `deploy/` has [Kubernetes manifests](../docs/deploying.md#with-kubernetes), a Grafana dashboard and an example for nginx.
- A read-only API key, `readonly.key`, for support staff, the operator's page and `/metrics`. `brightrelay keys DIR --add-missing` adds it to an existing directory, which also works without it.
- The Go client has `OnFrame`, which gives whole, repaired frames of AV1, VP8 and Opus with their capture times. It no longer turns a room's redundant audio off, and turns AV1 off only if it has `OnPacket` without `AllFormats`.
- `bandwidth` states what a node may send. A relay [admits and sheds](../docs/capacity.md#when-the-network-is-the-limit) to stay within it, and now also sheds to `capacity`.
- [Regions](../docs/zones.md#regions): a node has a `region`, and a room may name the one that it runs in. A full or lost region's lessons go to the nearest other.

### Changed

- On a shard that is over a quarter busy, rooms and viewers on good links are served every 10 ms, which delays them by up to 4 ms. With a denser media core, a relay carries about 8% more streams a core on sockets, and 13% more on the fast path.
- [A blip between zones](../docs/zones.md#faults) moves no lesson whose clients still hear their relay. In return, a lost zone's lessons move after 1 s, and not 0.3 s. A zone on lossy links takes no new lessons.
- A lesson of two costs the store five writes, where it cost seven. Its standbys seldom change once it has begun, which spares its clients handshakes.
- A relay that stops cleanly takes itself off the list, unless it is a member of the store. A `relays forget` within 10 minutes still succeeds.

### Fixed

- A publisher behind a policer is slowed to its rate. A crowd on one small link loses its sound far less often. On a lossy link, pictures stop for less time beside a download, after a route has grown, or after a pause.
- On a lossy link, Firefox could stop drawing the classroom after a failover.
- A slow moment in a rush of joins could keep the store overloaded for good. Refused clients now dial less often, lessons that have begun go first, and standbys change more slowly. `brightrelay_store_latency_seconds` shows how slow the store is.
- A mobile link that suddenly shrank could stop the picture for up to 8 s, and leave it blurred long after the link was back. On [such a link](../docs/performance.md#on-a-link-that-swings) pictures freeze a third as much or less, and are over 5 dB sharper.
- A clean route that grew by over 400 ms each way in small steps lost the picture for minutes. It is back within seconds.
- Firefox can use TURN on a node that listens on every address.
- A removed member could keep media on a relay that a restore did not wait for, or that a late `relays forget` had met. A forget is now refused while any node hears the relay.
- A store of five could lose an acknowledged change if four members started while its leader was paused.
- A member whose healthy disk froze could report that it was damaged, and restart.
- A change of encoding waits for a frame that is newer than the one on screen, so pictures no longer step back over TURN, behind a queue, with a background blur, or when their sender is short of CPU.
- A still screen keeps its picture through a move that follows the share at once. In Firefox, a camera with few frames no longer leaves its tile empty after a move.
- A polyfill of `MediaStreamTrackGenerator` in a Firefox page no longer ends the room's audio copies.
- A bundler that lowers the SDK's syntax does not break its worker, and the worker's errors reach the page.
- The operator's page warns when its node is cut off. It does not take a keyframe for a freeze, an outage for a full link, or a new lesson for a move, and it gives an incident's worst loss.
- `dev --link` also applies to tokens from its API.
- The classroom joins from a link that is cut inside its only `url`, or whose `#` became `%23`. It names a blocked camera after a reload, and a refusal by the system. A share that ends leaves no tile enlarged.
- Safari's small camera returns to its full frame rate after it was a cover, and a camera that is off costs it no drawing.
- A token still works after all the relays that it names have been replaced: it also names a member of the store.
- An idle HTTP connection is kept for 620 s, so that a balancer closes it first.
- A relay that is paused or loses its processor no longer sends a resend past its age limit, or a last batch to a removed member. The kernel drops them.
- A busy relay announces a takeover before any of its media. `bench` took the late announcement for streams that start without a keyframe.
- A sample in a room's statistics has the loss of its own two seconds, and not the mean of ten.
- A device that was replaced while it was offline stays out, also after all of the room's relays have died. For that, raise the cluster's version, and have a client of your own send `seen`. A join that a sleep interrupts before any relay has answered now fails.
- A node that comes back from a short cut no longer takes a running room for one whose relays have all died.
- People who wait for the store's quorum cost little CPU, and all who fit get in when it returns.
- A lesson that one node has refused as `full` is not let in by another, which left one member alone in it.

## From 1fc6ab4 to 9cdb8be

This release only fixes bugs. [journal/bugs](../journal/bugs) has each one's cause, test and cost, and the README lists [those that are left](../README.md#known-issues).

### To upgrade

Disks and backups open as they are. Restart the nodes [one at a time](../docs/upgrading.md), and then take a new backup. From an earlier release, also follow the steps in the sections below.

- **Send `started` when a program forgets a relay.** `GET /v1/relays` gives it. Without it, a relay that died within five minutes of a restart gets `relay_alive` once. So it does with an earlier release's command, or if the node takes a second to list the relays.
- **Expect the first `backup` over a file of an earlier release to keep that file** beside the new one.
- **After a restore onto new machines with the old names, forget each `NAME@earlier`** that the command lists, once that machine is off.
- **Give the nodes' user the role `root` on an external etcd 3.7 with authentication.** Otherwise its history is never compacted.
- **Mount a member's volume before `serve` starts.** It exits if its data directory is read-only and holds no store.
- **Mend a `tls-cert` whose middle certificate cannot be read.** A node no longer starts with it.

### Lost data and wrong answers

- A repeated forget does not meet the relay's next process, at any node. A node that hears none of the store's other nodes forgets no relay.
- `backup` keeps the earlier file unless the store has that backup's mark, so a store that went back to a snapshot replaces none.
- After a restore, a new machine with an old relay's name and another URL does not end the wait for the old one. Nor does a trial of the backup's copy. A store that was made from a snapshot waits for the backup's relays that it does not hear.
- A disk that the node's user may not read is never replaced, and the log names the file. A read-only mount point whose volume is missing does not pass for an empty disk.
- A list of relays that the store has not confirmed has `"stale": true`, and `relays list` says so. It also shows a draining relay that is out of the store.
- A restore with `wait=false` names the silent relays of its `origin`. A budget of `null` in an edited backup is refused.
- A reloaded page whose clock was set forward is not replaced by the page before it. An older client that dials while the younger does not answer gets `unavailable`.
- A device that was replaced while it was away also stays out if the other's socket ended before its media was up, and in most cases after all of the room's relays died.

### The store

- A disk that freezes under a running node does not keep the others from restarting. A member whose log hangs for 11 s is killed and started again.
- A member that restarts between two that cannot reach each other brings the store back in about 5 s.
- A store is founded even if the first member's disk is full or frozen when it starts. Any error of a disk is waited out, but for a wrong path or a lack of rights.
- After another node's loss of power, a member that was briefly cut off does not stay out of the store for 20 s.
- Nodes follow an external etcd that is shrunk to one member, and work behind `etcd grpc-proxy`. A rare crash at the start with an external etcd is gone.
- `restore` finishes on slow disks.

### Clients, pages and commands

- The Go client starts every video at a keyframe, also if the first one is lost. A keyframe of over 512 packets whose first packet comes last is delivered whole.
- A byte order mark or a space before a certificate of `tls-cert` does not drop it.
- The audit does not take a `replaced` for a violation when the later device lost its `welcome`.

## From 4f52032 to 1fc6ab4

### To upgrade

Disks and backups open as they are. Restart the nodes [one at a time](../docs/upgrading.md), and then take a new backup. From ce391a4, also follow [the steps for 4f52032](#from-ce391a4-to-4f52032).

- **Start all five members to found a store,** at a first start or a rebuild. For a machine that is gone, start another under its name, or leave it out of `--store-members`. A store that exists still starts with four.
- **After a restore into another cluster, forget each old relay that the command names.** Until then `restore` exits with an error, and all changes there are stored but `pending`.
  A page of `GET /v1/backup` has the new field `origin`. Leave it out if you post the page to an earlier node yourself.
- **Repeat a call that answers `unavailable`, also one with a deadline.** A later call to the same thing may have overtaken it.
- **Replace a hand-made key that begins with `#`,** on all nodes and before the upgrade. In the key files, such a word now starts a comment. Generated keys never begin so.
- **Stop a drained relay with SIGTERM.** It now takes running lessons when no other relay can.
- **In the SDK, call `stop()` on your own camera track to go back to the bare camera,** even if the track has ended. Otherwise `setCamera(true)` sends it again, or rejects with `camera_missing`.
- **Your own client should send `seen`** when it dials, or it stays silent after a store has gone back to a snapshot.
- **Upgrade the program wherever `backup` or `restore` is run.** To try a backup beside the live cluster, restore a copy without its `urls`, since `relays forget` refuses a relay that answers there.
- **`relays forget` makes one try,** whatever `--wait` says. Before you repeat it, make sure that the relay is still off.
- **Expect `backup` to keep an earlier file that may be of another store,** beside the new one and with its date in the name. That happens once over a backup of 4f52032 or earlier. The earlier file must be readable.
- **Leave out `--ttl` for a token of six hours.** `--ttl 0s` is refused.
- **Watch `/readyz` for a read-only `--data-dir`.** A member of a store of several no longer exits for it.
- **Give both nodes of a cluster of two their new token keys together,** or rotate them. Of two nodes that share no key, the one without the keys in use is not ready.
- **In a Go program, start decoders afresh at `OnRelay`.** When a room returns to a relay, an earlier SSRC may come back after a gap in its numbers.
- **Copy `deploy/alerts.yaml` again,** for `EveryRelayDraining`.
- **Add cores if their speed swings.** Such cores admit up to a fifth fewer lessons.
- **Play `bench` again for parts that an earlier one saved.** They do not merge with new ones.

### Lost data and wrong answers

- A disk that goes bad, or is put back from an old copy, while its member waits at a cold start no longer overwrites the sound ones. A volume that is mounted late is no longer erased, and a second disk that is set aside no longer deletes the first.
- `relays forget` no longer forgets a relay that has started again during the call, and works right after a relay has stopped.
- A node whose clock is set while it hears only one peer no longer refuses fresh tokens, or has fresh rooms deleted.
- A device that was replaced while it had no link gets `replaced` when it returns, also if the younger one has left.
- `backup` no longer replaces a good file with that of an emptied or older store. `restore` names a room whose budget or members are missing or misspelt, or whose ID is repeated.
- Two `---` lines no longer hide the rest of a settings or scenario file. A rotation leaves a key readable to its group.
- If the record of awaited relays cannot be read, changes are `pending` until `relays forget unknown-relays`. If a deleted room's record of calls cannot be read, changes to that room fail until it is deleted again.
- A node no longer believes one member of an external etcd that runs alone, from a snapshot or with `--force-new-cluster`. Nodes exit when their whole etcd has another cluster ID.
- Off and on no longer sends the bare camera in place of a blur, nor does picking a camera while it is off.
- A key that is commented out no longer works with the `#` in front.
- Setting a member or the budget of a room whose deletion is pending gets 404, and no longer `pending`. For a missing room it gets `unavailable` while an earlier store's relays are awaited.
- Four emptied disks of five no longer found an empty store while the fifth member is off.
- After a rebuild, no change is acknowledged while a relay that the backup lists may still run on the earlier store.
- A call with a deadline that lay at a paused node no longer undoes a later change, however many follow. A late deletion no longer closes a room whose record cannot be read.

### Lessons that come back

- A Chromium member's connection no longer comes up with no video and no sound after a join or a failover.
- Running lessons play again after an external etcd is restored from a snapshot, or a store of one starts from an old disk.
- A former owner that is back within seconds keeps its connections, so a third fault in a row needs no signalling.
- A relay whose media works and whose URL clients cannot reach, as when its proxy dies, loses its lessons in about 8 s, and becomes the last choice for every duty. For that, relays ping their WebSockets.
- A member who can decrypt nothing, since a cut took every packet before a stream's numbers wrapped, is told to reconnect.
- A cold start goes on beside one disk that is read-only, frozen or full, and beside a donor that takes over a minute to check its disk.
- A relay that wakes from a long pause no longer plants deleted rooms on its peers, which then refused lessons as `full`.
- A cut from the clients just after a restarted standby was offered to them no longer takes 8 s.
- On Linux 6.15 and later, what a relay wrote to a socket during a cut arrives within 2 s of its end. A socket that acknowledges nothing is given up after 150 s.
- A room that is deleted as all its relays die no longer stays `pending` once its clients have left.
- A crash silences no lesson while all other relays are drained. A drain leaves a room where it is while one of its clients has tried the standby in vain. A stopping relay's rooms still move, after 8 s.
- A member of the store with one stalled stream rejoins the quorum within seconds. Forgetting a dead node no longer lets one wrong clock of the remaining two decide.
- A lesson starts, 3 to 5 s late, when its clients reach a standby's media and not the owner's. After three such lessons that relay takes no more, says so in `/readyz` and `relays list`, and comes back once a client gets through.
- A relay whose link to its clients flaps faster than 250 ms loses its rooms in about 1.5 s. That needs this release on the owner and on the first standby.
- A client's `leave` after a takeover survives a crash of the relay that heard it.
- Pictures resume sooner on thin uplinks, with slides on lossy links, and under a budget far below the loss. A publisher's limit is lower until its first picture has appeared, and as low as 150 kbit/s under such a budget.
- A viewer who keeps needing keyframes no longer waits 2 s for each try. pion's NACKs are believed for packets that were sent once, and a publisher is asked for video for 400 ms at any `max_age_ms`.
- A publisher is also slowed, to about half, where a lossy viewer's budget has a burst of a few packets and an age limit under three round trips.
- Relays that share cores admit only what is left to them. A standby no longer waits without limit for an owner that lags.
- A relay takes three times as many tutors who wait alone. In a burst of them a join may get `unavailable`, which clients try again.

### Clients, pages and commands

- Firefox no longer sends several times its rate when its camera comes on again, nor silence while it is muted.
- After an outage of minutes, Firefox is back in seconds. Behind one address, a paused node no longer holds up a browser's dials to the others. For both, the SDK may send `HEAD /sdk/index.js` to a relay.
- On a lossy path the picture no longer steps back as it returns from the small encoding to the large one. It stands still for about half a second instead.
- A tile that changes size no longer causes a "ResizeObserver loop" `error`.
- The Go client keeps its views of the people present, however many others are set.
- Switches take `on` and `off`, and `fast-path`, `turn-listen` and `turn-tls-listen` take `off`.
- A camera that cannot be opened leaves a blur running, and an unplug under a blur gives a `deviceerror`. A tile no longer asks for the large encoding between two pictures.
- A full store's refusals are logged, and count in `brightrelay_store_unavailable_total`. A refusal says that the store has no quorum only if that is its cause.
- `restore` stores every page before it waits for a lost relay. `POST /v1/restore` takes `wait=false` for that. A pending one names every relay that it waits for.
- The audit's `budget` check no longer takes a pending restore for an acknowledged one, and its tap no longer reports packets that its client cannot decrypt.
- `sim` and `bench` no longer take a change between a camera's encodings for a late resume. The scenario `peak-faults` checks that moves come to an end, by `relay.unmoved_ms`.

## From ce391a4 to 4f52032

This release only fixed bugs.

### To upgrade

Disks and backups open as they are. Restart the nodes [one at a time](../docs/upgrading.md).

- **Add cores first.** A cluster admits 27 to 30% fewer lessons, so that it carries a death while other work slows its cores. [What to buy](../docs/sizing.md) has the new figures.
- **Let all nodes reach each other's advertised media ports, or none of them.** A node that alone cannot be reached takes no lessons.
- **A settings file may give a setting only once,** in either spelling. Whole numbers are decimal: `010` is ten, and `0x10` is an error.
- **Let a page's `connect-src` reach the relays by `https:` too.** Firefox says `leave` that way when the page goes.
- **Give every node the same `--store-members`,** or list every endpoint of an external etcd. A node must reach most of them to start, and ignores a member with another list.
- **Send `Brightrelay-Deadline` with each change, or repeat one that answers `unavailable`.** Without a deadline, the first call on a connection that has been idle for 2.5 s is refused once, and so is a call that a later one has overtaken.
  A deletion counts as the removal of every member, also for a room that is then made again.
  A slow upload to `restore` needs a deadline. Waiting 20 s after a call that you gave up on was never safe: cancel it, or send a deadline.
- **The API refuses more bad input with 400:** a field or a query in a `DELETE`, `ttl_seconds: 0` (leave it out for the default), text that is not UTF-8, and a path with `..` or a doubled slash.
- **Commands do not follow 301, 302 or 303 for a change.** Give them the final URL. `backup -` is an error, and so is a backup to a link with no target.
- **After a restore on new machines, forget the old relays that it names.** It stores every room, and fails until then if those relays carried lessons when the backup was made.
- **Copy `deploy/alerts.yaml` again.** `brightrelay_nacks_refused_total` now counts every number that is refused, so it rises faster.
- **Reads of an external etcd go through its log,** and take as long as writes. A restart of an embedded member takes about twice as long, 20 s with 150,000 rooms.
- **In the SDK, now 0.2.0,** `setCamera()` and `setMicrophone()` need an argument, and `getStats()` gives `undefined` while there is no relay. `audio.pause()` no longer silences someone: use `muted`, `volume` or `view("off")`.
  A camera stays open under a track of your own until `setCamera(false)`.
- **Your own client must send `state` before it switches a track on,** since the relay forwards no track that is off. It must use each session's own TURN credentials, with no EVEN-PORT, and take no more than 256 characters for its ICE ufrag or password.

### Lost data and wrong answers

- An old disk no longer replaces the only good one when nodes swap addresses. A node with a store of its own neither serves it as the cluster's nor ends other nodes.
- A running member checks its disk each minute, and every record that it reads. A damaged one no longer spreads its damage, answers from it, or keeps sound members from starting.
  One bad bit no longer gives a room another's members, or has a compaction erase it.
- A change that was given up, or that a proxy sent twice, no longer undoes a later one, [as far as a node can tell](../docs/api.md#calls-that-get-no-answer).
- Backups and keys are on disk when their command ends. A backup goes through a symbolic link. `restore` counts its rooms rightly, and takes a file with a byte order mark.
- Salvage works on a read-only disk, after a kill in a start, and past a damaged record, page or log.
- Removing a member named `..` no longer deletes the room. `relays forget` no longer lets a running lesson's room expire. An external etcd 3.4 no longer shows a removed member.
- Sound and picture follow a person's choice through a reload, a change of device and a failover. One person's picture no longer shows under another's name.
- A reused TURN port gets no packets of another room. A newcomer gets no format that it was not offered. Chromium no longer resends audio with other bytes under one SRTP index.
- The age limit holds for a publisher on TURN who loses segments. After a suspend, a node refuses calls whose deadline has passed, and sends no old packets.

### Crashes and harm to others

- No answer or handshake of one member can crash a relay, or stop it from connecting others. `/healthz` fails if no handshake can begin.
- Connections with no token, idle joins, TURN requests, oversized packets and runaway sequence numbers cost other members nothing.
- A closed or stalled log stops nothing. Lines are queued, and `brightrelay_log_lines_dropped_total` counts those that are lost.
- An overloaded store refuses the excess as `unavailable`, and keeps up with takeovers.

### Lessons that come back

- The second standby takes a room if the first cannot. The last relay of three takes over in about a second. Stopped relays no longer spoil tokens, standbys or heartbeats.
- A cut from the clients just after the only standby has restarted no longer misses the 3 s on clean links.
- A client's `switched` or `leave` is not lost, so changes no longer stay `pending` for it. A drain works on a deaf node and in a full cluster.
- A student's own outage moves no room, and checks no longer feed the loss that sets them off.
- A queue of over 1.2 s drains, a crowd on a shared link keeps its sound, and a new owner starts from what the old one knew of each link. Behind a deep queue or in a crowd, video is thinner for that.
- A publisher whose numbering restarts, and a viewer who has lost SRTP's rollover count, are told to reconnect.
- A node with a wrong media address, a blocked media port or another `token.key` is `unfit` in `/readyz`, `relays list`, `brightrelay_unfit` and the alert `RelayUnfit`, and takes no lessons. A node follows a new address of its name.
- Lessons outlast any number of rotations of the token key.
- Relays count processor time that others take, and shed sooner. Tutors who wait alone no longer use up the slack for new lessons.
- A paused video returns to a viewer who is sent no sound. A downlink that reorders no longer counts as lossy in Chromium.
- A node gets ready with a slow name server, after a kill in its first start, and with a damaged entry in the registry.

### Clients, pages and commands

- The SDK no longer freezes a covered picture, steps back in time, goes black in a failover, leaves sound paused or flaps between sizes. A blur works on its camera. The `token` event gives a renewed token.
- The pages no longer show old figures as fresh, a wrong cause, or a good connection in an outage.
- The Go client joins a node with two addresses at once, follows a change of network, and may call `SetView` at any rate.
- A message of an unknown type is ignored. A client that can never connect gets a final error that names the cause. The protocol gains `searching` and `says_all`.
- `relays list` shows members of the store that hang or are missing. A rotation of the token key as root keeps the file's owner. A half-written certificate chain is not served.
- `backup` works on a slow link. A pending `restore` names every relay that it waits for.
- A slow device keeps its socket while it answers. `SetTrackState` is safe from two goroutines.
- The audit fails on late resumes after two moves and on long freezes, and full cores excuse nothing.
- The release archive holds the source tree, so the manual's links work in it.

## From bcdecc3 to ce391a4

### To upgrade

Disks and backups open as they are. First run `brightrelay relays forget` for every relay that is gone for good, and then restart the nodes one at a time.

- **Upgrade first the nodes that your backend calls,** and from then on send changes only to upgraded nodes. A node of bcdecc3 can acknowledge a change that a cut-off relay has not applied.
  While one is registered, upgraded nodes wait for every relay, so changes to rooms that have run are `pending` while a node restarts. Found or rebuild a store only with every member on one release.
- **No room fails over without a quorum of the store.** Lessons on sound relays go on. On slow disks, a takeover waits for one write.
- **A change can stay `pending` until you act,** if a relay never returns and one of its clients vanished without a word. The answer names the relay. Copy `deploy/alerts.yaml` again for the alert `RoomsWaitForARelay`.
- **Check your headroom.** New lessons fill a relay's shards to 55% in a cluster of three, to 66% in one of five, and to 75% from eleven on. Stolen time counts as used. After a neighbour's death the load can pass 75%.
  A small relay uses up to 50 MB more memory, and a member of the store up to 3 GB in a rush of joins to 300,000 rooms. Set `GOGC` to fix its headroom.
- **Repeat additions that answer `unavailable`, or send `Brightrelay-Deadline`.** Without a deadline, a call that adds a member is refused if its connection has been idle since before that member's removal, or since before
  the room was last given a `members` list. Each idle connection of a pool may be refused once. Reckon a deadline from the `Brightrelay-Time` of the node that you call.
- **`backup` fails if a record cannot be read.** It leaves the named file as it was, and writes the other rooms to `FILE.incomplete`. `rooms list` prints the others, and fails. `restore` can answer `pending`.
- **`BRIGHTRELAY_URL` and `BRIGHTRELAY_KEYS`** no longer override a node's `--config` file, unless `BRIGHTRELAY_NAME` is set too. If you relied on that, pass `--url` or `--keys`.
- **Docker.** Replace `--cap-add SYS_NICE`, which gave the image's user nothing, with `--ulimit nice=30`.
- **Metrics.** `brightrelay_socket_ticks_without_lease_total` and the events `claims_unseconded` and `rooms_abandoned` are gone. `brightrelay_shard_shed_streams` counts streams' worth of video. `brightrelay_capacity_streams` is the load at 82.5% busy.
- **In the SDK, a video's size follows its element.** A tile of up to 480×270 screen pixels gets 180 lines, and a hidden one gets nothing after 2 s. If you draw or record such an element, call `person.tracks.camera.view("large")`.
- **In the SDK, a device's id no longer switches on a device that is off,** except in the first call before `join`. Follow it with `true` where you relied on that.
- **Add `worker-src blob:`** to a page's content security policy. Without it lessons play as before, with no cover and no copies of the sound.
- **Your own client** should read from its WebSocket as soon as it opens, since the relay may ping it first. It should not show a track that is `off` or paused, which gets one keyframe every minute or two.
  While the owner's session is up, it should take `full` from another node as a failure of that attempt only.
- **Scenarios.** A bound that no run could miss, such as `late_frames: {max: 5}`, is an error. `client: sdk` now has two encodings, a cover and copies of audio.
  With `--witness-port`, a removal is allowed no `--transit`, and the witness must be of the same release.

### What students see and hear

- On a lossy path the SDK adds distant copies to its sound, and shows a small encoding while the large one stalls. Large keyframes are then asked for only when a picture is known to be broken.
  A room sends no copies while an earlier SDK or a Go client is in it. Firefox gains nothing from them.
- Chromium sends a screen as AV1 while every member plays it, and on a computer with four cores or more its camera too. Slides are about 4 dB sharper in half the bytes, and cameras 2 dB at the same rate.
  The room goes back to VP8 by itself when someone joins who lacks AV1, such as the Go client or an earlier SDK. That member's first picture waits for each publisher's answer.
- Slides no longer freeze around runs of keyframes, and reach students on slow links. A screen is buffered for 180 ms, and for up to 400 ms on a path that is lossy or slow. Someone who shares one is held to 1.65 Mbit/s of video in all.
  A canvas that nobody draws on reaches latecomers, and survives a failover.
- A link or a relay that is too small makes cameras small before it pauses any, for the SDK and other adaptive clients. A class of eight all moves on 1.5 Mbit/s.
  A publisher slows to as little as 600 kbit/s for one of two viewers, or for a viewer who has no small encoding to fall back on.
- The SDK sends each encoding only while someone needs it, so a camera that nobody shows uploads nothing. `lesson.limitCamera(bitsPerSecond)` caps a camera's rate.
- A tutor on an uplink of 800 kbit/s no longer freezes, and one on 500 kbit/s resumes in about a second after a takeover.
- A publisher who loses over 4% is told a round trip of 60 ms, so that the browser resends more often. Its `getStats` shows that figure, and `quality.rttMs` stays true.
- Behind a download, video keeps moving at a lower rate, and about one frame in eleven is late instead of one in six.
- On a small budget, pictures appear sooner after a join or a failover.
- On a link that loses 4% or more, the relay asks the SDK in Chromium for its reports at once, for about 40 kbit/s of the viewer's uplink. Other clients can ask for the `reports` feature.
- A `max_age_ms` above 400 saves keyframes. Heavy reordering no longer cuts the rate, and a muted publisher resends about what was lost.
- A video that was hidden for minutes returns at once in Firefox. A rotated camera turns, where it froze. The sound is not late after a short mute, for which a muted Firefox now sends silence.
- After a move from Wi-Fi to mobile data, a lesson is back in under 2 s. A UDP path that drops large packets gives way to TURN.
- A slow device no longer fails to join with `unreachable` while its browser works on an offer.
- The protocol has `features`, `needs`, `cover` and the other members' loss. A client that names no features gets what it always did.

### Wrong answers that are fixed

- After a partition, a stuck watch, a flapping link, a standby's restart or the reuse of a room's ID, a removed member could send and receive once the removal was acknowledged. So could a room under a restore.
- A disk from before a rebuild could overwrite the whole store. It now yields, and a relay that was cut off during a rebuild exits when it reaches the new store.
- One unreadable record no longer stops `restore`, and its room can be deleted. A call that was given up no longer adds a removed member again, [as far as a server can tell](../docs/api.md#calls-that-get-no-answer).
- The budget holds over a window that spans a move from a cut-off owner. A connection now saves up seven eighths of a `burst_bytes` of 32 KiB or more.
- A relay that wakes from a pause no longer forwards a packet that the publisher had resent just before it.
- The age limit and removals hold for clients on TURN. A connection that acknowledges nothing for about 2 s is reset.
- The SDK never shows a picture that has been withdrawn. A stopped share or a camera that is switched off empties its element.

### Faults that no longer stop lessons

- A node that loses its heartbeats takes no rooms from sound relays. A relay that is cut off from the cluster ends no lesson.
- A lesson that has begun is never refused as `full`, until its room has been empty for 10 minutes.
- A relay that is short of CPU sheds in place, and gives away one room a second at most. It first sends larger batches, then makes cameras small, and only then pauses the newest lessons' videos.
- A relay that is past its full load, or has just waited for a processor, is allowed 750 ms of silence in place of 300. A rush of joins on a full machine no longer sets off takeovers, and a crash there is noticed 450 ms later.
- During a rush of joins, a lesson may wait up to 2 s for space before it is refused.
- Short cuts between a relay and its clients add up, and move the room. Before, a picture could stay frozen throughout.
- On Linux, signalling recovers sooner from loss. At 15%, a third to a half fewer offers take over 3 s.
- A slow leader of the store tries again if it fails to hand over the lead.
- The store elects a leader as soon as the nodes find the old leader's node dead. A room that is changed very often delays no other room's takeover.
- A NAT's change followed by a cut is survived within 3 s. A join that was given up no longer ends its successor.
- `relays forget` also cures the wait for a member of the store, and refuses a relay that can still be heard.
- One stale answer from an external etcd no longer ends a node, and `HTTPS_PROXY` no longer keeps the store's members apart.

### Cost

- The new setting `fast-path` carries media past the kernel's IP stack, with XDP and a packet socket. It is off by default, since it needs privileges and the host's firewall does not see that media.
  See [the fast path](../docs/deploying.md#the-fast-path), and its [gain](../docs/performance.md).
- A relay frees a packet as soon as every viewer has confirmed it. At 4,500 streams, packet history takes about 100 MB instead of 250.
- `bench` needs about 0.6 of the CPU that it did, with the same checks. A relay reads about 5% cheaper under it than under an earlier `bench`.
- `tools/rig` measures a relay across a veth pair, and [what to buy](../docs/sizing.md) turns a mix of lessons into machines.

## From 38a3309 to bcdecc3

### To upgrade

Restart the nodes one at a time. Disks and backups open as they are. Rooms get their second standby once every registered node has been upgraded, so forget any relay that is gone for good.
Upgrade the nodes before the clients, since a new client on an old node takes up to 2 s to move.

- **Metrics.** `GET /metrics` on the public port now needs the API key. Give it to your scraper, or scrape `--metrics-listen`.
- **A full cluster** now shows at the join, as `full`. Creating a room is never refused as `cluster_full`, and a room has no `owner` or `standby` until someone joins.
- **`--capacity`** is now only an upper bound. Remove it, and the relay measures what it can carry.
- **Each node needs a `--url` of its own,** and does not start with another's.
- **Behind NAT,** a node no longer starts with a private address that it got from a public name. Set `--media-advertise`.
- **systemd.** Add `OOMPolicy=continue` and `LimitNICE=-10` to your own unit, and copy `deploy/alerts.yaml` again. In Docker, add `--cap-add SYS_NICE`.
- **Saved parts of `bench`** are now version 3. Play older ones again.
- **Rebuild programs that use the Go client.** An old one does not answer the relays' ICE checks, so its room may not move when the owner stops hearing it, and it can lose a member's video when they share a screen.
  `Config.Testing`, `client.Testing`, and `Keys` and `Tracks` of `Flow`, are gone. `Reconnecting` shows after 600 ms of silence, not 250 ms.
- **Update a bundled SDK.** An old one works, but resumes no sooner than it did.
- **In the SDK, sharing a screen no longer stops the camera.** A page that relied on that should call `setCamera(false)`.
- **Your own client** keeps working. To get the 3 s at any moment, follow [Standby connections](../docs/protocol.md#standby-connections). The messages `unheard` and `heard` are no longer sent.

### Calls

- Viewers resume within 3 s also just after a join or an earlier takeover, after a one-way cut, in hidden tabs, in Firefox, and while the store is slow. The SDK no longer edits a local description.
- A member can send a camera and a screen at once. A viewer can turn each track off or ask for it small, with no new offer: see `person.tracks` in the SDK, and `Publish` and `SetView` in the Go client. Older clients get the screen in the camera's place, as before.
- A relay admits only the lessons that it can carry, with slack for a dead neighbour, and a rush of joins or leaves does not disturb running ones. If it is overloaded all the same, it pauses videos and keeps all audio.
- Running lessons spread out again after a relay returns or is added.
- A lesson goes on when its WebSocket is lost, and within a round trip or two of a change of address.
- Muted members no longer weaken the recovery from a shared outage, and a publisher returns from a long mute at full rate.
- A publisher on a thin uplink no longer keeps it full, and goes on at its rate after a takeover.
- A crowd on a tight link no longer takes its own queue for a download's. A publisher is asked for seven keyframes in a row at most, and then for one a second.
- A member whose sequence numbers jump no longer disconnects the others, and a revoked token that is redialled no longer keeps out the valid one.
- A stream that a later answer declines stops. Sender reports no longer stop at about ten publishers.
- A DTLS handshake can no longer hang.
- TURN works on a node that has both IPv4 and IPv6 addresses.

### The store and operations

- The store's member is a child process of `serve`. A full disk or a crash stops only the member, which recovers by itself and does not wait for a dead node. Slower disks are tolerated.
- At 8 GiB the store refuses only new rooms and relays, and deleting frees space. `brightrelay_store_size_bytes` is the part in use.
- Nodes keep stored fields that they do not know. Lists, backups and restores pass over an unreadable record, and name it.
- A member that was paused or cut off for long is back in the quorum within seconds.
- A CPU quota of 1 gives one shard.
- Idle connections can no longer use up a node's descriptors.
- Scenarios have muted people, screens, tiles, links that stall and `client: sdk`. Reports have `refused_joins`, `page_p99_ms`, `shown_low`, `uplink_resent_ratio` and `relay.imbalance`.
