# A lightly loaded relay was nearly full beside work of a low priority

**State.** Fixed for jobs that compute at a positive nice value. It was in no release.
The rest is open. A job's time in the kernel, and a job that yields only by a cgroup's weight or by `SCHED_IDLE` at nice 0, still count as taken: `/proc/stat` does not tell them apart.

**Found by.** A model-run outside test of the fix in [time that others take](time-that-others-take.md).

**How it showed.** With a job at nice 19 on each core and relays 10 to 12% busy, 34 of 60 people were refused as `full`, and none on 4f52032.
Four reruns refused nobody, but in each the limit of one relay of three fell to between 45 and 52 streams while it carried 42. On 4f52032 it was 140, in one run.

**Cause.** Only idle time counted as left to the relay. Such a job leaves none, so the relay took three quarters of its cores for lost, and priced its work at up to four times its time.

**Fix.** Time of work with a positive nice value counts as left, unless the relay has such a value itself. That relay's limit was then 132 to 142, in four runs of four.

**Test.** `TestTimeOfLowerPriorityWorkIsLeftToARelay` in `internal/control/capacity`. `TestTimeOfWorkUnderSchedIdleIsLeftToARelay` is expected to fail.

**Cost.** A niced job that does not yield, because its value is small or it is in another cgroup, shows only in the shards' waits. That was not measured.

**What failed.** One relay with 50 pairs beside such a job did not show the fault: it admitted 25 more in both runs. Why only one relay of three was hit was not traced.
