# A tester's look at one wish for each device

A model that had not written [the change](one-wish-for-each-device.md) read it, and played it for 25 minutes on `brightrelay dev` with real Chromium and Firefox. It judged by the pictures and sound that arrived.

## The unsteady test

"A React page gets no video that it does not show" in `web/test/switches.test.js` had failed once on crowded cores, and its output was not kept.
It passed eight times of eight with 30 to 60% of the cores stolen. Pausing the owner for 2 s or the browser for 7 s did not fail it either.
A pause of all nodes for 12 s did: `getStats` gives `undefined` while a page has no connection, and the test read it. That is the only failure that was found, so it is the likely cause.
The pauses also showed that the check passed on any stall of 3 s, since no frame came then.

The case now counts frames only over 3 s on one working connection, and then requires the screen to come once it is asked for.

Three more ways for a stall to fail the file came from reading, and none was seen:

| Case | Weakness | Now |
| --- | --- | --- |
| Firefox's late effect | It took a picture's size and its colour at two moments, so the blank's size with the effect's colour counted as the camera. | Both come from one `VideoFrame`. The first try threw when the element had been emptied. |
| The same | After a failover the new sender never had the camera, and sends no picture to wait for. | That also ends the wait. |
| A lifted mute | A page's reading of the relay's clock is late by the welcome's delay, so a press soon after the lift counts as before it. | The press comes 5 s later. |

The file then passed with 30% and with 50% stolen. With their fixes taken out of the SDK, the Firefox case and the React case still fail.

The other test that the change touched, `like-react-native.js`, only gained checks.

## Finds

- [A screen's sound that waited in TURN](bugs/screen-sound-waits-in-turn-past-a-lock.md) was not recalled at a lock. It is fixed, and was shown only in a unit test.
- A press of Unmute in another room's lobby undoes a lifted mute for that browser's new tabs. It showed in one run of one, and is noted with [the open bug of new browsers](bugs/new-browser-undoes-a-lifted-mute.md), whose test does not play it.
- [The relay passes on a muted member's screen sound](bugs/relay-passes-a-muted-members-screen-sound.md), as the author had said. It now has its file and its test. No fix was tried.

## What held

Each ran once.

- Firefox changed to canvases that had been drawn only once, to a camera in a hidden tab, and seven times during a pause and a kill of its relay. The last picture always came, also with autoplay blocked.
- A React page in Firefox was cut off, locked and freed, and given one or two new tokens before its link returned. It was neither heard nor seen until it switched on.
- Six cases of classroom tabs around a lifted mute: an open lobby, a replaced tab, new tabs before and after a press, and a lock while no page was in.
- A storm of devices, effects, locks and faults with a student in Firefox had eight rounds and nothing wrong. It expected no tab's sound under a lock of the microphone, and a share's end at `sendBack`.

## Leads

These come from reading. Pages that follow the manual of release 0.7 were only read, not played.

- A React page with no `camera` option switches the camera on by a call, and later takes its token away. The next idle lesson opens the camera again, where release 0.7 left it off. Nothing is sent.
- A press within a stall's length after a lift is dated before it. The device stays off, and the page says so.
- A browser keeps the press of its first visit for good, so a lifted lock keeps the device off in later lessons too, until a press.
