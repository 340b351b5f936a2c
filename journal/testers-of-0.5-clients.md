# A model tester on the clients and connectors

A model read the browser SDK, the API clients, the Go client, the webhooks' sender and the recorder at a952c4fe, and tried the likeliest faults.
All runs used unchanged programs as separate processes, with real Chromium and Firefox. Several ran at once on three cores. Each find repeated, and passed once with its trigger left out.

## What it found

- [What is said during a stall of the uplink is left out of the export](late-sound.md)
- [A recorder whose log is not read takes lessons and records none](bugs/recorder-waits-for-its-log.md)
- [After the cache directory is cleared, a recorder has no spool](bugs/cleared-cache-loses-media.md)
- [A room's export shows the people of a deleted room with the same ID](bugs/remade-room-exports-earlier-class.md)
- [A spool that is copied brings back an erased recording](bugs/copied-spool-undoes-erasure.md)
- [A paused recorder's old roster blanks what its successor recorded](bugs/paused-recorder-spoils-export.md)
- [A Go member's last slide is listed as lost, and is blank in the export](bugs/last-slide-exported-blank.md)
- [A Go member's slide that is lost on the uplink is not repaired](bugs/go-slide-lost-for-good.md)
- [A Go member's locked microphone goes live when the lock is lifted](bugs/missed-mute-leaves-devices-on.md)
- [After a lock, a filtered microphone shows as on and is silent](bugs/filtered-microphone-silent-after-lock.md)
- [The API clients' list of rooms leaves out a damaged room in silence](bugs/rooms-hides-damaged-rooms.md)

## What held

Each ran once, unless it says otherwise.

- Four members in Chromium and Firefox sent messages of up to 16 kB through kills, pauses and drains, while a fifth came and went. One of two runs had Firefox set to DTLS 1.2.
  All 3,887 messages were confirmed, and reached each of the four once and in order.
- All 18 prepared joins in Firefox succeeded in those runs. With no fault, 42 more were each heard within 0.4 s.
- On TURN over TLS, Chromium and the Go client had pictures again within 0.6 s of two kills, two pauses and two drains.
- Two recorders took 100 lessons of one speaker, without video, to SeaweedFS. A recorder died, the bucket paused for 8 s, and a relay died.
  Each room had one `recording.ready`, and 100 bills came. The manifests listed a median of 2.1 s as lost, and 5.1 s at most.
- `Retry-After: 600` on one room's events did not stop another room's bill.
- A recording that was switched on during a Chromium share had every track within 0.7 s, in four rooms.
- A recording lost nothing of an uplink with 8% loss. Outages of 2.5 s were listed rightly, and a queue of 0.8 s cost the export nothing.
- A Go member's first frame after an unmute was never passed on as following.

## Leads

Seen, and not traced:

- A Go member who joins a recorded lesson often has the camera's first 1.2 s listed as `loss`, with no fault.
- One of the 18 prepared joins was not heard 4 to 5.5 s later, on busy cores.
- On an uplink of 350 kbit/s, a share of 1080p beside a camera gave neither the student nor the recorder a frame in 35 s.

Only read:

- Both API clients' lists of relays drop `stale`.
- A missing file of notes should mislead the manifest as a paused recorder does.
- An erasure from a machine whose clock is slow should spare the newest files in a spool.
- Calls that share one API client all move to the next node after any call's `pending`, even if that node is silent.

Not tried: an hour's export, AV1 cameras in a recording, Firefox on TURN over TLS, and the alerts in a real Prometheus.
