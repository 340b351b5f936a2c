# The example application

**Problem.** Each feature around a lesson had its own test, but no program had used them together as a company would. The example was written from the manual, and ran its whole lesson at the first try.

## Choices

- **The bill is a function of the set of events,** kept by id. Adding up `member.left` as it comes needs a separate guard against repeats, and cannot tell when it is complete.
- **A student pays for their time with the tutor.** An admission outlasts the tutor's leave, so a student's own `seconds` could bill an empty room.
- **The backend serves the SDK.** An import from one relay fails just when that relay is down.
- **Nothing is installed.** Node resolves the package's name from inside its own repository, so the imports are those that an application writes.

## Its test

Each join and leave lies between two readings of the clock, so a slow machine widens the bracket and cannot fail the bill. In the runs whose figures were read, a bill was at most 0.3 s outside it, which is the rounding to whole seconds.
A bill that includes the waiting room fails, with 17 s against 7.8 to 8.6.

| On two cores | Runs | Seconds | Failed |
| --- | --- | --- | --- |
| Cameras at full size, beside two busy loops | 3 | 97 to 120 | 0 |
| Cameras of 320×180, beside six | 1 | 48 | 0 |
| The same, three copies of the test at once | 12 | 72 to 209 | 1: the store had no quorum for 30 s |
| With unprocessed sound too, three copies, at times beside a fourth cluster and browser | 6 | 135 to 179 | 1: a page took over 30 s to load |
| **As it is, beside none to eight busy loops** | 17 | 39 to 88 | 0 |
| As it is, two copies at once | 6 | 57 to 68 | 0 |

I take both failures for starvation, and traced neither. Chromium under root raises its own priority, so a second browser takes far more from the others than a busy loop does.

## The goals, measured again

- **Events and the recorder** are in [the figures](../docs/performance.md#events). They also ran three times on a virtual machine whose host withheld much of its CPU. Events still took 350 ms at p99 there, but the joins' writes before them took 5 to 12 s,
  against 0.25 s at most without webhooks. So on two cores that the store, the sender and the receiver share, there is little slack. The recorder kept 87% in one of those runs, and the benchmark failed in two, for a cause that was not kept.
- **A room that uses none of this** still has attendance, which adds 0.5 to 3 ms to the median write of a join in a rush.
- **The SDK,** installed from a git URL, played in Vue's `ref` under Vite 8.4, both built and in its dev server, with its worker covering a lossy picture. It also played with the syntax lowered as by Angular's builder. Each ran once.

`tools/viewer`, three seeds on eight cores, as means. Six more pairs on that starved machine had 2.2 to 2.6% frozen in both cells.

| | Frozen % | Concealed % | PSNR | Delay, ms |
| --- | --- | --- | --- | --- |
| The tutor in `a`, and in `arecorded` | 0.33, 0.21 | 0.22, 0.20 | 41.5, 42.1 | 262, 279 |
| The student | 0.22, 0.44 | 0.16, 0.25 | 42.5, 42.1 | 262, 264 |

The student's picture lost 0.3 to 0.4 dB with each seed, and had one keyframe in each run where `a` had none. So that cost is probably real. The other differences are within what the seeds differ by.

The audit's checks, in one round each of `--seed 4501 --lessons 3 --script 'nodes 3 3; w 12'`:

| Build | Violations |
| --- | --- |
| The product | None |
| Denied tracks are forwarded | 6 of `muted` |
| Hidden publishers may be viewed | None. One who waits is also offered no tracks, and has all their own denied. |
| That, and those two rules ignore `waiting` | 2 of `waiting` |
| Messages ignore `waiting` | 29 of `messages` |
| A record drops an event once it is offered | 6 of `events` |
