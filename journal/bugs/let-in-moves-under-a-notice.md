# A notice moved "Let in", and the tutor admitted someone else

**State:** fixed.

**Found by:** a model tester of the classroom page, in Chromium.

**How it showed:** two people waited, and the tutor pointed at the second. A failover put "Reconnecting…" above the list, and the click admitted the first, in 2 of 2 runs. With no failover it admitted the second.

**Cause:** [the earlier fix](double-click-admits-two.md) guards a button whose place in the list changes. It missed a move of the whole list.

**Fix:** every "Let in" also ignores clicks for 0.7 s after a sign or a notice has moved the list.

**Test:** `web/test/class.test.js`: "Let in ignores a click once a notice or a sign has moved it".

**Cost:** a click in those 0.7 s must be repeated. A later click still goes to whichever button is under it.

**Rerun:** four clicks, 0.2 to 0.3 s after the notice, admitted nobody. One on busy cores admitted the wrong person. It was not timed, and probably came after the 0.7 s.

**What failed:** putting the list above the notices was ruled out by reading. A raised hand's sign would still move it.

## What the first fix missed

[A model tester of fixes](../testers-of-fixes-pages-and-keys.md) showed three more cases in Chromium, once each.

- A click between the notice and the next frame admitted the wrong person, since the guard began with that frame. A script made that click.
- One person's row went, and a newcomer's took its place. A click that was aimed at the first admitted the newcomer.
- Enter on the focused button was ignored after a raised hand, though the focus moves with its button.

One rule now goes by each row's position, and is also checked at the click. A row is guarded if it has moved, or appears within 0.7 s of another's moving or going. A guarded button is dimmed, and still takes the keyboard.
The test is "Let in goes by where its button was, and by the keyboard at any time".
