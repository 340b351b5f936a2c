# The example's export for a group showed every child

**State:** fixed. Models found these at f56a07b1, as a tutor and a student would.

| How it showed | Fix |
| --- | --- |
| The bill's command had no `--member`, so a parent's video had all the classmates. | It has one command for each student who came. |
| Every export was named `lesson.mp4`. The second failed, and left the first child's video under that name. | The name has the room and the student. |
| A name with two spaces, or in another Unicode form, passed the check for "listed twice". A subject of spaces got a message about its length. | Names are normalized, and an empty one is told that it needs a visible character. |
| A press on Join was lost while the page loaded. | The button is disabled until it works. |
| The last booking's links stayed on show while the next was typed. | Any input hides them. |
| The Python assistant printed 40 lines of traceback at a lesson's end. | It exits outside `except*`, which wraps an exit in a group. |
| In the classroom, a name that began with a space or a direction mark had no initial. On a phone, the mark of a weak link left the name 0 px. | The initial is the first visible grapheme, and the mark shrinks first. |

**Tests:** `web/test/example-backend.test.js` has the first three, and `web/test/pages.test.js` the last. The other three have none.
