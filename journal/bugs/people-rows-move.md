# A student's reload moved the rows under People, and the tutor unlocked another child's microphone

**State:** fixed.

**Found by:** a model tester of the clients, in Chromium.

**How it showed:** all microphones were locked, and the tutor pointed at Bob's box. Ann, higher in the list, came back from a reload. A click 0.2 s later unlocked Cat, in 2 of 2 runs. With no reload it unlocked Bob.

**Cause:** a leaver's row is removed, and a newcomer's is appended. So after a reload each lower row is where its neighbour's was. [The guard for "Let in"](let-in-moves-under-a-notice.md) did not cover this list.

**Fix:** while the list is open, its boxes and "Lower hand" are dimmed and ignore the pointer for 0.7 s after anyone comes or goes. They still take the keyboard. Remove has no guard, since its question names the person.

**Test:** `web/test/class.test.js`: "the controls under People ignore the pointer just after someone comes or goes".

**Cost:** a click in those 0.7 s must be repeated. A later click still goes to whichever box is under it.

**Rerun:** a click 0.55 s after the return unlocked nobody, in one run.

**Not tried:** going by each row's position, as "Let in" does. That would also cover a row that grows because its text wraps. But a click on a box changes its row's text, so it could swallow the tutor's next click.
