# A model tested the SDK's entries and a screen's sound

A model that had not built them ran bcae4632 and later builds as separate processes, on four cores of a crowded machine. It installed the package from a git URL, and built a lesson from the manual with React 18, strict mode and Vite.

## What ran

| Run | Cases | Wrong |
| --- | --- | --- |
| The React lesson: a lobby, sizes, still slides in new elements, locks, waiting, tokens, a paused relay | 46 checks in Chromium, 34 in Firefox | Finds 1 to 3 |
| A screen's sound from Chromium, Firefox, Node.js and Go, with a 0.6 SDK in the room | A kill, a pause, a cut, a kill of all nodes, `mobile15`, a lock | None. After all nodes were restarted it was back in 2.7 s. |
| Its recording, through a kill and a lock | A whole export and a parent's | None. The parent's has no other student's sound. |
| `person.quality` | Four cuts: of a 0.6 SDK, of one with no devices, of one who waits, and in a silent room | None. `lost` took 1.6 to 1.9 s, and three failovers showed no false one. |
| The first page of 0.6's manual, and the classroom, in both browsers | One lesson of four | None. A hidden tab gets no video, as the changelog says. |
| The audit, whose members now send a screen's sound | 13 rounds | Find 4, and one round was inconclusive. The slowest resume took 1.9 s. |

Firefox's `AudioContext` does not run with no sound card, so what Firefox plays was not listened to.

## Finds

All are fixed.

1. **Another token switched a muted microphone or camera on.** `useLesson` applied `microphone: true` to each new stay, though the member had muted with the manual's own button, or a tutor had locked it.
2. `useLesson` never joined if its token came a render before its `url`.
3. Detaching a voice's element undid the page's own `audio.muted`.
4. The audit took an assistant's limits after a rebuild for its first ones. It called a mute that was rightly restored a violation (seed 703).
5. The test of a redial after a sleep failed for 4 of 60 seeds of `Math.random`. It allowed 2 s for a pause whose jitter reaches 2.5 s. It now passes 150, and also wants no new socket.
6. **A new stay of `useLesson` sent the bare camera in place of a blur,** whether that was an effect or the page's own track. The new Lesson now inherits both, and the chosen devices.
   An `effect` option of the hook would have left a blur that is set from a click unprotected. A microphone's own track is not kept, since it may have gone silent with the former device.
7. On `mobile15` a member's quality went from `fair` to `good` and back, and an unknown loss showed as `good`: see [the rule now](further-sources.md#quality).

The audit's first version proved little: a relay that tied the sound to the microphone's lock passed two rounds. Nearly half of the members are plain clients, so often nobody could send or hear it.
A lesson of two with no plain client now has its screen locked all through a round, and that relay failed in its first 3 s.

## Leads

- `setScreen(canvasTrack, {audio: true})` during a shared tab would keep that tab's sound. That was read, and not run.
- Not run: React Native itself, a native member's freezes, what a room without these costs, and AES-CM under the audit.
