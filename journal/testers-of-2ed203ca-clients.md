# A model tester on the clients and connectors, at 2ed203ca

A model read the browser SDK, the Go client, the API clients, messages, supervision, the webhooks' sender and the recorder. It then tried the likeliest faults.
All runs used unchanged programs as separate processes, with real Chromium and Firefox, on four cores. Each find repeated, and passed with its trigger left out. The causes are from reading.

## What it found

1. **A member who reconnects is left out of the recording.** An outage of 6 s or a switch to TURN is enough. The class still hears them, the manifest says `loss`, and the gauges of unrecorded people stay at 0.
   `makeWay` copies `Told` to the new session, and `seat` limits the recorder before it lists that session. Nothing corrects that until some other change in the room.
   It happened in 3 of 3 rooms in each browser. a952c4fe passes.
2. **A tutor's reload drops a student's message, and the send succeeds.** It needs `needs_tutor`, and a message that is still on its way, as in an outage of 3 s.
   `Exchange.review` drops it without a miss. It happened in 4 of 4 rooms.
3. **After 20 s of a member's outage, sends succeed though the member misses them.** The roster lists that member throughout.
   `Exchange.accept` passes over a mailbox that is `Gone`. It happened in 4 of 4 rooms. a952c4fe loses them too, but its roster showed the return.
4. **The recorder loses a Go newcomer's first 1.2 s of camera,** with no fault. The keyframe comes before the roster that says that the member was told.
5. **A Go viewer or the recorder keeps asking for a still slide,** nine times in 15 s. `checkStall` takes the pause for a stall.

## What held

- Four members in Chromium, one of them in Firefox in a second run, made 64 random steps. Each picture carried its member, source and time, and was read from its element. Chromium's tones named their member.
  The steps were reloads, prepared joins, second devices, removals, locks, roles, the waiting room, screens and takes. Most met a kill, a pause, a drain, an outage or a firewall.
  After each, everyone played what they should and nothing else, and each message arrived once. The recordings showed finds 1 and 4.
- Rooms of three Go members made 729 such steps, with both kinds of layout and with views. Recorders were also killed, paused and cut off, and all nodes were restarted.
  Members' outages were part of the runs with 474 of the steps. One run of 240 had most members on TURN over TLS. A rename after each outage worked round find 1.
  Frames, rosters, messages and recordings were right. The 114 takes had 114 `recording.ready` events.
- A receiver refused half of its requests for 100 s, with five forms of `Retry-After`. All 224 events that it was sent arrived in the end.
- In 20 rooms a tutor left, or had been lost, around a relay's death or a restart of all nodes. Students got nothing of each other afterwards.
- A Go member's still slide reached a viewer after eight outages of 0.3 to 6 s, on either link.
- One export had AV1 and VP8, odd sizes, a resized share and a still slide. Wherever its time could be read outside a gap or a still picture, it was right to 0.1 s.
- An export with a pause of 45 s took 471 MB. A camera at 15% loss was recorded with no gap for 30 s.

## Not checked

- Two more browser runs, of 41 steps, shared their cores with other runs. Four steps had late or missing pictures or sound, all in that time. They were not repeated on idle cores.
- The API clients were only read. The tutor's controls were set through the API, and not from a page.
- Not run: browsers on TURN over TLS, classes of over four, a whole hour's export, and a recording of a thin uplink. The sound that Firefox plays was judged only by `speaking`.

## Leads

- `Retry-After` as a date is ignored: 23 of 24 retries came early. In seconds, 3 of 49 did, perhaps as their rooms moved. The manual promises neither.
- Resizing a share for 4 s cost its recording 1.8 s, listed as `loss`. The limit of 12 segments between flushes is the likely cause.
- By reading: a recorder never falls back to TURN, since `chooseTransport` skips its network.
- By reading: if a member's ID passes to another person within one recording, the manifest gives both the later name.
