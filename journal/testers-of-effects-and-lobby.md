# A model tested effects, devices, the lobby and `sendBack`

It used the SDK of adf54f82 on real clusters, in Chromium and Firefox, on four cores of a very busy machine.

| What ran | Cases | Result |
| --- | --- | --- |
| `setEffect` through mutes, locks, moves, other devices, failures and 40 random calls, with the picture read every 10 ms on both sides | 38 steps in each browser | No bare frame. Find 2. |
| Locks while a page is in its lobby: by `PATCH`, by `PUT`, by a change of role, with a rename and with another device | 10, in Chromium | Find 1 |
| `sendBack` with bad IDs, by a student, through a relay's death, at once with `admit`, and to a frozen browser | 12 | Nothing passed to or from the student, and each share ended. Two runs on swamped cores ran out of time after the admission, and later ones in each browser passed that point. |
| PulseAudio's sources and sinks come and go, also under an effect and in a mute | 10 in Chromium, 4 in Firefox | The sound went on. PulseAudio moves Chromium's stream by itself, so only Firefox showed the SDK's own recovery. The last step in Chromium broke the rig's own source. |
| Silent microphones in reports | 5 | Find 3 |

## Finds

1. A microphone that was switched on, locked and unlocked within one second was heard at the join. [Unlocks have milliseconds now](effects-and-devices.md#a-lock-while-a-page-waits-in-its-lobby).
2. An effect that returned another frame's promise switched the camera off. Any promise does now.
3. Firefox states no energy, so its silent microphone got "Nothing went wrong". The SDK reads the samples there now. [A dead device can still pass](bugs/dead-microphone-passes-for-sound.md).

Twelve earlier scripts about devices, reports and clocks ran too, beside each other. Ten were right. One showed too few frames, and one [a frozen blur](bugs/own-blur-frozen-on-a-busy-page.md). Both were right when run alone.

## Three limits that were none

Each had left the bugs, and a design could close each: [sound that an export leaves out](bugs/recording-briefly-out-of-step.md#dropped-sound-and-breaks-that-no-gap-listed), [a lag before Chromium's encoder](bugs/slow-camera-dated-late.md#what-a-design-could-still-close), and [a live program's `Captured`](late-sound.md).
They are bugs again, with tests that are expected to fail. Only a lag before a picture's first timestamp holds, as an assumption.

## The still screen's test

"A still screen is shown from the new relay's first frame" had failed once in four runs. Its steps passed 12 times of 12 on a move to a new connection, and failed 2 of 2 on a move back to the one that had carried the camera.
There the sender's encoder dropped the only frame. The test drew no other, since it took the camera's earlier frames for the screen's. It now counts from the move, and passes there. The first failure left no log, so that it was this one is a guess.

## Children that outlived their parent

The kernel's signal reaches only a child, and a job's tests are grandchildren. So a shell waits for its parent's pipe to close. It then kills a job's process group, a browser test's child, or all that runs in one of the viewer's namespaces.

## Edited tests

None of this area is weaker, with two notes. The tests of a camera's leap now send `video-timing`, so none covers a leap of another publisher's camera, which is no longer corrected.
And the test of a tutor's token made two allowed calls before it checked that nothing was written, so it failed. Those calls come after that check now.

## Leads

- In one run on swamped cores, a student who was let in again got only silence from the tutor in two looks of three. The fake microphone may have stalled.
- Real cameras that are unplugged, and any device on Windows or macOS.
- `Lesson.check` takes any sample for sound too.
- The example and the classroom's layout were tried only through the project's tests.
- The misses of lip sync on swamped cores are still not traced.
