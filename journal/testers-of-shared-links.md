# A model tested shared links

The tester was a model that had not written [the groups](shared-links.md). It played about 30 shapes of link in `sim`, in about 900 runs, most of them beside the build before groups.
The machine was busy throughout, and runs on real processes were made once, unless a row says otherwise.

## Finds, in `sim`

| Case | Before groups | As built | Now | Cause and fix |
| --- | --- | --- | --- | --- |
| Twelve students' link dips from 40 to 3 Mbit/s for 5 s: late frames in that minute; kbit/s | 9.5%; 1,208 | 18%; 634 | 8.5%; 929 | The share took 30 s to carry pictures again. It now grows fast up to what the link is known to carry. |
| Students of classes of seven with open microphones, beside pairs: late frames | 2.4% | 7.2% | 1.4% | Their sound took all of an equal share. Sound beyond one stream now comes on top. |
| Links of 500 kbit/s at a tight school's address: of their rate; late frames | | 88%; 3.8% | 97%; 0.05% | Once let go, they were taken to have no limit. Their own measured rate now holds. |
| 25 students on 8 Mbit/s and 30 ms: late frames, mean and worst of twelve seeds | 24% | 1.3 and 5.9% | 1.0 and 3.1% | [Still open](bugs/groups-miss-on-some-seeds.md). Shares now always differ by up to 12%. |
| A crowd with no common network | 8 to 36% | 29 to 63% | Not run again | [Open](bugs/crowd-with-no-network.md). |

By reading: a new keeper took one member's share for the group's, though shares are spread by rank. It now takes their mean.

Each of the first three gains came from its own change, measured alone. The fast return costs a link that shrinks for good: from 20 to 6 Mbit/s, it freezes 6.7% where it froze 4.9%.
The seeds of "Now" were not used for choosing, but those of the tests were: two of three settings for the known rate missed a test's bound narrowly.

## What failed

The patches [`shared-link-recovery`](variants/shared-link-recovery.patch) and [`shared-link-cuts`](variants/shared-link-cuts.patch) have these.

- Cutting a share by as much as is lost made 25 students who join within 2 s later: 7.5% for 4.4%.
- Judging an unused share by the last seconds' rate, and not the last round's, doubled the late frames on a link that shrinks.
- Cutting only by 12% when there is no loss gained on one set of seeds, and nothing on the next.

## On real processes

| Run | Result |
| --- | --- |
| Chromium beside two of the kernel's BBR flows, on an emulated 6 Mbit/s and 100 ms | Nothing froze. |
| Beside two Cubic flows, on 5 Mbit/s and 200 ms | 0.7% froze. The picture was 504 ms behind. |
| A rolling upgrade of three nodes from 0.6, and then a kill, under 20 Go clients | Every promise held. |
| The same behind a kernel's queue of 9 Mbit/s and 70 ms each way | The uplink dropped 28% with 0.6, and nothing once all nodes were upgraded, but for 112 packets at the kill. The group used only about half of the link. `bench` cannot judge the promises there, since its taps do not see real loss, and it reported 267 old resends and one resume with no keyframe. |
| `bench school` | It passed, with 2.2% of frames late through the kill. |
| `storm` and `storm-far`, with a tenth of their rooms | Nothing was dropped. Recovery took 1.2 s, and 1.8 to 3.4 s in three runs, mostly over the bounds for the whole size. Before groups it took 1.5, and 1.6 to 5.3. The whole `storm` had no verdict on four cores. |

## The builder's changes to tests

`TestScatteredLossDoesNotSlowAPictureThatHasYetToAppear` still passes, and is back. The other deleted tests and mechanisms were of the trials, the dips and the thin floor, which are gone.
Of the two cases that went from 60 seeds to three, one meets its bound on all 60. The other missed on one seed of 180 as built, and misses on two now. Thin links are back in the test of links that share only an address.

## Leads

- Twenty students who join a link of 8 Mbit/s within 2 s overflow its uplink for 6 s. With four others there, a quarter of all frames were late, against a fifth before groups.
- Seven students of one class in one room get a quarter less video than before groups, with about as many late frames and half the freezes.
- When all of a roomy school's routes grow by 60 ms, or all of its radios turn lossy, the group loses 7 and 15% of its rate.
- The eight keepers are chosen without regard to regions, so a school's may be far away.
- A group of twelve beside four downloads is tested against 4% of late frames, and not 1%.
