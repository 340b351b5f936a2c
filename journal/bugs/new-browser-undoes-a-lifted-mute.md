# A browser that has never shown the classroom was heard after a lifted mute

**State:** fixed.

**Found by:** a model, while it fixed [the same fault in other tabs](new-page-undoes-a-lifted-mute.md).

**How it showed:** a tutor mutes a student and lifts the mute. The student opens their link in another browser or a private window. Its lobby shows the microphone as on, and they are heard when they join, with no press of Unmute.
So is a new tab of a browser in which Unmute has since been pressed in another room, or by another member: a browser keeps one time for each device.

**Cause:** a first visit counted as a press. Only the member's other browser knows whether they have switched on since the lock.

**Fix:** only a press counts as one, and a browser keeps it for that member of that room. With none, any lock that has ever ended keeps the device off.
Keeping the last press in the room's record would add a write to the store for an Unmute. A limit on the lock's age would be one more timer.

**Cost:** someone who was once locked presses Unmute once in each new browser, also weeks later, and also if they have done so in another. Local storage has a number for each device, member and room, under a hash.

**Test:** "so does a browser that has never shown the classroom" in `web/test/switches.test.js`.
