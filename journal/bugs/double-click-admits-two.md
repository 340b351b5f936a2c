# A double click on "Let in" admitted a second student

**State:** fixed

**Found by:** A model that tried the classroom page.

**How it showed:** The first student's row vanished between the two clicks, and the next one's button moved under the pointer.

**Cause:** Nothing guarded a button that had just moved.

**Fix:** A "Let in" that takes another's place ignores clicks for 0.7 s. "Remove" asks first, by name, and "Lower hand" moves no row.

**Test:** `web/test/access.test.js`: "a double click lets in one student".

**Cost:** Admitting a queue takes 0.7 s for each student.

**What failed:** Going by the click's count was ruled out by reasoning: a row also moves when its student leaves, or another tutor admits them.
