# A newly loaded classroom was heard after a mute, with no press of Unmute

**State:** fixed.

**Found by:** two model testers, who used the classroom in Chromium.

**How it showed:** after a mute was lifted, a lobby that was reloaded, an older tab and a new tab all joined with the microphone on. A tab that did stay off said that the tutor had turned it off, though Unmute worked. On the link that `dev` prints, a reload escaped a lock and the waiting room.

**Cause:** the page saved whether a device was on, but not since when, so each load counted as a press. `dev` made a new member for each join.

**Fix:** the page saves the time of the last press, for the tab and for the browser, and the SDK compares that with the lock's end. `dev` gives a tab's new member the permissions and the wait of its last.

**Cost:** one number for each device in local storage. [A browser that had never shown the classroom](new-browser-undoes-a-lifted-mute.md) was mended later.

**Test:** `web/test/switches.test.js`, and `TestAReloadEscapesNoLockAndNoWait` in `internal/node/dev`.
