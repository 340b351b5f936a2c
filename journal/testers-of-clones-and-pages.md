# A test of the fixes for clones, markers and pages

The tester was a model. It read the fixes for a draft's key, clones, markers of spools, pages in an upgrade, a screen's sound, new browsers, reports on a cut-off relay, Node.js and a canvas. It ran the real programs, beside 0.7.

## Found and fixed

| Bug | Before | After |
| --- | --- | --- |
| [A recorder beside nodes of 0.7](bugs/recorder-refused-by-earlier-nodes.md) | A lesson left 0 files, and 4 with the build before the fix for clones | 4 files |
| [A spool that 0.7 forgot](bugs/marker-revives-a-forgotten-spool.md) | Every erasure waited for it | Done |
| [A move of the archive](bugs/move-leaves-spools-markers.md) | An erasure did not wait for a full spool | It waits |
| [Nodes that cannot reach each other's URLs](bugs/page-waits-for-unreachable-nodes.md) | The SDK loaded in 88 s | 5.6 s once, and then 1.3 to 1.8 s |

The first was found by chance, when the script for the second could not get its recorder listed. No test's stand-in for a node refused an unknown query.

For the second, two other designs were weighed, by reasoning. A successor could remove its former's marker, but that misses an operator's `holders forget`. The fence that each deletion leaves could serve as the note, but keys share fences. A note at the listing covers every way of leaving.

## What held

Each ran once.

- Seven power cuts of a relay's ext4 volume, with and without an archive and a recorder's volume, 0.3 to 22 s apart. No disk passed for a clone.
- Two running twins of a full spool. The one that was behind took another ID, and the erasure waited for it while it was dead.
- Markers on SeaweedFS, with a node's key that writes only reports and a recorder's that cannot read. A clean stop and `holders forget` each left none.
- A Node.js tutor through 36 visits. No track carried two people. It connected again once, after 29, and its attendance had one stay.
- Six loads of the SDK from an upgraded node, across the last old node's restart. No module was missing.
- A recorded board from Chromium. Seven opaque tones were within 3 of 255, live and in the link's video.

## The changed tests

Those of the previous program, a screen's sound, clones, the paused recorder, the cut-off relay, the greeting, Node.js, the lobby and access were read beside their former bodies. None is looser but for behaviour that was changed on purpose.
`access.test.js` no longer shows that a new browser is heard with no press, since it now starts muted. It passed with half of the CPU stolen.

## Leads

- A half-transparent stroke on a transparent canvas arrives opaque. It did before the fix for colours too.
- A backup has no notes of spools. So if no recorder has run, or been allowed to delete, since a spool was forgotten, a rebuilt store lists it again. This is from reading.
- Every guest of an invitation shares one key for presses in a browser. This is from reading.
- The fixes for a draft's key, the paused recorder, a screen's sound, the cut-off relay and the greeting were only read.
