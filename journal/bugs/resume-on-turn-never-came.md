# On TURN, one resume never came

**State:** open.

**Found by:** [the final check](../final-check.md) of version 0.5.

**How it showed:** with 60 full-rate streams on two cores, five of 540 resumes were late, and one of those never came. The load generator fell 373 ms behind, so the run had no verdict. With 27 thinner streams it passed.

**Cause:** not traced. The same seed passed on eight cores, where the relays alone took two. So the late ones are probably [a machine with no idle CPU](resume-on-saturated-cores.md). `bench` says "never" of any stream that is still stalled when its lesson ends, over 3 s after the fault, so that one may only have been late too.

**Fix:** none.

**Test:** none, since nothing is known to make it happen.

**What failed:** three more runs had 60 streams on TURN on two cores, with links of 0, 8 and 15% loss, a kill, a pause and three cuts. The generator fell 179 to 289 ms behind. Of 1,130 checks of resumes, 6 were late, by 0.9 s at most, and every resume came.
