# In an upgrade, a lesson that began in silence was never announced

**State:** fixed. No release had it.

**Found by:** a model tester of the fixes to recordings.

**How it showed:** two upgraded recorders served an older node. A member sent nothing for 35 s, and then did. No `recording.ready` came.

**Cause:** an older relay cannot be asked whether a lesson is over. The other recorder presumed so, found no media, and withdrew the mark.

**Fix:** a mark with no media stays until a relay has said that its lesson is over.

**Test:** it went with the code for relays of 0.5, beside which no recorder may run now.

**Cost:** until the nodes are upgraded, the event that follows a wholly silent lesson has that one's start.

**What failed:** nothing.
