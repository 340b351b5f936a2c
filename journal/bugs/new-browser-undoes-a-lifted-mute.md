# A browser that has never shown the classroom is heard after a lifted mute

**State:** open.

**Found by:** a model, while it fixed [the same fault in other tabs](new-page-undoes-a-lifted-mute.md).

**How it shows:** a tutor mutes a student and lifts the mute. The student opens their link in another browser or a private window. Its lobby shows the microphone as on, and they are heard when they join, with no press of Unmute.
So is a new tab of a browser in which Unmute has since been pressed in another room, or by another member: a browser keeps one time for each device.

**Cause:** a first visit counts as a press. Only the member's other browser knows whether they have switched on since the lock.

**What a fix needs:** the room's record would have to keep that. Without it, the page could only mute every new browser of anyone who was ever locked.

**Test:** "so does a browser that has never shown the classroom" in `web/test/switches.test.js`, which is expected to fail.
