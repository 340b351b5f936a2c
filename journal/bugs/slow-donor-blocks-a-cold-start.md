# A donor that took over a minute to check its disk blocked a cold start

**State:** fixed.

**Found by:** a model-run outside test of the operator's tools, from the code alone.

**How it showed:** only in a test, with the minute shortened.

**Cause:** a stopped member checks its disk before it sends a copy. The asker gave up after a minute, and each new try began the check again.

**Fix:** the asker's patience doubles whenever it runs out.

**Test:** `TestADonorThatIsSlowToCheckItsDiskIsGivenLonger` in `internal/store/member`.

**Cost:** the tries that run out are wasted: one minute for a check of up to two, and three for one of up to four.

**What failed:** waiting without a limit was not built, since a donor that hangs would then hold a member for good.
