# The faults that models found in the pages of 0.6

Each was looked at again. "Read" means that only the code was read.

| Fault | State | Shown by |
| --- | --- | --- |
| No way to send a student back; their share returns by itself | Fixed earlier | `lobby.test.js` |
| A lobby tab is heard after a lock | Fixed earlier | `lobby.test.js` |
| The lobby misses a recording, or a dead link | Fixed earlier | `lobby.test.js` |
| "Everyone else has left" above one who waits | Fixed earlier | `class.test.js` |
| A hand squeezes a name; no "Let in" under People; the lobby at 640×320; an observer's settings and chat | Fixed earlier | Read |
| Reloads fill the room of `dev`; an escaped `#` | Fixed earlier | Read |
| The example's five: a kill, a new link, the export command, "Reconnecting…" and the form | Fixed earlier | Read, with `example.test.js` and `example-backend.test.js` |
| A cut of UDP shows as "Left." | Fixed earlier | Read |
| The timeline's labels on a phone; an error with no subject | Fixed earlier | `pages.test.js` |
| A reload empties the chat | Fixed now. The tab keeps it for ten minutes, for the same link only. | `class.test.js` |
| The operator's list has no filter or search | Fixed now. The page reads up to 2,000 rooms for one page of matches, so no API changed. | `pages.test.js` |

## Three bugs of the SDK that stay

- [TURN after a throttle](bugs/stays-on-turn-after-throttling.md). Blind tries after 4.5 and then every 15 minutes would pass its test, and spoil about 48 s of each hour under a throttle that stays. It still needs a speed test over UDP.
- [A still screen's early frame](bugs/first-frame-before-the-move.md). A reader on each standby's track would keep it in Chromium. Firefox has no such reader, and a kept connection's frame may be an earlier epoch's.
- [A newcomer named as undelivered](bugs/newcomer-is-named-undelivered.md). No relay that lives knows when they came.
