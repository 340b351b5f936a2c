# Testing the limits that lapse

A model that had not written [the change](lapsing-limits.md) tried to break it for 20 minutes. It compared the code with the same code less that commit. No browser was used.

## What was run

- In `sim`, with two seeds: slides on 14 thin, lossy or policed links, four uplinks that fall for good, eight schools that stay tight, and three classes with cameras beside slides after a dip.
- On real processes: a tight school behind the kernel's queue, and in `bench` a policer, TURN, and a relay's death during a dip.

## Finds

Both need no fault. Each showed in two of two real runs, and in neither of two without the change. Both are lessened and still open.

- [A school that stays tight floods its link](bugs/tight-school-floods-itself.md).
- [A probe takes a policer's bucket for room](bugs/probe-fools-a-policer.md).

No tester has tried the two mends.

## What held

- Identical, budget and age, in the real run with a relay's death. No other run of `bench` failed on a promise.
- In `sim`, slides behind a queue of 30 or 100 ms, uplinks that stay thin, and schools of SDK clients with slides had the same sound and pages as before.
- Slides on TURN over a thin and lossy link were no worse, in one real run of each build.

## Leads

All three are the same without the change.

- A relay died halfway through a dip to 700 kbit/s that lasted 10 s. One viewer of two cameras and slides resumed after 7.7 s, and after 8.1 s without the change. Whether that video fitted the link was not checked.
- In `sim`, a viewer with 500 kbit/s and 4% loss, or a policer of 800 kbit/s with a bucket of 100 ms, may get no page for a whole run. The tutor makes about 26 keyframes a minute meanwhile.
- Eight fixed-rate pictures behind 3 Mbit/s are nearly always all paused, though one would fit.

Not tried: a keeper's death while a share lapses, a school on TURN, and a link that falls during a long probe.
