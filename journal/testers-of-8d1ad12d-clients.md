# A model tester on the clients and the pages, at 8d1ad12d

A model read the browser SDK, the Go client, the classroom, the operator's page and the example. It then ran unchanged programs as separate processes, with real Chromium and Firefox, on four cores.
Most runs had three nodes with TLS and host names. Each picture carried its member, source and time, and was read from its element.
Each member had a tone, which was measured at the sound card of each browser, Firefox too. Canvases and oscillators stood in for devices and for the screen picker.

## What it found

Each repeated, and passed with its trigger left out.

- [A tutor who locked a camera lifted a lock on the microphone](bugs/old-boxes-lift-a-lock.md)
- [A notice moved "Let in", and the tutor admitted someone else](bugs/let-in-moves-under-a-notice.md)
- [A tutor's page did not fail over while it asked about a removal](bugs/remove-question-stops-the-page.md)

## The faults seen in the pages at a952c4fe

Each was tried once in Chromium, and the double click four times.

| Classroom | Now |
| --- | --- |
| 1. A double click admits two | Gone. A notice could still move the button, as above. |
| 2. A student who is let in again is black and silent | Gone. |
| 3. A student is heard after a mute in an outage | Gone. |
| 4. Chat to nobody looks delivered | Gone, for a student who waits. A reload was not tried. |
| 5. The notice about a lock is false | Gone, also after a reload. |
| 6. Reloads lose or shuffle hands | Gone. |
| 7. A phone has no room for the lesson | Gone. At three sizes, tiles had 56 px or more, and labels 10 px. |
| 8. The focus is lost | Gone, in all four cases. |
| 9. The check passes a locked microphone and a black camera | Gone. It names both. |
| 10. Four untrue or missing words | Gone. |

| Operator's page and example | Now |
| --- | --- |
| 1. "Nothing went wrong" for a student who was never let in | Gone. Nor is another's outage in their report. |
| 2. A misleading summary | Gone. The outage was blamed on the right person, and a leave was not the main trouble. |
| 3. Old figures look fresh | "Connected" stayed for 4.5 s on a paused node, where it was 13.6. The notice about selected text is in sight. |
| 4. An outage is hard to find | Gone, in a lesson of 100 s. The fold keeps the focus, and a time outside the lesson gets a message. |
| 5. A second press books twice | Gone. |
| 6. A refusal leaves old links | Gone. |
| 7. A reload switches the camera on | Gone. |
| 8. A restart loses bookings and bills | Gone, after Ctrl-C. A kill of the example was not tried. |
| 9. Raw messages | Gone, all three. |
| 10. Smaller faults | **The export still outlasts the lesson:** 47.5 s for 32 s. Its last frames were not looked at. The other three are gone. |

## What held

- `brightrelay dev` held a lesson of Chromium and Firefox through five kills of its relay. No picture or sound stopped for over 0.7 s.
- Classes of two to four browsers made 73 random steps on the classroom page, many on TURN over TLS, with tokens of 15 s. The steps were reloads, second tabs, mutes, locks, the waiting room and still slides.
  Most met a kill, a stop, a pause, a drain, an outage, a firewall, 10% loss or a frozen browser. After each, every page came to play what it should and nothing else.
- Classes of eight, one browser and seven Go members, made 36 steps with Chromium and 34 with Firefox. Up to three members changed at once. All was right within 4.2 s of each step, and no tile showed another member.
- A still slide came within 2.5 s in all 35 tries between Chromium and Firefox, through kills, stops, short pauses and outages.
- Both browsers stayed on TURN over TLS for 11 minutes with no gap over 0.2 s. Lobbies as old then joined within 0.3 s, and a kill cost 0.3 s of sound.
- Four second tabs in Firefox on TURN joined within 2.7 s, and ended the first. A token that expired in the lobby got the right message.

## Not checked

- The runs of 73 steps had little or no idle CPU, so they say nothing of the 3 s. Their slowest step took 18.6 s.
- Classes of eight with two browsers failed in 5 of 11 steps, in two runs. The second had no idle CPU, and the first was not measured. They were not repeated on more cores.
- Not run: real devices, eight browsers, observers beside a full class, throttled UDP, and a token that expires in an outage.

## Leads

Each was seen on busy cores, and not traced.

- Firefox took 18.6 s to be heard on TURN after UDP was blocked. A second tab there once took 13.6 s to join.
- Firefox's still slide reached Chromium 6 s after a kill, or was marked as stalled, three times.
- In the example, a camera that was switched on just before a mute and a kill had no picture 5 s later. Four more tries, two with a kill, were right.
