# The operator's page shows old figures as fresh, and hides an outage

**State.** Fixed.

**Found by.** A model that tried the page in Chromium, at a952c4fe.

**How it showed.** With its node paused, a lesson's view said "connected" for 13.6 s after the student had left. The notice for selected text was out of sight. An outage was folded behind minor lines, each refresh took the focus off that fold, and a time outside the lesson gave no message.

**Cause.** Who is connected was drawn only with the report, which may take 12 s. Lines were folded by age alone.

**Fix.** Who is connected is renewed by itself, and goes when its call fails. A notice that stays in view dates figures that are over 6 s old. The three gravest lines are never folded, the fold keeps the focus, and an empty period says so.

**Test.** "the operator's page hides no outage, and passes no old figure for fresh" in web/test/report.test.js.

**Cost.** The page asks for a lesson's statistics twice as often.
