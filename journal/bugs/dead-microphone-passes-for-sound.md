# A dead microphone passes for a working one in a report

**State:** fixed.

**Found by:** a model tester, at adf54f82.

**How it showed:** a student changed to PulseAudio's null source, which gives only zeros, while the tutor spoke. After 19 s the report said "Nothing went wrong". That was one run in Chromium and two in Firefox.

**Cause:** the SDK took any sample that is not zero for sound. With the browser's processing on, that source's track had peaks of 0.0003 in Chromium, and of 0.0005 to 0.003 in Firefox. With it off, Firefox gave zeros, and the report named the fault.
The noise probably comes from the echo canceller. A lesson in which nobody else speaks was not tried.
Chromium's energy also seems to count on through a change of track, so an earlier microphone's sound may vouch for the next.

**Fix:** only a clear sound, over 1% of full scale, shows that a microphone works, and only for that track and for a minute (`web/sdk/devices/hearing.js`). Chromium's energy is taken from one look to the next.
One that has only ever given zeros is `microphone_silent`, as before. Any other without that proof is `microphone_unproven`, also where the page cannot listen. That is no incident, since a quiet room behind noise suppression may be as faint. The diagnosis states its time, and does not say that nothing went wrong.

The same rule now holds for loss: the first sample with media sent and none reported is `loss_unknown`, where it counted as 0%. The diagnosis passes over a lone one whose report came in the next.

**Test:** the cases "faint" and "dead after a change" in `web/test/report.test.js`, in real Chromium. Before, the first had "Nothing went wrong" after 68 s. `TestLossThatNoReportCoversIsUnknownAndNeverGood` has the loss.

**Cost:** a student who listens unmuted for over a minute gets that sentence too. Firefox reads a quiet microphone's samples for as long as it is quiet. A join can show the level `unknown` for 2 s.

**What failed:** my first version took a source whose samples had not advanced for unmeasured, so a track with no samples at all was only unproven.
On paper: a second, unprocessed track would tell a dead device from a quiet one, but not every browser lets a page open one beside the first. A later sound does not vouch for the time before it, since a headset has its own switch.
