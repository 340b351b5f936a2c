# A school that stays tight floods its link when its share lapses

**State:** lessened, and open. A model found it while testing [lapsing limits](../lapsing-limits.md), which had made it worse.

**How it shows:** eight students share 3 Mbit/s with a buffer of 400 ms, and their tutors send a steady 1.5 Mbit/s. About every 20 s all pictures resume at once, sound waits up to 400 ms, and all pause again.
On real processes, sound waited over 150 ms in 2.0% and 5.3% of the seconds. Before shares lapsed it did in none, but pictures were then tried only once in 100 s.

**Cause:** a lapsing share grows by 5% in a round, and the members' shares differ by 24%. So all pictures resume within a second, before the link can answer.

**Fix so far:** the group remembers the share that last filled the link after a long calm, and passes that share at 1% a round. The first flood remains, and later ones are smaller.
On real processes the figure was then 2.0% and 1.0%. Two runs are too few to be sure of a gain.
**Cost:** a school that dips twice may be back up to 6 s later, by reckoning. Seventy drawn stories were all back within 32 s.

**Tried,** on six such schools in `sim`, with two seeds each:

| | Late sound | kbit/s | Peak load | Drops | |
| --- | --- | --- | --- | --- | --- |
| No lapse | 0.07% | 239 | 1.60 | 0.37% | Slow for minutes after a dip |
| Lapse at full speed | 0.58% | 200 | 2.67 | 1.29% | |
| Slowly near the share that filled the link | 0.31% | 242 | 2.32 | 0.94% | Chosen |
| That, and no lapse while the load rises by 5% | 0.27% | 243 | 1.97 | 0.92% | A radio's noise stops the lapse: two of 70 stories took 35 and 51 s |
| Shares that fan out by rank, up to 2.7 times | 1.49% | 384 | 1.89 | 1.89% | More video, at the sound's cost |

Not tried: members tell the keeper the rate at which their picture would resume, so that it can admit one at a time. That changes the reports' format.

**Test:** `TestASchoolThatStaysTightKeepsItsSound` in `internal/lab/edgecases` is expected to fail. It has 0.67% of late sound, and its ceiling of 1.2% catches the 2.0% without the fix.
