# A model tester on the clients and connectors, at 7312fad7

A model read the browser SDK, the classroom, the Go client, the API clients, webhooks and messages. It then ran unchanged programs as separate processes, with Chromium and Firefox, and with clients of this commit and of a952c4fe.
Every run had three nodes on three cores. The machine's load was 100 to 580, so no run says anything of the 3 s.

## What it found

Each repeated, and passed with its trigger left out.

| Find | Rate | Cause |
| --- | --- | --- |
| After a pause of 4 to 6 s, the leader of a quiet store stays out of the quorum, and its node unready, for up to 76 s. The next write cures it. | 12 of 16 pauses, and 1 of 22 cuts. At 8d1ad12d, 0 of 8 and 1 of 7. At a952c4fe, 0 of 17. | `singleAppends` sees no reply that comes by a stream, since the peers are added before `filterMessages` runs. So it strips every repeat of a lost append. With those two calls swapped, 0 of 8 pauses showed it. |
| An API client's change fails, the read that the manual advises shows no change, and then the change takes effect. | 12 of 30 removals, with two nodes paused for 35 s. With the leader killed instead, 0 of 20. | By reading, the write waits in the paused leader's socket. Only a later write cancels it. |
| A member who reloads during or just after their own outage, while the store has no quorum, cannot return until it is back. | 6 of 6 Go clients. Without the reload, 0 of 3. | The `leave` is lost or names no epoch, so the owner keeps the place for the old client. |
| A Go client stays on an uplink that drops large packets. After one message of 8 kB, all messages to and from it fail. | 3 of 3, one of them of a952c4fe. With a narrow downlink too, 0 of 5. | The relay's large checks draw small replies, so they test only the downlink. |
| A student's return moves the rows under People, and the tutor's click unlocks another student's microphone. | 2 of 2 in Chromium | Only "Let in" is guarded against a move. |

## What held

- Three rooms of five Go members, of both releases, met 9 faults and 148 changes. None of 14,798 deliveries was lost, repeated or barred, and no barred media arrived.
  Fifteen sends to everyone failed as `undelivered`. Nine were on their way when the tutor left, as the manual allows. Six named a member who was let in during a kill, which is [a known bug](bugs/newcomer-is-named-undelivered.md).
  One room had gaps in media of up to 9 s, just as three browsers started on the same cores.
- In that run the webhook receiver failed or stalled three requests in ten. All 105 events arrived, with right signatures and one body each. The 48 visits agreed in the bills, `member.joined`, `member.left` and `GET attendance`. No time in the waiting room was billed.
- Two Chromiums, one on each release's SDK, chatted through 8 faults, 14 outages, locks, waits and reloads. None of 1,295 deliveries was lost, changed or out of order. A locked microphone stayed silent at the other's sound card until its owner switched it on.
- Firefox without DTLS 1.3 and Chromium on the earlier SDK did the same through 9 faults, with 1,293 deliveries. Sound was judged for only 93 s of the two runs, since the rest met faults.
- Chromium, and Firefox without DTLS 1.3, each sent 2,500 small messages at once, 8 of 32 KiB, and 2,000 through a kill. All arrived once.
- A lobby prepared with one token and joined with another, of another room or member, in five ways. Sound went only where the second token allowed.
- No failed removal took effect after its read in 25 calls at a follower that was cut off.
- Go clients of both releases left a narrow downlink for TURN in about 10 s. Chromium delivered 8 kB over a narrow uplink in 3 s. How it did so was not traced.

## Not checked

- Two runs of three browsers had no idle CPU, and gave no usable verdict. In both, a page did not answer its driver for 20 s or more. In one, a member was then away for over 20 s and missed messages.
- The Go API client was only read. So were the example, `Lesson.check` and the pages' chat and hands.
- Not run: old and new nodes in one cluster, video in a browser through faults, a token that expires in an outage, and Safari.

## Leads

- A page that blocked its script for 600 ms at a time resumed up to 6.1 s after a fault, and up to 5.6 s with the SDK of a952c4fe. The cores were busy too.
- Chromium took 13 to 14 s to join with `forceTurn`, on both releases, where the rig's name server never answered. With those queries refused, it took 3 to 4 s. An earlier tester's slow joins on TURN used the same rig.
- With two of three nodes paused for 35 s, the store twice took about 30 s to answer after one of them woke. That may be the first find again.
- By reading: a visible page whose timers the browser slows, as in a hidden frame of another origin, has its failover clock run at a quarter of its speed.
- By reading: if a proxy answers a held change with a status other than 502, 503 or 504, the API clients fail at once and do not wait for its deadline.
- By reading: a former owner that hears late of an admission dates it late. If the room returns to it within 30 s, a pending message could skip that member in silence.
