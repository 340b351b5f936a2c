# A paper reached nobody on a relay of 0.6

**State:** fixed. A model [found it](../testers-of-the-paper-and-the-test-call.md) in a rolling upgrade.

**How it showed:** a new page showed its paper as on while the lesson ran on a relay of 0.6. Nobody got it, and the student was told only once the lesson moved.

**Cause:** the SDK took a source for carried unless its roster entry said `unavailable`, which 0.6 never sends.

**Fix:** silence now means no. A relay lists in `may_add` the sources for which it would add an m-line, and the SDK sends no other. That also cures [a tab's sound](../bugs/tab-sound-before-version-4.md), and holds for any later source.
`setDocument` rejects with `document_unavailable` before it opens a camera. A paper that was on before the first roster goes off with a `deviceerror`. Rosters go out again within about 2 s of a raise of the version.
A Go program lists its sources in its dial, which 0.6 refuses with `bad_message` and the source's name.

**Cost:** 38 bytes in each roster of a client with `more_sources`.

**Not built:** turning off a source for which no offer comes. That needs a timer, which a slow link would run out.

**Tests:** `TestAMemberIsToldWhichSourcesCanBeAddedAndOfARaise` in `internal/control/lesson`, and `web/test/paper-device.test.js`.
A model also ran one lesson in Chromium through a rolling upgrade from the real 0.6. On 0.6 and at version 3 the classroom told of both sources, and the screen's picture arrived. After the raise both were carried, with no reload.
