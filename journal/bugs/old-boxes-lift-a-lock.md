# A tutor who locked a camera lifted a lock on the microphone

**State:** fixed. Nodes of 0.5, which had it, [no longer serve beside this program](../old-programs.md).

**Found by:** a model tester of the classroom page, in Chromium.

**How it showed:** during a tutor's outage of 5 s, the backend locked a student's microphone. The tutor unticked only Camera. The student then read "You may use your microphone again", in 2 of 2 runs. With no outage both locks stayed.

**Cause:** the page sent all three boxes as the new `may_publish`, and two of them came from an old roster. The example's Mute did the same.

**Fix:** a change can name one source, with `?only=` in the API and `{only}` in the SDK's `allow`. The node keeps the others as the store has them. Both pages use that.

**Test:** `TestAChangeOfOneSourceLeavesTheOthers`, and "a box that is out of date lifts no lock" in `web/test/class.test.js`.

**Cost:** one more parameter. An older node ignores it and sets all three, as before. The Go client's `Allow` still sets all three.

**What failed:** two designs were ruled out by reasoning. Disabling the boxes in an outage misses two tutors who click at once. An older node would refuse a new field in the body.

## What the first fix missed

[A model tester of fixes](../testers-of-fixes-pages-and-keys.md) found that `?only[]=camera`, `?only=camera;screen` and `?only=camera` on a `PUT` each got 200 and set all three sources. They are now refused, and the same test shows it.

A node of a952c4fe does ignore the parameter. Passing over such nodes was not built, since a mute could then wait 7 s for a newer node that hangs. No test shows this, as it needs the older program.
