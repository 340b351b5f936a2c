# Bugs

Each entry has one bug's cause, its test and what the fix cost. Most are fixed. [The README](../../README.md#known-issues) has those that are open.

## Removals and acknowledged changes

- [A node that hears no peer forgets a relay that others hear](deaf-node-forgets.md)
- [An upgraded node acknowledged a deletion while the lesson played on nodes of bcdecc3](delete-in-an-upgrade.md)
- [A room that was deleted as all its relays died stayed pending](deleted-as-all-relays-die.md)
- [A `switched` that came before its record was lost](early-switched.md)
- [A `leave` with an expired token was ignored](expired-leave.md)
- [An honest `seen` released a room beside nodes of bcdecc3, and could end a stay](honest-seen-beside-bcdecc3.md)
- [A client's `leave` was lost if the relay that heard it did not go on to own the room](lost-leave.md)
- [A new machine with an old relay's name ended the wait for that relay](new-machine-with-an-old-name.md)
- [A relay's old entry in the registry ended the wait for it](old-entry-counts-as-back.md)
- [`pending` was said of a change that was not stored](pending-but-not-stored.md)
- [An addition that was refused as `room_full` took effect later](refused-call-lands.md)
- [A relay that was cut off during a rebuild served a removed member](relay-left-out-of-a-rebuild.md)
- [The audit charged two devices to one bucket while a restore was pending](two-buckets-in-a-rebuild.md)
- [Two clients that lie about `switched` go on hearing each other after a removal](two-liars.md)
- [A relay that woke from a long pause planted deleted rooms on its peers](woken-relay-brings-back-rooms.md)
- [A late WebSocket showed the lesson to a member who was out of it](late-socket-gets-old-roster.md)
- [A leave that only an isolated owner has keeps its room's changes pending](leave-lost-with-isolated-owner.md)
- [A leave that reached another node left students together for 16 s](leave-misses-the-owner.md)
- [A removed member gets media if all clients of a cut-off relay lie, or if the store was copied](removal-beside-liars-or-a-copy.md)
- [A removed member with stalled WebSockets saw "Reconnecting"](removed-member-sees-reconnecting.md)
- [A resend can leave after its age limit](resends-leave-late.md)
- [A queue in another traffic class stopped all repair](another-class-stops-repair.md)
- [One viewer's throttled class stops repair for a shard](throttled-viewer-stops-repair.md)

## Late and repeated API calls

- [A pause between a change's headers and its body counted for nothing](body-lies-unread.md)
- [A call with no deadline that is held out of the node's sight undoes a later change](call-held-before-its-connection.md)
- [A `DELETE` with a body went on after its caller had closed](closed-delete-lands.md)
- [A proxy's late copy landed if its twin had used an old connection](copy-after-a-page.md)
- [A held addition undid a removal if the room had been made again](late-add-into-new-room.md)
- [A change sent into a cut landed if its connection had asked only `/readyz`](late-after-another-path.md)
- [A late call made a deleted room again, or deleted its successor](late-creation.md)
- [A late deletion closed a room whose record could not be read](late-deletion-of-an-unreadable-room.md)
- [A proxy's late copy of a drain undid its end](late-drain.md)
- [A late `relays forget` forgot the relay's next process](late-forget.md)
- [A change sent into a cut just after the SYN-ACK was taken for new](late-in-tcp-handshake.md)
- [A change that waited in a paused node's TLS handshake was taken for new](late-in-tls-handshake.md)
- [A Multipath TCP connection outlived a cut](late-over-multipath-tcp.md)
- [A late restore brought back a deleted room](late-restore.md)
- [An overtaken call passed once its rival had been forgotten](overtaken-and-forgotten.md)
- [A pause of half a second let a given-up change undo a later one](overtaken-in-a-short-pause.md)
- [A call that lay at a paused node undid a later change within its deadline](overtaken-within-its-deadline.md)
- [A proxy's first copy of a call undid a later change, even with a deadline](proxy-sends-a-call-twice.md)
- [Refused calls pushed changes out of a room's memory](refusals-evict-the-twin.md)
- [After a suspend, a node took late calls and sent old packets](suspended-machine.md)
- [A harmless late copy made its call seem older, so an overtaken call undid it](twin-backdates-a-call.md)
- [The answer to a change of a member undid a mute when it was written back](answer-written-back-undoes-a-mute.md)
- [An earlier Go client's write of permissions emptied the name](earlier-go-client-empties-name.md)
- [A held call with no deadline undoes a later change](held-call-without-deadline.md)
- [In an upgrade, an older node refused a tutor's control](older-node-refuses-tutor.md)
- [A tutor's removal waited a minute behind earlier calls](removal-waits-behind-pending-calls.md)
- [A retried or late call undid an acknowledged change](retry-undoes-a-change.md)
- [A member list that was written back undid mutes, admissions and removals](stale-list-undoes-a-change.md)
- [A rename demoted a tutor, and an empty name was ignored](write-changes-unnamed-fields.md)
- [A failed change can take effect after a read that does not show it](failed-change-lands-after-the-read.md)
- [In Go, a cancelled change could land after the next one](cancelled-call-undoes-the-next.md)
- [In Go, a change made right after a cancel could still be undone](change-right-after-a-cancel.md)
- [A retried erasure took what was recorded after it](retry-erases-twice.md)

## Backup and salvage

- [A backup made during a restore's wait hid that wait from the last release](backup-during-a-wait.md)
- [A backup failed on a slow link](backup-on-a-slow-link.md)
- [A backup or a key that was reported as saved was lost with the power](backup-then-power-loss.md)
- [`backup -` made a file named `-`](backup-to-a-dash.md)
- [`backup` replaced a symbolic link, and left its target old](backup-to-a-link.md)
- [A slip in an edited backup was restored without a word](edited-backup.md)
- [A backup of a new, empty store replaced the only one of the lost store](empty-store-replaces-the-backup.md)
- [The backup and restore commands of 4f52032 drop a backup's list of relays](old-command-drops-origin.md)
- [Salvage found no store after a kill in a start](salvage-after-start.md)
- [One bad bit made salvage save nothing](salvage-one-bad-bit.md)
- [Salvage failed on a read-only disk](salvage-read-only.md)
- [A year's attendance could not be backed up, and four busy rooms stopped a restore](attendance-outgrows-backups.md)
- [A backup or a restore dropped bills, and reported success](backups-drop-bills.md)
- [A slow machine could never back up rooms with years of large lessons](backup-of-large-rooms-times-out.md)

## Restore, and forgetting a relay

- [A member advised a restore while an absent disk could bring everything back](advice-to-restore-too-early.md)
- [A cut-off node listed a forgotten relay](cut-off-node-lists-a-forgotten-relay.md)
- [After a trial of its copy, a backup did not wait again](file-after-its-trial-copy.md)
- [A left-out relay was forgotten while it answered at its URL](forget-accepts-a-relay-that-answers.md)
- [`relays forget` said that a relay ran which had just stopped](forget-after-a-stop.md)
- [A relay that was forgotten during a restore was awaited again](forget-during-a-restore.md)
- [`relays forget` let the room of a running lesson expire](forget-expires-lesson.md)
- [Relays that were forgotten to try a backup out were never awaited again](forgotten-in-a-trial.md)
- [A restore with `wait=false` named no relay that only its origin listed](hurried-restore-names-no-relay.md)
- [A restore sends no `lesson.ended`](restore-ends-no-lesson.md)
- [`restore` counted rooms that it had restored as kept](restore-miscounts.md)
- [A pending restore named only the relays of its first pending page](restore-names-some-relays.md)
- [`restore` stops when every disk of the store takes 0.6 s to sync](restore-on-failing-disks.md)
- [A restore never finished on slow disks](restore-on-slow-disks.md)
- [A pending restore brought back a room that was deleted meanwhile](restore-repeats-itself.md)
- [`restore` waited for a lost relay on every page](restore-waits-on-every-page.md)
- [Restored rooms waited for relays that no metric showed](restored-rooms-wait-unseen.md)
- [A store that was made from a snapshot ended the wait for old relays](snapshot-ends-the-wait-for-old-relays.md)
- [Lessons stayed silent for good after their store went back](store-gone-back-strands-lessons.md)
- [A change before a restore kept a room from coming back, in silence](change-before-restore.md)
- [A restore lengthened finished visits in rooms that it kept](own-restore-lengthens-a-visit.md)
- [A restore repeats a bill with shorter visits](restore-shortens-bill.md)
- [After a snapshot, a new lesson was billed under an old lesson's ID](snapshot-reuses-bill-id.md)
- [A rebuilt store forgets the archives and the erasures](rebuild-forgets-archives-and-erasures.md)
- [Restores lost undelivered bills, repeated one, and skipped a room in silence](second-restore-loses-bills.md)

## The store: damaged data

- [Damage to etcd's own records passed the check](bad-bookkeeping.md)
- [A damaged key hid an event from a watch that was catching up](bad-key-hides-an-event.md)
- [One bit in the key of a deletion lost another room](bad-key-of-a-deletion.md)
- [One bit in a length cut off a lone store's last changes](bad-length-cuts-log.md)
- [A running member's damaged log kept sound members from starting](bad-log-holds-up-start.md)
- [One bit in a disk's list of members ended sound nodes](bad-member-list-ends-nodes.md)
- [One bit in a revision parted a running member from the others](bad-revision-parts-a-member.md)
- [One bit in the key of the sweep's mark passed the check](bad-sweep-key.md)
- [A compaction erased a room whose record had one bad bit](compaction-drops-a-room.md)
- [A disk that was damaged while it was full started unchecked](damage-during-a-full-disk.md)
- [Damage on a running member lay unseen until a second disk failed](damage-lies-unseen.md)
- [A follower whose healthy disk froze reported damage](healthy-log-called-damaged.md)
- [One bit on a running member gave a room another room's members](one-bit-swaps-rooms.md)
- [A disk that the node might not read was called damaged](roots-disk-called-damaged.md)
- [Raft's snapshot copied a damaged database to a sound member](snapshot-copies-damage.md)
- [A relay whose entry in the registry was damaged could never join again](unreadable-relay.md)
- [A record that could not be read was taken for an empty one](unreadable-taken-for-empty.md)

## The store: starting, and old or empty disks

- [A waiting member went by the disk that it had found at its start](disk-changes-while-it-waits.md)
- [Four empty disks of five founded a new store while the fifth member was away](four-blank-disks.md)
- [A store of one that was killed in its first start never got ready](killed-in-first-start.md)
- [A node without `--store-members` served its own empty store as the cluster's](node-serves-its-own-store.md)
- [An old disk counted twice, and replaced the only good one](old-disk-at-two-addresses.md)
- [The return of a dead store's machine ended the rebuilt store of one](old-store-ends-new.md)
- [A start of four members of five may lose a change that a paused leader confirms](paused-leader-in-a-start-of-four.md)
- [A member that restarted between two that were cut apart waited for good](restart-between-cut-members.md)
- [Relays that were reused in a second cluster ended the first](reused-relays-end-the-cluster.md)
- [A second disk that was set aside deleted the first](second-disk-set-aside.md)
- [A donor that took over a minute to check its disk blocked a cold start](slow-donor-blocks-a-cold-start.md)
- [With a slow name server, a restarted node never got ready](slow-name-server.md)
- [A disk from before an earlier release's rebuild won](unlabelled-disk-wins.md)
- [A volume that was not mounted answered as an empty disk](unmounted-volume-as-an-empty-disk.md)
- [One wrong clock made an earlier store pass for the later one](wrong-clock-dates-a-store.md)
- [In an upgrade, a node of 9cdb8be deletes idle rooms, and a rebuild evicts older nodes](older-nodes-in-an-upgrade.md)
- [A clean restart of all nodes put the cluster back at version 1](restart-lowers-version.md)

## The store: full, slow and frozen disks

- [One disk that took no writes kept the store down after a cold start](cold-start-beside-an-unwritable-disk.md)
- [No store was founded if the first member's disk took no writes](first-disk-read-only.md)
- [A disk that froze under a running node was not compared](frozen-while-running.md)
- [After a large restore, the log outgrew the space that the manual asks for](log-outgrows-disk.md)
- [A disk that refused writes with another error kept the store down after a cold start](other-disk-errors-end-the-node.md)
- [A node cannot restart while its disk is frozen under its last member](restart-on-a-frozen-disk.md)
- [Resuming misses 3 s when the leader of a store on very slow disks is lost](slow-disks.md)
- [A node could exit when its frozen disk thawed](thaw-ends-the-node.md)
- [Beside slow disks, nodes that write through a follower refuse many changes](slow-disks-refuse-writes-through-a-follower.md)

## The store: partitions and overload

- [A store member stayed out of the quorum while the others took changes](member-stays-out.md)
- [After a peer's silent restart, a short cut kept the store's leader out for 20 s](old-leader-stays-out.md)
- [Past its limit the store collapsed](overload-collapses-store.md)
- [Refusals said that the store had no quorum when it had one](refusals-blame-the-store.md)
- [An embedded member with too little CPU to refuse still collapses](starved-member-collapses.md)
- [The store takes no change for long after a zone's loss has filled the links](full-links-stall-the-log.md)
- [At the store's quota, a restarted relay could not return](quota-keeps-restarted-relay-out.md)
- [A restarted member never got its copy over a slow link](copy-starts-again-on-a-slow-link.md)
- [One room filled the memory of every store member](one-room-fills-the-stores-memory.md)
- [A follower left a slow stream that still delivered, and never caught up](slow-stream-is-left.md)
- [After one pause, a member of a quiet store stayed out of the quorum](woken-member-stays-out.md)

## An external etcd

- [Behind etcd's own proxy, every watch and page was refused](etcd-behind-its-proxy.md)
- [Running nodes refused a sound etcd after two of its three members had moved](etcd-moved.md)
- [An etcd that lets only root compact was never compacted](etcd-role-may-not-compact.md)
- [Running nodes refused an etcd that was shrunk from two members to one](etcd-shrunk-to-one.md)
- [Past its limit an external etcd collapsed](external-etcd-collapses.md)
- [A node with an external etcd could crash as it started](follower-of-members-crashes.md)
- [One endpoint could name the store, or end a sound node](foreign-store-adopted.md)
- [A full external etcd raised no alert](full-etcd-raises-no-alert.md)
- [`store-endpoints` with a space after each comma reached only the first member](list-with-spaces.md)
- [A node believed one etcd member that ran alone from an old copy](one-endpoint-from-a-snapshot.md)
- [An idle external etcd that was far away had half of a modest load refused](slow-external-etcd.md)
- [A read from an external etcd 3.4 showed a removed member](stale-read-from-external-etcd.md)
- [A node served nothing if it started while an external etcd was at its quota](full-etcd-stops-a-restart.md)

## Failover: detection and standbys

- [The last relay of three took over after 5 to 10 s, or never](last-relay.md)
- [Machines that were switched off blocked the heartbeat socket](off-hosts-block-heartbeats.md)
- [When the proxy in front of a relay died, its lessons stayed there and showed the wrong pictures](owners-proxy-dies.md)
- [A dead proxy moved a lesson to a standby that members' media could not reach](proxy-move-strands-members.md)
- [An owner whose link to its clients flapped fast kept its frozen lessons](short-flaps.md)
- [A cut from the clients missed the 3 s when the only standby had just restarted](standby-just-back.md)
- [A cut from the clients took 8 s when a restarted standby had just been offered](standby-offered-just-before-a-cut.md)
- [Stopped relays took all places of the standbys](stopped-relays-as-neighbours.md)
- [Stopped relays could crowd a real death out of the question to witnesses](stopped-relays-crowd-out-questions.md)
- [A first standby that was alive and could not act blocked the failover](stuck-first-standby.md)
- [When two relays of three failed at once, the last took 5 to 10 s](two-relays-at-once.md)
- [A cut between regions leaves a lesson on two relays](cut-region-splits-a-lesson.md)
- [On a busy machine, lessons leave an unreachable relay late](late-questions-prove-nothing.md)
- [Each lost report delayed a search's failover by 40 ms](lost-reports-delay-a-search.md)

## Failover: late or broken resumes

- [Tiles turned black in a failover](black-in-failover.md)
- [A client with no standby connections can miss the 3 s](cold-resume-is-late.md)
- [A client that had lost all its connections kept the dead ones with its standbys](dead-standby-connection.md)
- [A socket with the standby that had died in silence spoilt the next failover](dead-standby-socket.md)
- [A still screen's first frame in a move can be missed, which costs 1.2 to 3 s](first-frame-before-the-move.md)
- [A resume after an outward cut can just miss the 3 s at 15% loss](late-after-an-outward-cut.md)
- [A lost welcome stopped a share at a takeover](lost-welcome-stops-share.md)
- [After a takeover, streams seemed to start without a keyframe](media-before-the-announcement.md)
- [A fault soon after a move or a restart misses the 3 s](moves-in-a-row.md)
- [After a long cut, a direct client's offer waits for TCP's back-off](offer-waits-out-back-off.md)
- [After a takeover, someone who had unmuted was never heard again](older-state-after-takeover.md)
- [The browsers' failover test misses its 3 s on two busy cores](resume-on-saturated-cores.md)
- [A kept connection brings back the delay of its last epoch](reuse-brings-back-delay.md)
- [A still screen's tile was empty after a drain](screen-empty-after-a-drain.md)
- [Lessons with slides can resume late on lossy links](slides-on-lossy-links-resume-late.md)
- [A budget below the loss makes a resume late](small-budget-resumes-late.md)
- [A new owner started from a dip that was over](stale-inherited-link.md)
- [After a takeover, a view that had been turned on again stayed off for good](stale-view-after-takeover.md)
- [A newcomer behind TURN missed the 3 s of a failover](standbys-wait-for-turn.md)
- [A still screen's first frame after a failover was never shown](still-screen-resumes-late.md)
- [A new owner starts every downlink from nothing](takeover-forgets-the-downlink.md)
- [A plain publisher on a thin uplink resumes late](thin-uplink-resumes-late.md)
- [A member lacked a voice 25 s after the faults had ended](voice-lost-after-flaps.md)
- [At 15% loss and a round trip of 200 ms, a resume can take over 3 s](far-lossy-links-resume-late.md)
- [Media between a direct client and a new member may resume late](new-member-resumes-late.md)
- [On TURN, one resume never came](resume-on-turn-never-came.md)
- [A zone's fault can cost a gap of over 3 s](zone-faults-resume-late.md)
- [Between far regions, standbys stayed cold and a storeless owner kept its rooms](far-regions-fail-over-late.md)
- [Between far regions, sound owners said that they had lost the store](far-relays-say-isolated.md)
- [A page that woke from a freeze stopped its failover clock](woken-page-stops-its-clock.md)
- [The last relay never took the rooms of one that died behind a queue](dead-relays-queue-holds-its-rooms.md)
- [A relay that is cut from its clients while it has a queue fails over late](cut-in-front-of-a-queue.md)
- [A client with no standby connections gets more than a small link carries](no-standby-fills-a-small-link.md)

## Rooms that moved for no good reason

- [Checks feed the loss that sets them off](checks-feed-the-loss.md)
- [One member's false word moves a room from a sound relay](false-complaint.md)
- [When many relays' networks are full at once, rooms move without end](full-network-moves-rooms.md)
- [A student's own outage moved the room](own-outage-moves-room.md)
- [A student's own slow uplink moves the room, if their router queues by flow](router-that-queues-by-flow.md)
- [A short outage of a member on TURN moved the room](turn-outage-moves-room.md)
- [A short outage between zones moves a lesson that has no standby connection yet](blip-moves-a-cold-lesson.md)
- [A member's stalled TURN connection, or a firewall that cuts flows, moves the room](own-trouble-moves-a-room.md)
- [Lossy members on TURN moved a room off a sound relay](lossy-turn-members-move-rooms.md)
- [A room moves when everyone in it comes back from an outage](shared-outage-moves-rooms.md)
- [A room once left a healthy relay for no known cause](untraced-needless-move.md)

## Draining, and unfit relays

- [Members who stayed away kept rooms on a drained or starved relay](absent-members-block-drain.md)
- [Lessons were silent beside drained relays](crash-beside-drained-relays.md)
- [The keys of stopped relays made every node unfit](dead-voters.md)
- [An acknowledged drain did nothing on a node whose watches were deaf](deaf-drain.md)
- [A relay that was stopping left rooms behind in a full cluster](drain-of-full-cluster.md)
- [Drained relays handed lessons back to a relay that clients could not reach](drained-relays-hand-lessons-back.md)
- [A relay that no client could reach took lessons to even out the load](evening-to-cut-relay.md)
- [One relay that nodes could reach made all the others unfit](one-reachable-node-takes-all.md)
- [A relay whose media port was closed only to clients stayed ready, and its lessons never started](port-closed-to-clients.md)
- [A second drain did not wait for the clients](second-drain-waits-for-nobody.md)
- [An unfit relay took lessons again when another node died, and was ready as it started](unfit-node-fit-after-a-crash.md)
- [A node that could not carry lessons stayed ready, and took them](unfit-node-takes-lessons.md)
- [In a cluster of two, a relay that could not carry lessons stayed ready, and took them](unfit-one-of-two.md)
- [A relay with a wrong public address beside a right private one stayed ready, and its lessons never started](wrong-public-address.md)

## Capacity and overload

- [A short pause among full networks moves lessons to where they do not fit](short-pause-among-full-networks.md)
- [A starved relay called the cluster full](full-from-a-starved-relay.md)
- [An empty room kept its relays for as long as the application changed it](empty-room-keeps-relays.md)
- [A class that had once borrowed video did so for the rest of its lesson](borrower-for-good.md)
- [A paused node refused a lesson that had begun elsewhere](full-after-a-pause.md)
- [A lightly loaded relay was nearly full beside work of a low priority](full-beside-idle-priority-work.md)
- [Joins that never connected slowed all others](idle-joins-hold-turns.md)
- [On cores with no idle time, a newcomer's voice can be missing for a minute](join-on-saturated-cores.md)
- [A standby could leave rooms with a lagging owner for good](rooms-left-with-a-lagging-owner.md)
- [An overloaded shard could stay so for 13 s](slow-shedding.md)
- [Relays counted processor time that others had taken](time-that-others-take.md)
- [Tutors who waited alone closed an idle cluster](waiting-tutors-close-cluster.md)
- [One busy room delayed other rooms' messages, or blocked another's changes](busy-room-holds-up-others.md)
- [A relay can forward up to 56 streams more than `capacity`](capacity-is-exceeded-after-a-death.md)
- [A relay at its limit of connections still gets lessons](connection-limit-swallows-lessons.md)
- [Many lessons do not move near their lossy member](lessons-stay-far.md)
- [A room's next lesson stayed in the region of the last](next-lesson-keeps-the-old-region.md)
- [At the whole peak, resumes are late and joins are slow](peak-has-not-passed.md)
- [A relay's death in a rush stops the joins](death-in-a-rush-stops-joins.md)
- [A waiting crowd keeps the store down](rush-keeps-the-store-down.md)
- [A short stall refuses lessons for good on nearly empty relays](stall-refuses-lessons.md)
- [A busy standby waits for a relay that forwards nothing to shed](waits-for-an-empty-relay-to-shed.md)
- [A short burst of loss makes a sound cluster refuse lessons](burst-of-loss-refuses-lessons.md)
- [Behind a crowd, a student who reloads stays out of a running lesson](crowd-holds-back-a-reload.md)
- [New lessons get `full` beside an empty relay](full-beside-an-empty-relay.md)
- [A relay that had been starved for a moment left its peers no slack for a minute](shunned-standby-leaves-no-slack.md)
- [Disks that sync in 0.2 s let in six people a second](slow-disks-shut-the-line.md)
- [A slow store keeps the places of people who have left](slow-store-keeps-places.md)
- [A relay that returned to a full cluster stayed empty](returned-relay-stays-empty.md)
- [A relay behind a deep queue lost all of its rooms](queue-passes-for-a-closed-port.md)
- [Relays with idle networks called them full, and took no lessons](idle-networks-pass-for-full.md)
- [A rush overfills a network that fills on the way in](rush-fills-the-way-in.md)
- [New lessons took the space that was kept for a death](waiting-lessons-take-the-slack.md)
- [A relay whose network is too small for its video keeps every room](weak-network-keeps-its-video.md)
- [A member waited for space while a roommate was in the lesson](roommate-waits-for-space.md)
- [A saturated relay answers a crowd late](saturated-relay-answers-late.md)
- [`bench overload` misses its bound on everyone's late frames](overload-misses-its-late-frames.md)

## Joining, reconnecting and changing device

- [A clock that was set back delayed a reconnect by 22 s](clock-set-back.md)
- [After an outage of minutes, Firefox stayed out for up to a minute more](firefox-after-outage.md)
- [After a long silent outage, Firefox can stay out for 5 to 12 s more](firefox-after-silent-outage.md)
- [Rationing shows a false "Reconnecting"](rationing-shows-reconnecting.md)
- [Firefox never said `leave` when its page was replaced](firefox-loses-its-leave.md)
- [A hidden tab with no device came back late from an outage](hidden-tab-comes-back-late.md)
- [A client that could never connect retried for ever](hopeless-handshake-retries.md)
- [Behind one address, a paused node held up the dials to all others](join-beside-paused-node.md)
- [`leave()` threw, and kept the devices, in a browser without beacons](leave-without-beacons.md)
- [A reload locked a member out once the link's token had expired](reload-after-token-expiry.md)
- [A reload on a cut-off former owner ended as `replaced`](replaced-after-a-former-owner.md)
- [The audit saw a `replaced` with no later device in its record](replaced-by-a-device-with-no-session.md)
- [A member's only device could be replaced by one that had gone before it came](replaced-by-an-earlier-page.md)
- [A device that was replaced while it had no link came back by itself](replaced-device-returns.md)
- [A starved browser lost socket after socket, and heard a newcomer late](slow-device-loses-sockets.md)
- [The slowest joins at 15% loss take 5 to 11 s](slow-joins-under-loss.md)
- [Tokens named only stopped relays, or only one relay](stopped-relays-in-tokens.md)
- [A message of an unknown type ended the stay](unknown-messages-end-the-stay.md)
- [Behind a firewall that stops only the DTLS handshake, a join takes 7 s](blocked-handshake-slows-a-join.md)
- [A member who drops out just as the quorum is lost cannot return until it is back](early-outage-cannot-return.md)
- [Firefox could not use TURN over TLS at an IP address](firefox-turn-by-address.md)
- [Behind a full proxy, a lossy student gets only one TURN connection](full-proxy-allows-one-connection.md)
- [Of two devices in their first join, the older could stay](older-joining-device-stays.md)
- [Without a quorum, the SDK threw out a member who had returned](return-without-quorum-ends.md)
- [The SDK stays on TURN after UDP is no longer throttled](stays-on-turn-after-throttling.md)
- [A new connection told the others that its member had left](switch-shows-false-leave.md)
- [Trying a TURN that cannot be reached costs seconds of silence](trying-turn-costs-silence.md)
- [A viewer's return to a track that was off made its publisher reconnect](returning-viewer-reconnects-publisher.md)
- [A needless resend cost a student on TURN their connection](needless-resend-resets-turn.md)
- [A member whose session ended before the quorum was lost cannot return until it is back](dropped-before-the-quorum.md)
- [A member who reloads while reconnecting during a store outage cannot return](reload-while-reconnecting-stays-out.md)
- [Someone who left during their join stayed in the lesson](leave-during-join-leaves-a-ghost.md)
- [A node of release 0.7 could undo a takeover](release-0.7-undoes-a-handover.md)
- [A page that was reloaded without the store outlasted an end](reload-outlasts-end.md)
- [After a restore, erasures waited for IDs that no disk had](restore-lists-ghost-holders.md)
- [An owner that had missed an end brought its guests back](stale-mirror-outlasts-end.md)
- [An upgraded standby refused every mirror call of release 0.7](standby-refuses-release-0.7.md)

## Retransmission and bandwidth

- [A video that barely fits never comes back](barely-fitting-video-stays-paused.md)
- [A crowd keeps a shared queue full, and loses its sound](crowd-keeps-queue-full.md)
- [A download after a fall stops the picture](download-after-a-fall.md)
- [A viewer with less room is sent more](falling-share-raises-the-rate.md)
- [A picture on a lossy link can freeze for over 3 s with no fault](long-freeze-on-a-sound-relay.md)
- [A queue of over 1.2 s never drains](long-queue-never-drains.md)
- [A route that became long and jittery passed for a queue](longer-route.md)
- [A viewer who lost the first packets at a wrap could never decrypt the stream](lost-rollover.md)
- [A paused video never returned to a viewer who was sent no sound](paused-for-good.md)
- [Heavy reordering counted as loss in Chromium](reordering-counts-as-loss.md)
- [Links that both lose and reorder froze more than before](reordering-with-loss.md)
- [A resend left late when the thread lost its processor before the system call](resend-late-on-crowded-cores.md)
- [A publisher whose numbering restarted went silent, and was told nothing](restarted-numbering.md)
- [A slow student's page of slides can take over 4 s](slow-first-page.md)
- [A small burst with a short age limit leaves pictures standing](small-burst-and-short-age.md)
- [A Wi-Fi stall was taken for a fall](stall-taken-for-a-fall.md)
- [Repairs after an outage pass a shared link's capacity when the access links lose too](storm-on-lossy-links.md)
- [A thin lossy link of one's own was taken for a crowd's](thin-link-taken-for-a-crowd.md)
- [Resends were too old for a publisher on TURN](turn-loss-age.md)
- [Some NACKs that brought no resend were not counted](uncounted-nacks.md)
- [A plain publisher on a thin, lossy uplink froze more once audio had no send time](untimed-audio-freezes-thin-uplink.md)
- [A session that left a stalled TURN connection exceeded its budget](budget-after-leaving-turn.md)
- [A crowd overloads a full link that has a short buffer](crowd-overloads-a-short-buffer.md)
- [A policer that passes single packets freezes the picture](policed-uplink.md)
- [A voice behind a thin, lossy policer is late](voice-behind-a-policer.md)
- [A lossy bond sometimes ends its session](lossy-bond-ends-the-session.md)
- [Scattered loss on an uplink is taken for a crowd](scattered-loss-taken-for-a-crowd.md)
- [A crowd with no common network is late while it gathers](crowd-with-no-network.md)
- [Groups miss their targets on some seeds](groups-miss-on-some-seeds.md)
- [Each fall in a lossless link's rate stops the picture](fall-stops-the-picture.md)
- [A packet that came by a bond was resent late](late-resend-from-a-bond.md)
- [The control channel sends more into an outage than it first did](more-control-traffic-in-an-outage.md)
- [NACKs that came during a pause were not counted](nacks-uncounted-in-a-pause.md)
- [A viewer can get padding under the number of a muted packet](padding-under-a-muted-number.md)
- [Slides at 15% loss freeze for about a second every two minutes](slides-freeze-under-loss.md)
- [After a shared outage, students who lose 8% are sent too much](storm-at-8-percent-loss.md)
- [Media that waited in TURN left after a mute or a removal](turn-sends-after-mute.md)
- [On TURN over a lossy link, a member's own media is late](turn-uplink-is-late.md)
- [Some runs on hard links were worse than the manual's figures](untraced-freezes.md)
- [A Go viewer or the recorder kept asking for a still slide](still-slide-keyframes.md)
- [With addresses on several devices, a relay dropped most late resends on all but one](second-device-loses-resends.md)
- [A keyframe that lacked nothing kept a small budget's tokens](whole-keyframe-keeps-tokens.md)
- [One dip slowed a lesson or a school for minutes](one-dip-slows-lessons-for-minutes.md)
- [A Go member whose path narrowed during a lesson lost all video](path-that-narrows-loses-all-video.md)
- [A school takes over 8 s to be back after one dip](schools-take-over-8-s-after-a-dip.md)
- [A member with a device on each side of a cut has two bursts](two-devices-have-two-budgets.md)
- [A probe takes a policer's bucket for room, and pages break](probe-fools-a-policer.md)
- [What a reset connection of a bond had held was resent late](late-resend-after-a-bonds-reset.md)
- [A shard did not count TURN's overflow as lag](full-inlet-is-no-lag.md)

## Pictures in the browser

- [A camera in AV1 shows wrong blocks in flat patterns](av1-wrong-blocks.md)
- [A covered picture stood still for good](cover-freezes.md)
- [The cover's picture stepped back in time](cover-steps-back.md)
- [Firefox flooded its uplink when its camera came on again](firefox-floods-after-off.md)
- [Firefox sent its last picture after it was switched off](firefox-sends-after-off.md)
- [Firefox's covered picture stood still after a drain](firefox-still-after-a-drain.md)
- [Firefox stops drawing the page when a cover starts](firefox-stops-drawing.md)
- [A large encoding behind a standing queue can step back, while the offset is missing or wrong](first-large-frame-behind-a-queue.md)
- [One person's live camera played in another's tile](other-picture-in-tile.md)
- [A cover that never showed left the picture paused for good](picture-paused-for-good.md)
- [The SDK gave pages a "ResizeObserver loop" error](resize-observer-error.md)
- [A newcomer's tile showed the last holder of their id](same-id-old-picture.md)
- [The picture stepped back when a lossy path returned to the large encoding](small-ahead-of-large.md)
- [A tile changed its encoding twice a second](tile-flaps.md)
- [A tile was measured while it had no picture](tile-measured-between-pictures.md)
- [`getStats` never settled in a failover](stats-hang.md)
- [A Chromium member's connection showed no video and sent no sound](transform-collected.md)
- [A track that returned to its m-line never played in Chromium](returning-track-stays-black.md)
- [A cover with no capture times steps back if its offset is wrong](wrong-offset-steps-back.md)

## Devices, muting and audio

- [Sound once stopped for 3.8 s with no known fault](untraced-gap-in-sound.md)
- [A page's own blur can come back frozen on a machine with no idle CPU](own-blur-frozen-on-a-busy-page.md)
- [After a lock, a filtered microphone shows as on and is silent](filtered-microphone-silent-after-lock.md)
- [Sound stayed paused after its element was moved](audio-stays-paused.md)
- [A wrong argument switched a device on, or looped the join](bad-source-switches-on.md)
- [The manual's steps for a blur after a mute gave a black picture](blur-black-after-a-mute.md)
- [A camera that could not be opened killed the blurred picture](blur-failed-switch.md)
- [Off and on sent the bare camera in place of a blur](blur-lost-after-mute.md)
- [A track made from the SDK's camera was black](blur-sends-black.md)
- [The device that a person had switched away from was sent](chosen-device-lost.md)
- [Picking a device switched it on after a failed start](device-id-unmutes-after-join.md)
- [A mute that reached the owner late erased the unmute on the standby](late-mute-beats-unmute.md)
- [A newcomer was sent redundant audio that it was never offered](red-to-newcomer.md)
- [The relay forwarded tracks that their publisher had switched off](relay-forwards-what-is-off.md)
- [A reload switched the microphone and the camera on](reload-unmutes.md)
- [A device that had come back could not be picked](returned-device-not-picked.md)
- [The camera did not come back after a captured screen in its place had ended](screen-as-camera-never-returns.md)
- [Someone who dropped out in mid-word stayed speaking](speaking-after-dropout.md)
- [A listener with a stalled socket missed an unmute on a quick machine](unmute-unheard-on-a-quick-machine.md)
- [An unmute never took effect while no socket reached the owner](unmute-without-a-socket.md)
- [A member who published nothing was shown as unmuted](watcher-shown-sending.md)
- [An earlier client stayed unheard with its microphone shown as on](earlier-client-blocked-unawares.md)
- [A mute that came and went in an outage left the devices on the air](missed-mute-leaves-devices-on.md)
- [A Go program that switched on right after a mute's end was switched off again](prompt-unmute-is-undone.md)
- [A pause in speech showed as "reconnecting"](pause-passes-for-a-fault.md)
- [A gateway that had been paused put a live assistant out for good](abandoned-dial-ousts-an-assistant.md)
- [An Android app should have crashed whenever its camera went off](android-releases-a-track-before-its-stream.md)
- [A canvas from Chromium lost its palest and darkest tones](board-loses-light-greys.md)
- [A gateway blamed a program for its own slow join](early-sound-is-too-slow.md)
- [An effect went on sending a track that the page had disabled](effect-ignores-a-disabled-track.md)
- [Three ordinary habits of a program lost its words or its stay](gateway-refuses-ordinary-programs.md)
- [An assistant's greeting lost its first words](greeting-loses-its-start.md)
- [Firefox repeated the bare picture until an effect first drew](late-effect-sends-a-bare-frame.md)
- [A student whom the tutor had muted was heard through a shared tab](muted-student-heard-through-a-tab.md)
- [A browser that has never shown the classroom was heard after a lifted mute](new-browser-undoes-a-lifted-mute.md)
- [A newly loaded classroom was heard after a mute, with no press of Unmute](new-page-undoes-a-lifted-mute.md)
- [A new token switched a React page's devices on or off](new-token-changes-a-device.md)
- [In Node.js, a track of someone who has left carried the next person](node-hears-one-child-as-another.md)
- [A share came back after a wait that its page had missed](share-survives-send-back.md)
- [A synthesizer that was slow and then fast lost a quarter of its speech](slow-synthesizer-loses-words.md)
- [A tab's sound was left out before cluster version 4](tab-sound-before-version-4.md)
- [A tab was still heard after a board had taken its place](tab-sound-outlives-its-share.md)

## The classroom page

- [A damaged link was put down to the student's internet](damaged-link.md)
- [The classroom misreported devices that failed](device-notices.md)
- [A tap long ago kept a shared screen small](hidden-pin.md)
- [A device that was opening was shown as off](opening-shown-as-off.md)
- [The classroom hid an outage](outage-hidden.md)
- [Chat that reached nobody looked delivered](chat-to-nobody-looks-delivered.md)
- [The check before a lesson blamed the network for a paused node, and passed a locked microphone](check-blames-network.md)
- [The classroom showed false notices, lost hands and the focus, and had no room on a phone](classroom-misleads-a-class.md)
- [One deleted room keeps the example from billing at Ctrl-C](deleted-room-stops-the-examples-bills.md)
- [A double click on "Let in" admitted a second student](double-click-admits-two.md)
- [The example booked twice, showed the wrong links, and forgot its bills](example-books-twice-and-forgets.md)
- [The lobby gave no notice of a recording if no node could read the room just then](lobby-asks-once.md)
- [A double click on Remove removed a student with no question](double-click-answers-the-question.md)
- [A notice moved "Let in", and the tutor admitted someone else](let-in-moves-under-a-notice.md)
- [A tutor who locked a camera lifted a lock on the microphone](old-boxes-lift-a-lock.md)
- [A tutor's page did not fail over while it asked about a removal](remove-question-stops-the-page.md)
- [A student's reload moved the rows under People, and the tutor unlocked another child's microphone](people-rows-move.md)
- [The classroom offered Share and End lesson to someone who waited](classroom-offers-too-much-while-waiting.md)
- [The example's export for a group showed every child](example-exports-every-child.md)
- [During a rolling upgrade, the SDK did not load from the cluster's URL](sdk-through-a-balancer.md)
- [A React page received videos that it never showed](videos-never-shown-still-come.md)
- [After a return to a snapshot that no node notices, an erasure was done beside a full spool](unnoticed-snapshot-forgets-a-spool.md)
- [In an upgrade, the SDK took 88 s to load from a node that could not reach the others](page-waits-for-unreachable-nodes.md)

## The Go client

- [A Go member's slide that is lost on the uplink is not repaired](go-slide-lost-for-good.md)
- [A change of network cost the Go client 4 s](go-client-changed-network.md)
- [The Go client started a video with delta frames if its first keyframe was lost](go-client-first-keyframe-lost.md)
- [The Go client forgot that a track was off once 256 later views were set](go-client-forgets-a-view.md)
- [A program that called SetView often was thrown out](go-client-frequent-views.md)
- [Two calls of `SetTrackState` at once could leave the others with the older state](go-client-older-state.md)
- [The Go client took 4.7 s to join a node with two addresses](go-client-two-addresses.md)
- [A video that came back did not start at a keyframe](go-client-view-without-keyframe.md)
- [Sound was held back from a Go program for seconds, and could be lost](live-sound-held-back.md)
- [The API clients listed all rooms but the damaged ones, with no error](rooms-hides-damaged-rooms.md)
- [A second `Prepared.Join` returned no client and no error](second-prepared-join-is-nil.md)
- [A camera whose pictures lag the sound is dated late](slow-camera-dated-late.md)
- [A Go client that closed with no open socket kept its room's changes pending](go-close-keeps-removal-pending.md)
- [A Go client stayed on an uplink that drops large packets, and one message then stopped all its messages](narrow-uplink-stops-messages.md)

## Attendance and webhooks

- [Absences were billed as exact](absences-billed-as-exact.md)
- [Pages of attendance were lost with a neighbour, or outlasted their room](attendance-pages-and-their-room.md)
- [A read of attendance was wrong in a move or a cut, and visits were estimated with no fault](attendance-read-wrongly.md)
- [Webhooks stopped at one cut-off node, or on one dead connection](backlog-led-by-a-cut-node.md)
- [The backlog's limit never applied, and refused events could fill its share](backlog-never-counted-or-shared.md)
- [A damaged batch of the backlog was lost](damaged-backlog-batch.md)
- [A bill waited for relays that were dead](dead-relays-hold-a-bill.md)
- [A lesson that ended without a quorum is billed until its relay restarts](empty-room-billed-until-restart.md)
- [Webhooks that failed held up all the others](failing-webhooks-hold-up-others.md)
- [A gap of nearly 15 s splits a visit in three](gap-near-the-limit-splits-a-visit.md)
- [A lesson that lost its relays was never billed](lesson-never-billed.md)
- [Lessons were merged, split or invented](lessons-merged-split-or-invented.md)
- [A lesson behind a long cut was billed for one minute](long-cut-loses-a-lesson.md)
- [An outage of all of a room's relays was billed for up to two hours](outage-billed-until-restart.md)
- [A closing time in the past cut bills short, and invented a lesson](past-closing-time-cuts-bills.md)
- [A stop of the cluster ended a visit as exact](stop-ends-a-visit-as-exact.md)
- [A visit that was not yet stored was dropped, or hid the lesson before it](unstored-visits-dropped.md)
- [Time on a relay that had no store was not billed](cut-off-time-is-not-billed.md)
- [The raise to version 4 could bill a wait that 0.6 had stored](raise-bills-a-wait.md)
- [In an upgrade, an event was repeated with another body](event-has-two-bodies.md)
- [An absence during a store outage is billed if the relay restarts](absence-in-an-outage-is-billed.md)
- [A lesson that had outlasted a store outage was billed too short when its relays died](newcomer-cuts-an-outlasted-lesson.md)
- [A start in stages billed the time for which the cluster was down](staged-start-bills-the-stop.md)
- [A lesson that died with the quorum was billed through the outage if a node ran on](standby-bills-lost-quorum.md)
- [A standby that restarted in a store outage split a running visit](standby-splits-a-visit.md)
- [One visit of 8 s was never billed](visit-after-a-failed-join-unbilled.md)
- [A bill carried the next booking's metadata](bill-names-the-next-booking.md)
- [A rebuild lost the time that the surviving disk's book had](rebuild-ignores-the-books.md)
- [After a return to a snapshot, a dead relay's book billed time again](old-book-after-a-snapshot.md)
- [A lesson that was ended just before a return to a snapshot was billed twice](ended-just-before-a-snapshots-return.md)
- [The note of a later bill hid a lesson of the lost history](later-note-hides-a-lost-lesson.md)
- [Two visits of one member had the same start](two-visits-with-one-start.md)
- [A gap of nearly 15 s in a failover can split a visit in three](gap-in-a-failover.md)
- [After a rebuild, a finished lesson's late time was in no bill](rebuild-leaves-late-time-unbilled.md)
- [After a restore, late time can be billed twice or never](backup-groups-late-time-differently.md)
- [A room that is made again can bill its former lesson once more](remade-room-bills-the-former-lesson.md)
- [A reload during a short stop of all nodes splits the lesson](reload-in-a-short-stop-splits-a-lesson.md)
- [A room's deletion lost the time that only an absent relay had heard](late-time-of-a-deleted-room.md)
- [While a recovery waited, reads of attendance left out its visits](reads-during-a-recovery.md)
- [A call of the API began a lesson that nobody held](api-call-begins-a-lesson.md)
- [A node that could not see a return to a snapshot billed time twice](blind-start-bills-twice.md)
- [A deletion or a takeover repeated events that were delivered](delivered-events-come-again.md)
- [An event named another booking](event-names-another-booking.md)
- [Heard time left a book with no bill and no word](heard-time-dropped-in-silence.md)
- [A late heartbeat made a sound store seem to have gone back](heartbeat-goes-back.md)
- [A join was announced under the lesson before its own](join-announced-in-the-last-lesson.md)
- [Up to 15 s of late time were lost after a change of hours](late-time-after-new-hours.md)
- [A restored room's late time continued a restored visit](late-time-continues-a-restored-visit.md)
- [A cut-off relay's time is billed in the lesson after an end](late-time-crosses-an-end.md)
- [A Go program's shortest mutes, and its halting catch-ups, were dated wrongly](mute-or-stall.md)
- [A raise of the cluster version renamed a lesson's leaves](raise-renames-leaves.md)
- [After a rebuild, a recording's event named no lesson](rebuild-announces-no-lesson.md)
- [A rebuild made two lessons one, and the second went unbilled](rebuild-merges-two-lessons.md)
- [Relays that carry only one school refuse outsiders](relays-of-one-school-refuse-others.md)
- [A room that was deleted and restored billed its last lesson twice](restored-room-is-billed-twice.md)
- [After a rollback to release 0.6, a running lesson's time was not billed](rollback-bills-nothing.md)
- [The upgrade of a cluster that had been rebuilt refused attendance](rollback-of-release-0.7.md)
- [After one burst, a slow receiver of webhooks never catches up](slow-receiver-drowns.md)
- [A return to a snapshot lost an observer's visit](snapshot-loses-an-observer.md)
- [A return to a snapshot that came with an upgrade or a rollback billed wrongly](snapshot-with-another-release.md)
- [A relay's evidence was merged across a change of role, and across an end](spans-merge-across-roles-and-ends.md)
- [A standby billed people who never got in](standby-bills-who-never-got-in.md)
- [Time was billed under a role that its member did not have](visit-changes-its-role.md)
- [A visit lay outside the lesson that billed it](visit-outside-its-lesson.md)
- [A Go client with no WebSocket resumed late on a slow standby](go-client-spares-a-slow-standby.md)
- [A join stalled a busy sender's messages to everyone](newcomer-stalls-a-busy-sender.md)
- [An ordinary deletion raised `AttendanceInDoubt`](ordinary-deletion-raises-doubt.md)
- [A pending call dropped 15 s of heard time, and began a lesson](pending-call-drops-heard-time.md)
- [A copy of a relay's disk confirmed for its original](relay-image-under-the-same-name.md)
- [The relay passed on the screen's sound of a member whose microphone is locked](relay-passes-a-muted-members-screen-sound.md)
- [While a relay runs 0.7, a deletion and a quick restore still bill twice](restore-beside-release-0.7-bills-twice.md)
- [A salvage lost the end of a sound log](salvage-misreads-its-log.md)
- [A screen's sound that waited in TURN still left after a lock of the screen](screen-sound-waits-in-turn-past-a-lock.md)
- [A school that stays tight floods its link when its share lapses](tight-school-floods-itself.md)
- [Rare wrong bills that the model of bills found](rare-seeds-of-bills.md)
- [An empty visit let a standby bill time that nobody was served](empty-visit-lets-a-standby-bill.md)
- [A room whose webhooks hung held up other rooms' for 15 s and more](hanging-room-fills-the-webhook-window.md)
- [If several rooms' webhooks begin to hang at once, others wait for the first timeout](rooms-that-hang-at-once-pass-for-a-queue.md)
- [A deletion during an upgrade can raise a false doubt](upgrade-raises-a-false-doubt.md)
- [A stored void visit lengthened its lesson](void-visit-lengthens-its-lesson.md)

## Lesson reports

- [A dead microphone passes for a working one in a report](dead-microphone-passes-for-sound.md)
- [Deleting one lesson's report erases all of the room's](erase-of-one-lesson-takes-all.md)
- [An erased report comes back](erased-report-comes-back.md)
- [A report leaves out a relay's death soon after an erasure](erasure-hides-a-later-move.md)
- [Reports can go before `report-days` have passed](full-disk-removes-young-reports.md)
- [A rolling restart overfills disks, which then drop reports](handover-overfills-a-disk.md)
- [A restart leaves both copies of a report in one zone](handover-puts-a-report-in-one-zone.md)
- [An erasure that lay in a paused node erases a later lesson's report](late-erase-takes-later-report.md)
- [The steps for changing the store's members delete all reports](new-store-members-lose-reports.md)
- [A lesson held during an upgrade gets a diagnosis by chance](older-partner-hides-the-waiting-room.md)
- [A report blames the wrong person, or says that nothing went wrong](report-blames-the-wrong-person.md)
- [A lesson's report shows the next lesson's people](report-shows-next-lesson.md)
- [A report is lost with the two relays that keep it](reports-leave-with-their-relays.md)
- [Reports lose a lesson, and name nothing as missing](reports-lose-a-lesson-silently.md)
- [With `report-disk-mb: 0`, earlier reports can be neither read nor erased](reports-stay-on-a-disk-set-to-0.md)
- [A lost disk's reports are not copied while a relay keeps restarting](restarts-starve-report-copies.md)
- [A second crash cuts a report short](second-crash-cuts-a-report.md)
- [Old Chromium hid its loss, and its link was called good](old-chromium-hides-its-loss.md)
- [After a change of `archive`, earlier lessons' reports say that nobody was there](former-archives-reports-vanish.md)
- [One lesson's report lists every lesson that its room has kept](report-lists-every-kept-lesson.md)
- [A report that 0.6 had erased came back with the upgrade](erased-report-returns-with-the-upgrade.md)
- [A rebuild lost the running lessons' reports](rebuild-loses-reports.md)
- [A report's entries named a lesson that was over](report-names-a-lesson-that-is-over.md)
- [A repeated restore deleted every room's reports](second-restore-deletes-reports.md)
- [A plain upgrade from 0.6 lost reports](upgrade-loses-reports.md)
- [A relay that was cut off with its class left a hole in the report](cut-leaves-a-hole-in-a-report.md)

## Messages and recordings

- [Two members who were left with a former owner lost each other's confirmed messages](two-left-behind-lose-messages.md)
- [A Go member's last slide is listed as lost, and is blank in the export](last-slide-exported-blank.md)
- [A paused recorder's old roster blanks what its successor recorded](paused-recorder-spoils-export.md)
- [A spool that is copied brings back an erased recording](copied-spool-undoes-erasure.md)
- [A room's export shows the people of a deleted room with the same ID](remade-room-exports-earlier-class.md)
- [After the cache directory is cleared, a recorder has no spool](cleared-cache-loses-media.md)
- [A recorder whose log is not read takes lessons and records none](recorder-waits-for-its-log.md)
- [Many messages can cost sound on a thin link](messages-on-thin-links.md)
- [With all cameras off, messages can stay slow](messages-without-video.md)
- [A paused recorder's gap is put down to the network](paused-recorder-gap-cause.md)
- [A recording's sound and picture are briefly out of step](recording-briefly-out-of-step.md)
- [A student who was let in during a short outage lost confirmed messages](admission-in-outage-loses-messages.md)
- [After a move, a message reached people who had come since](admitted-member-gets-earlier-chat.md)
- [A recorder that could not join kept its lessons from a sound one](deaf-recorder-keeps-lessons.md)
- [`sudo erase` stopped every spool](erase-as-root-stops-spools.md)
- [`erase` left a member's whole recording in a bucket](erase-leaves-files.md)
- [Files that were on their way survived an erasure](erase-leaves-last-seconds.md)
- [A recorder that takes over names a member who was just erased](successor-names-an-erased-member.md)
- [An erasure cost a running recording up to a minute of later video](erase-spoils-what-follows.md)
- [Expiry left the end of a lesson, and went by one clock](expire-cuts-a-recording.md)
- [A bucket that had lost its marker was refused its spool](expired-marker-strands-spool.md)
- [A fast microphone was exported ahead of its picture](fast-microphone-exported-early.md)
- [A session's first files missed a distant bucket](first-files-miss-a-distant-bucket.md)
- [A recorder whose key could not read announced nothing](keys-that-cannot-read.md)
- [Rooms with large records did not fail over](large-records-stop-failover.md)
- [A dead relay's last messages can reach someone who came just after them](last-messages-reach-newcomers.md)
- [A manifest left out lost time, and listed a pause as lost](manifest-omits-lost-time.md)
- [At 15% loss, large or many messages take over 600 ms](messages-miss-600-ms.md)
- [Replacing the API key stopped all recording](new-api-key-stops-recorder.md)
- [A lesson was recorded as part of the take before it](next-lesson-joins-last-take.md)
- [One member without media or receipts held up every send](one-member-fails-all-sends.md)
- [One member's odd video stopped a lesson's recording](one-member-stops-recording.md)
- [The recorder was sent pictures from before a member was told](recorder-gets-video-before-told.md)
- [A tutor was shown the recorder's roster](recorder-hides-a-camera.md)
- [A recorder kept the archive that the nodes had left](recorder-keeps-old-archive.md)
- [A busy recorder twice lost about 1% of its media](recorder-loses-media-under-load.md)
- [`recording.ready` came for a recording that was partial or empty](recording-announced-early.md)
- [`recording.ready` never came](recording-never-announced.md)
- [Removing a sender stopped everyone's messages](removal-stops-all-messages.md)
- [After a restart, students' messages were confirmed and never arrived](restart-loses-confirmed-messages.md)
- [An export left out a second shared screen](second-screen-not-exported.md)
- [Two short outages cost a recording 17 s of a screen](short-outages-cost-long-video.md)
- [In an upgrade, a lesson that began in silence was never announced](silent-start-loses-its-mark.md)
- [A large message on a thin link cost the chat behind it](slow-link-passes-for-deaf.md)
- [A recorder took last year's archive for a spool](spool-adopts-a-numbered-folder.md)
- [A spool was never uploaded after a rolling restart](spool-never-uploaded.md)
- [A spool was uploaded to another archive than its own](spool-reaches-another-archive.md)
- [An empty mount point passed for the archive](unmounted-archive-takes-media.md)
- [A take that nobody recorded was listed as a pause](unrecorded-take-passes-for-pause.md)
- [After a rolling upgrade, messages were confirmed and reached nobody](upgrade-drops-messages.md)
- [An erasure succeeds and leaves files in another archive](erasure-misses-an-archive.md)
- [A tutor's reload dropped a message between students, and its send succeeded](message-lost-in-tutors-reload.md)
- [On a lossy link, a tutor's reload still lost confirmed messages](tutors-reload-leaves-a-hole.md)
- [After a failover, a send can fail for someone who came later](newcomer-is-named-undelivered.md)
- [After 20 s of a member's outage, sends succeeded though they missed them](messages-confirmed-past-20-s.md)
- [Moving an archive strands the default spool](moved-archive-strands-spool.md)
- [The recorder dropped a newcomer's first keyframe](newcomers-first-second-lost.md)
- [Under Object Lock, erased files stayed readable and held back their take's event](object-lock-holds-back-a-take.md)
- [An erasure by a fast clock voided later lessons](postdated-erasure-voids-later-lessons.md)
- [A recorder whose UDP is blocked records nothing](recorder-has-no-turn.md)
- [A member who connected again was left out of the recording](recorder-loses-reconnected-member.md)
- [A student who reloaded just before a move missed confirmed messages](reload-before-move-loses-messages.md)
- [A restart of the relays forgets a dead recorder's spool](restart-forgets-a-dead-recorders-spool.md)
- [A clock that was set back let spooled files outlast an erasure](set-back-clock-spares-spooled-files.md)
- [A restore drill erases production's recordings](trial-cluster-erases-production.md)
- [An erasure succeeds and leaves files in the original of a cloned archive](cloned-archive-hides-its-original.md)
- [An export onto a disk that fills was cut short, and exited 0](export-on-a-full-disk.md)
- [An export ended with 15 s of black](export-outlasts-its-lesson.md)
- [A Go program that writes unevenly can be misdated](uneven-program-misdated.md)
- [A lone node keeps recordings and reports too long](lone-node-keeps-too-long.md)
- [After a rebuild, erasures miss a running recorder's own archive](rebuild-unlists-a-recorders-archive.md)
- [With a relative `archive`, an adoption has no effect](relative-archive-cannot-adopt.md)
- [On a lossy link, a tutor's reload failed sends that had arrived](tutors-reload-fails-delivered-sends.md)
- [An erasure succeeded while a stopped recorder's spool kept the lesson](erase-leaves-a-spool.md)
- [An erasure in a backup of the archive passed for one in the archive](erasing-a-copy-passes.md)
- [After an outage of everyone, messages skipped a member who was on their way back](new-lesson-forgets-who-is-away.md)
- [A new volume at the archive's path hid the former one from erasures](new-volume-hides-the-former.md)
- [A student who joined while the recorder was paused was listed as absent](paused-recorder-lists-absence.md)
- [A take that lies in two archives is announced for only one](split-take-has-one-event.md)
- [A recorder filled an archive that erasures did not know of](unlisted-archive-is-recorded-to.md)
- [A relay that had been cut off had the next lesson recorded as the one before](stale-claim-records-the-next-lesson.md)
- [A repeat of `recording.ready` had a later `timestamp`](recording-ready-repeats-with-a-later-time.md)
- [Erasures failed after a change of volume, and the advice did not help](former-volume-cannot-be-forgotten.md)
- [Two miscounts of attendance, seen only in virtual time](two-miscounts-in-virtual-time.md)
- [`recordings erase --again` deleted what was recorded after an erasure](again-after-a-move.md)
- [Two of a bucket's answers were misread](bucket-answers-misread.md)
- [A child's link showed a classmate at a fault](classmate-shown-at-a-fault.md)
- [An erasure was done while a dead member's disk had the report and its key](dead-member-keeps-draft-and-key.md)
- [A lesson's erasure took waits and refused joins from an earlier lesson](deleted-rooms-erasure-takes-earlier-events.md)
- [The next lesson's messages waited for a member of the lesson before](ended-lesson-fails-next-message.md)
- [An erasure that was overtaken left a child in a report](erasure-overtaken-keeps-a-child.md)
- [Each retry of an erasure showed its locked files again](erasure-retry-shows-locked-files.md)
- [Under Object Lock, an expiry hid no media](expire-hides-no-locked-lesson.md)
- [A restore of the archive that failed brought an erased child back](failed-restore-undoes-an-erasure.md)
- [The gateway confirmed messages that its program never got](gateway-confirms-unread-messages.md)
- [A machine's image spoke for its original's spool](image-unlists-a-full-spool.md)
- [An erasure with no keys missed a later session of the same lesson](keyless-erase-misses-a-session.md)
- [A move spread an erasure with no keys too far, or not far enough](keyless-erasures-and-moves.md)
- [A killed decoder left a link's tile blank for good](killed-decoder-blanks-a-link.md)
- [A lesson's erasure left the waits and refusals before it](lesson-erasure-leaves-a-wait.md)
- [A lesson's `recording` was no path](lesson-names-no-folder.md)
- [A link died of erasures in other rooms](link-dies-of-other-erasures.md)
- [A link was ready while a take of its lesson waited in a spool, and another died of other rooms' erasures](link-ignores-a-later-take.md)
- [A link kept a cut video after its lesson's files were back](link-keeps-a-cut-video.md)
- [An erasure was done while Object Lock kept a file that had come late](locked-file-after-the-archives-word.md)
- [One request for a link made 400 reads of the archive](many-ranges-read-the-archive.md)
- [A child who only listened had no link after an erasure](muted-child-has-no-link.md)
- [A near uplink that lost 45% in short bursts froze more than in 0.6](near-uplink-freezes-in-bursts.md)
- [Each new recorder repeated every erasure](new-recorder-repeats-all-erasures.md)
- [The commands of 0.6 dropped erasures and lessons, and exited 0](older-commands-drop-erasures-and-lessons.md)
- [One stuck erasure held up all later ones](one-stuck-erasure-holds-all.md)
- [The version was raised beside a recorder of 0.6](raise-beside-an-old-recorder.md)
- [A link was ready, and its download broke off](ready-link-does-not-play.md)
- [A recorder outlasted its lesson](recorder-outlasts-its-lesson.md)
- [A repeated restore barred the erasure of lessons](repeated-restore-bars-erasures.md)
- [After a restore, an erasure was done while a spool had the child](restore-forgets-a-later-disk.md)
- [A restore stopped at one room that the cluster was too old for](restore-stops-at-a-newer-room.md)
- [A change of role lost a message when the relay died](role-change-loses-message.md)
- [A message that waited in its sender's link reached someone who came later](stalled-message-reaches-latecomer.md)
- [A video had other colours than its lesson](video-has-other-colours.md)
- [A clone of a volume could not be told from the volume](clone-passes-for-its-disk.md)
- [An erasure was done while a stray draft had the child](draft-outlasts-its-erasure.md)
- [An erasure was done while Object Lock kept a report's part that had come late](locked-part-after-the-archives-word.md)
- [The `backup --from-disk` of 0.6 drops erasures, and exits 0](older-salvage-drops-erasures.md)
- [The version was raised beside a paused recorder of 0.6](raise-beside-a-paused-recorder.md)
- [A rollback to 0.7 after two crashes lost the running lessons' reports](rollback-loses-a-draft.md)
- [An erasure waited for good for a spool that a node of 0.7 had forgotten](marker-revives-a-forgotten-spool.md)
- [`archive move` left the markers of spools behind](move-leaves-spools-markers.md)
- [A paused download could get 16 MiB more of an erased video](paused-download-outlasts-an-erasure.md)
- [A recorder recorded nothing beside nodes of 0.7](recorder-refused-by-earlier-nodes.md)

## Security, and clients that misbehave

- [Chromium resent audio with other bytes under one SRTP index](audio-resends-reuse-a-nonce.md)
- [A bystander who won a race diverted the media](bystanders-race.md)
- [One answer crashed a relay, or starved its shard](long-ice-credentials.md)
- [One member's dropped packets made other rooms' repairs too old](other-room-ages-packets.md)
- [One member's sequence numbers had the others disconnected](runaway-publisher.md)
- [A member of another room could take the SSRC by which a client is followed](ssrc-taken-by-another-room.md)
- [Connections with no token closed the public port](strangers-fill-a-port.md)
- [One handshake stopped a node from connecting anybody](stuck-handshake.md)
- [A removed member kept its TURN allocations](turn-after-removal.md)
- [One member's TURN channels silenced other rooms](turn-channels.md)
- [A reused TURN port was sent another room's packets](turn-port-reuse.md)
- [A member could pass the limit of 16 TURN allocations](turn-quota.md)
- [TURN reservations kept a core busy after their member had gone](turn-reservations.md)
- [WebSocket pings had no limit](websocket-pings.md)
- [A removed member's token filled a node's memory, or blocked a room](one-token-fills-a-node.md)
- [The store's process regained capabilities that its node had dropped](store-regains-capabilities.md)

## Keys, certificates and clocks

- [A node with another `cluster.key` blamed the store's quorum](another-cluster-key.md)
- [A node that had heard only one peer followed its own clock when that was set](clock-steps-beside-one-peer.md)
- [A key that was commented out still worked](commented-key.md)
- [Forgetting a dead node let a wrong clock decide](forget-frees-a-wrong-clock.md)
- [A half-written certificate chain was served for a minute](half-written-chain.md)
- [A bad line in `api.key` kept a crashed member from starting again](member-needs-every-key.md)
- [A renewal traded a good token for one that other relays refuse](renewal-spoils-a-good-token.md)
- [Rotating the token key as root kept the node from starting](rotate-as-root.md)
- [Rotating the token key took the file away from its group](rotation-drops-the-mode.md)
- [A second rotation of the token key ended every running lesson](second-rotation-ends-lessons.md)
- [A room refused every named call after a fast clock was corrected](corrected-clock-blocks-a-room.md)
- [One fast clock expired every room](fast-clock-deletes-rooms.md)
- [A node with a slow clock signed tokens that had already expired](first-clock-signs-expired-tokens.md)
- [A wrong clock that runs alone deletes reports and recordings early](lone-clock-is-trusted.md)
- [A note beside a key was a key too](note-is-a-key.md)
- [Under systemd, a lone node never sees its time service](service-may-not-ask-about-the-clock.md)

## Settings, commands and bad input

- [`rooms delete` reported success behind a redirect, and deleted nothing](delete-through-a-redirect.md)
- [Removing a member named `..` deleted the room](dot-dot-member.md)
- [A number with a leading zero was read as octal](leading-zero-is-octal.md)
- [`off` was refused where the manual gives it as the default](off-is-refused.md)
- [A settings file that spelled one setting in two ways silently got one of them](setting-given-twice.md)
- [Names in another encoding were silently changed, and a backup with a byte order mark was refused](text-in-another-encoding.md)
- [`members token --ttl 0s` gave six hours](token-of-no-time.md)
- [Two `---` lines hid the rest of a settings or scenario file](two-document-marks.md)
- [A `DELETE` took any body, and `ttl_seconds: 0` gave six hours](wrong-input-accepted.md)
- [A list of one space gave a member microphone and camera](blank-list-allows-sources.md)
- [A command with several nodes stopped at a lost one](commands-stop-at-a-lost-node.md)
- [Metadata of 1.6 KB was refused as over 4 KiB](metadata-counts-its-escapes.md)
- [Metadata that 0.7 takes was refused for its line separators](metadata-grows-by-a-separator.md)
- [A list passed for one setting, and a newline spoiled a key](settings-take-any-shape.md)

## Logs, alerts and the operator's page

- [A closed log pipe turned one crash into the whole cluster's](closed-log.md)
- [`relays list` hid that a draining relay was out of the store](draining-hides-out-of-the-store.md)
- [The operator's page kept one table of a node that had stopped answering](half-answered-refresh.md)
- [Nothing showed a member that hung or was forgotten, so an upgrade stopped the store](member-out-looks-well.md)
- [`RoomsWaitForARelay` could not fire during an upgrade from bcdecc3](no-alert-in-an-upgrade.md)
- [No alert fired with every relay drained](no-alert-with-every-relay-drained.md)
- [An API key with curly quotes broke the operator's page](odd-api-key.md)
- [The operator's page could misname a freeze in merged samples](operator-merged-cause.md)
- [The operator's page stated guesses as facts](operator-page-guesses.md)
- [The operator's page showed old figures as fresh](operator-stale-figures.md)
- [The operator's page named the wrong cause for an outage](operator-wrong-cause.md)
- [`StoreHasNoQuorum` cleared when all members had died](quorum-alert-clears.md)
- [A stalled log stopped restarts, drains and SIGTERM](stalled-log.md)
- [The operator's page shows old figures as fresh, and hides an outage](operator-page-shows-old-figures.md)
- [`RoomsWaitForARelay` advised a command that is refused](alert-advises-a-refused-command.md)
- [No alert fired while the archive took no report](unarchived-report-raises-no-alert.md)

## Mistakes in the manual

- [The manual contradicted itself on a damaged record in a store of one](damaged-record-in-a-store-of-one.md)
- [The release archive had 30 dead links](dead-links-in-the-archive.md)
- [The runbook asked for a list of members that no node accepts](members-without-it.md)
- [The manual gave two limits for a message, and two ends for a session](message-limit-in-the-manual.md)
- [Both balancer examples refused nodes that browsers can use](balancer-examples-refuse-nodes.md)

## Mistakes in tests

- [The cover's browser test saw steps back that nobody was shown](cover-test-misreads.md)
- [The cover's browser test failed on a machine that stalls](cover-test-on-a-stalling-machine.md)
- [`TestALyingClientMovesARoomOnlyOnce` failed on overloaded cores](liar-test-gave-up-too-soon.md)
- [The test of a router's report of a narrow path failed once](narrow-path-test-failed-once.md)
- [The tests' pause returned while the node still ran](pause-returns-early.md)
- [A browser test hung for three minutes after a failover in Firefox](rig-reading-hangs-in-firefox.md)
- [A test of unreadable rooms failed on a swamped machine](test-gives-up-on-a-slow-store.md)
- [Tests of faults failed in their set-up on a crowded machine](tests-dial-a-former-owner.md)
- [The audit excused more than the promises do](audit-excused-too-much.md)
- [Some checks can miss a fault, or report a false one](checks-have-blind-spots.md)
- [Some checks in real time had been eased, and their strict forms are not proven steady](checks-not-proven-steady.md)
- [The rig's cuts let a connection through now and then](cuts-of-the-rig-leak.md)
- [Tests of joins, resumes and reports counted the host's stalls against the product](tests-count-the-hosts-time.md)
- [Tests of a cut-off owner failed when the second standby took the room](tests-expect-the-first-standby.md)
- [The audit reported a lost message when a member changed devices](audit-judges-messages-by-device.md)
- [`bench lossy` narrowly misses a bound in some runs](checks-of-lossy-miss-narrowly.md)
- [The audit failed rounds in which its own network had fallen behind](audit-blames-its-own-backlog.md)
- [The test of full disks took a stall of the machine for their doing](full-disk-test-blames-a-stall.md)
- [Two tests of moves measured the machine](stalled-microphone-fails-a-check.md)
- [The stand-in was compared with a browser that the machine had stalled](stand-in-compared-with-a-stalled-browser.md)
- [The bench blamed a relay for packets that it had forgotten](bench-blames-what-it-forgot.md)
- [The test of a throttled viewer filled its own send buffer](throttled-test-fills-its-buffer.md)
