# A model tested the document camera and the test call

The tester was a model that had not written them. It used the manual, the unchanged programs as separate processes, and Chromium and Firefox with fake devices, on loopback.

## Finds

All are fixed, each with a test that failed before.

| Find | Cause | Now |
| --- | --- | --- |
| With several cameras and none that faces away, Paper showed the face, also after a lock of the camera. | The browser then opens its default. | It takes the last camera that is not the face's. |
| Firefox's paper fell to 480 lines after a failover, and stayed there: 3 of 3. | Firefox ignores the content hint. | 720 in 3 of 3. |
| Before cluster version 4, a student saw their paper as shown, and nobody got it. | The relay added no m-line, and said nothing. | It goes off with `document_unavailable`. Other rosters gain no byte. |
| A page that had joined under a relay of 0.6 had no documents after the raise. | That relay's mirror drops `more_sources`. | The session learns it from the next dial. |
| `/check` never ended if its node was paused before it. | Its first request had no deadline. | `not_run` after 10 s. |
| If the node stopped during it, it took 36 s, counted −6 packets and advised another browser. | It compared the counters of two connections. | `call_lost`. A call that comes back on a new connection is measured again, which was not run. |
| `/check/` gave 404. | | It leads to `/check`. |

The first fix took the first other camera, which among Chromium's fake ones is a depth sensor and encodes nothing. The last is a guess too: no real devices were tried. Settings lets the student pick.

## What held

- One recorded lesson of three, with two papers: a paused owner, both locks, the waiting room and a reload. Its manifest, its export, and one child's export and link had the right papers. An erasure took the member's files and ended the link. Its report counted the papers' bytes with screens.
- Rolling upgrades from 0.6 under a running lesson, with a page of 0.6 in it, and then a failover. A member whose camera was locked in 0.6 gained no document.
- A test call at cluster version 3. Three on a full node that was asked for another every 5 ms: none lost its place early.
- [The faults of 0.6's pages](page-faults-of-0.6.md), in Chromium: the classroom's eight and the operator's three are gone. Of the example's, a kill and a restart billed 18 s of 18, the page came back, and the form refused a student listed twice and cleared its error. It takes a name with a tab.
- The builder's changes to existing tests are as strict. `TestTheLastValueOutlivesABurstOfLoss` now has a client that goes on sending, as a browser does.

## Leads

- While a lesson is still on a relay of 0.6, a new page's paper [reaches nobody and says nothing](variants/paper-on-an-older-relay.md), and that node answers a tutor's lock of it with `invalid`. The student is told once the lesson moves.
- A tab's sound is still [left out silently](bugs/tab-sound-before-version-4.md) before version 4.
- With one camera, Paper shows that one. A tutor who wants no picture must lock both.
- At 640×320, the lobby's notice of refused devices covered Join. It is now wider and lower there.
- Not tried: the example's export command after a restart, and its new link in the same tab; `/check` over TLS or a lossy link; a paper in an app.
