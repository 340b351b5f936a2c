# A double click on Remove removed a student with no question

**State:** fixed.

**Found by:** [a model tester of fixes](../testers-of-fixes-pages-and-keys.md), in Chromium.

**How it showed:** the tutor double-clicked Remove in one row of four, and that student was removed at once. A double click on Cancel locked a source of another student, at each of three places on the button.

**Cause:** [the new dialog](remove-question-stops-the-page.md) lies over the list. The first click opens or closes it, and the second presses whatever is then under the pointer.

**Fix:** the classroom ignores the second half of a double click if the first was in another dialog, or in none.

**Test:** `web/test/class.test.js`: "a double click neither answers the question about a removal, nor changes a box behind it".

**Cost:** none. It goes by the browser's count of clicks. Double taps on a phone were not tried.

**What failed:** nothing. A delay on the dialog's button would have left the boxes behind it open.
