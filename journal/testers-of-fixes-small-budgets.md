# A test of the fix for small budgets

The tester is a model. It read 356d9a96, "Give a large keyframe the tokens of a small budget first", and compared builds with and without it.

## Found

[A keyframe that lacked nothing kept the tokens](bugs/whole-keyframe-keeps-tokens.md). Viewers without transport-wide reports, and viewers of several videos, saw still pictures for longer than before the fix.
The first kind showed on real nodes in 2 runs of 2. The second was seen in `sim` only. The rule is now narrower, and gains somewhat less.

## What ran

- **25 kinds of lesson in `sim`,** on three seeds, with no rule, the first rule and the narrower one. They had one to four cameras, slides, a whiteboard, the SDK, a lossy publisher, outages, age limits up to 2 s, and a budget raised or lowered in mid-lesson.
- **Takeovers in `sim`:** 80 rooms for each of four settings and each rule.
- **`bench`:** five runs of six pairs on one real node, with no fault.
- **Ten crashes of an owner** on real nodes with the narrower rule: five pairs at 15% loss, a `ratio` of 0.08 and a burst of 1,400 bytes. The longest standstill was 2.86 s. One run does not close [that bug](bugs/small-budget-resumes-late.md), which `sim` still shows.

## What held

- No run of `sim` or `bench` broke the budget or the age limit.
- Audio's repair was not starved. With the narrower rule, late audio stayed within half a point of what it was with no rule.
- The default budget's figures were the same with each rule, for classes of three on `mobile15`.
- With the budget lowered or raised in mid-lesson, the time that pictures stood was within a point of what it was before.

## What is still worse

With a burst of 2,000 bytes, a camera beside slides stands for 66% of the time, against 61% with no rule. For classes of three whose publishers follow the limit, at 10% loss and a burst of 1,400 bytes, it is 61% against 59%.

## Tests and the manual

The change edited and deleted no test. Its new test runs in virtual time on fixed seeds, and passes unedited with the narrower rule.
Its sentence in [the rules of repair](../docs/repair-rules.md) said "under repair", though the rule also held for a keyframe that lacked nothing. The two now agree.

## Not checked

No browser, audit, race detector or rolling upgrade was run. The change alters no format or message.

## Leads

- Slides on a lossy link whose budget is below its loss took 8 to 19 s for their slowest page in `sim`, with no rule and with the first. Screens were not timed across a takeover.
- While a keyframe waits, other video may spend nothing, even from a full bucket. Keeping only the keyframe's missing bytes might remove the remaining cost.
