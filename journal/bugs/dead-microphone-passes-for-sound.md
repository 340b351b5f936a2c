# A dead microphone passes for a working one in a report

**State:** open. Pure silence from Firefox is reported now.

**Found by:** a model tester, at adf54f82.

**How it showed:** a student changed to PulseAudio's null source, which gives only zeros, while the tutor spoke. After 19 s the report said "Nothing went wrong". That was one run in Chromium and two in Firefox.

**Cause:** the SDK takes any sample that is not zero for sound. With the browser's processing on, that source's track had peaks of 0.0003 in Chromium, and of 0.0005 to 0.003 in Firefox. With it off, Firefox gave zeros, and the report named the fault.
The noise probably comes from the echo canceller. A lesson in which nobody else speaks was not tried.
Chromium's energy also seems to count on through a change of track, so an earlier microphone's sound may vouch for the next.

**Not built:** a threshold, since a quiet room behind noise suppression may be as faint, and no real one was measured. A second, unprocessed track of the same device would tell, if every browser lets a page open one.

**Test:** none, since the tests' browsers have no sound card. `web/test/report.test.js` has the case of pure silence.
