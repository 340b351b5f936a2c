# A tutor's page did not fail over while it asked about a removal

**State:** fixed.

**Found by:** a model tester of the classroom page, in Chromium and Firefox.

**How it showed:** the tutor pressed Remove, and the relay was killed or stopped before they answered. The student heard nothing of the tutor until the answer, 12 s later, in 3 of 3 runs. With no fault, a student's chat failed while the question was open for 35 s.

**Cause:** the page asked with `confirm`, which stops all of its script. The SDK needs that to follow a move and to confirm messages.

**Fix:** the page asks in a `dialog` element. No other page of the project stops its script, and the SDK's manual now says that an application's must not.

**Test:** `web/test/class.test.js`: "the lesson goes on while the tutor is asked about a removal, and Cancel removes nobody".

**Cost:** none.

**What failed:** nothing. The earlier test had replaced `confirm`, so it never met the real one.
