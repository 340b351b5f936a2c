# Lessons with slides can resume late on lossy links

**State.** Open. It is in ce391a4 too.

**Found by.** A model-run outside test of resuming.

**How it showed.** A tutor shared slides on `wifi8`, with two students on `mobile15`. After the busiest relay was paused for 3 s, two or three of 24 people took 3.1 to 3.5 s to resume, in 3 runs of 3 on two cores.

**Cause.** Not traced. `sim` also takes up to 3.5 s, so crowded cores do not explain it. Nobody has tried it without the screen.

**Fix.** None.

**Test.** `TestPicturesResumeInTimeWhereKeyframesOftenFail` in `internal/lab/edgecases`, expected to fail.

**Cost.** None.

**What failed.** No fix was tried.
