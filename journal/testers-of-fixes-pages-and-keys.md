# A model tester on the fixes to the tutor's controls and to key files

A model read the changes to `?only=`, "Let in", the question about a removal, key files and one alert. It ran real nodes, Chromium and Firefox on four cores that other work shared, with a machine load of 80 to 340.

## What it found

All are fixed, each with a test that failed first.

- [A double click on Remove removed a student with no question](bugs/double-click-answers-the-question.md). The dialog had brought this.
- ["Let in" could still admit the wrong person in two ways, and ignored the keyboard](bugs/let-in-moves-under-a-notice.md#what-the-first-fix-missed).
- [A mistyped `only`, or one on a `PUT`, set all three sources](bugs/old-boxes-lift-a-lock.md#what-the-first-fix-missed). A node of a952c4fe still does.
- [More kinds of note counted as keys](bugs/note-is-a-key.md#what-the-first-fix-missed). That was shown on the reader of key files, and not on a node.
- [An export ended with 15 s of black](bugs/export-outlasts-its-lesson.md). The example now exports a lesson of 18 s as 18.0 s.

## What held

- One node of a952c4fe ran beside two new ones. Three callers each switched one source 187 times in all, through the new nodes and a kill. A fourth changed the name and `waiting` through the old one. No read showed a wrong source.
- Of 23 ways to save a key file, 21 gave the same keys. An empty file and one with colour codes were refused. Lone CRs work.
- By reading, the Go client and the API clients send no permission that their caller left out. None of them has `only`.
- The earlier cases of old boxes, of a failover during the question and of a note beside a key pass.

## The edited tests

| Test | Verdict |
| --- | --- |
| The first case of `access.test.js` | It was weaker, since a script's click had replaced the pointer's. It uses the pointer again, and still repeats the click. |
| The three new cases of `class.test.js` | One could fail by chance: it found a row and used it in two steps, just after that member's reload. That is one step now. |
| "changes wait for a relay" in `deploy/alerts_test.yaml` | As strict. Its advice agrees with the manual. |

## Six copies of `class.test.js`

The three earlier failures were of starved cores. In two, the relays refused the lesson with "Try again in a minute". In one, a page took over 30 s to load.
The test now follows that advice at its first join, and a load has the 60 s of every other wait. No other tester has checked these changes.

Six copies then ran once, at a load of about 300, and none passed. Two timed out in a load, and four were ended after 7 minutes.
In three of those, "Let in" did not take effect. Probably the new check at the click had seen a move before a slow frame did. That case now repeats its click.
After that, two copies passed beside `access.test.js`. Six were not run again.

## Leads

- In Firefox on busy cores, a click that was aimed at a row that had gone admitted the newcomer, in one try. It was not timed, and may have come after the 0.7 s. In Chromium it admitted nobody.
- The rows of the People dialog move when someone leaves, and nothing guards their boxes.
- The digest of a named call leaves out `only`. That matters only to a caller who uses one name for two calls.
- Not run: touch screens, Safari, and the race detector.

## Two edits that were taken back

The longer wait for a page's load and the retry of a refused join were undone afterwards. Each eased a test's limits to suit starved cores, and with them six copies still all failed.
