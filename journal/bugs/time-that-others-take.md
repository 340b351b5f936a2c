# Relays counted processor time that others had taken

**State.** Partly fixed. Shared cores were once called fixed, and were not: a later run had 92% of its frames on time, and others admitted up to 148 people where the core carries about 105. They now admit 50 to 68, and three runs of three were right.
With all relays slowed alike no room moved in six runs of six; the 15 moves of one earlier run were never seen again, so their cause is not proved.
**Open:** after a death on slow cores, one run of six still paused 16 of 156 videos for 4 s. The host had slowed that core further, beyond anything that it had shown while lessons were admitted. All runs were on a machine with a load of 40 to 120 on 32 cores.

**Found by.** A model-run outside test of faults under load.

**How it showed.** Three relays on one core admitted 140 people or more, and a fifth of the frames stayed late. With a third of each core taken, a death paused up to 121 of 230 videos. With three quarters taken, 95 rooms moved 116 times or more.

**Cause.** A shard's work left out every wait for a processor, whoever caused it. So the capacity did not fall, and the relay did not say that it was saturated. The slack covered a death or a slow core, and not both. A standby waited only 1.2 s for an owner whose socket overflowed, however short it was itself.
Counting the waits left three more. Short bursts of work hardly wait until a core is nearly full, and in a crowd the relay's own signalling explained every wait. The line of joins took the whole core for spare, so 58 streams were booked when 15 had been measured.
And the guard against filling in a lull acted only at 72% busy, which a relay of a cluster never reaches.

**Fix.** Waits count as work, but for those that the relay's own threads can explain. Admission plans for 58% after a death, in place of 82.5%, and at the dearest price of the last 10 s. The ceiling on the price rises with the streams that show it, and a price above it is believed at once.
A relay reads its cores' idle time. New lessons pass only as fast as what others leave allows, and if they leave under half, work is priced as a share of that.
A relay says when it lags, and a standby that is short too leaves it its rooms [for a while](rooms-left-with-a-lagging-owner.md). One that lags bears 1.5 s of silence from any peer that was short of CPU. A starved owner that mostly runs gets none of a standby's margin.

**Test.** `worked_test.go`, `left_test.go`, `TestARelayOfAClusterIsNotFilledAtItsCoresBestMoments` and `TestWhatIsAdmittedLosesNoVideoInADeathOnCoresThatOthersTakeAThirdOf` in `internal/control/capacity`, and `limit_test.go` in `internal/control/cluster/plan`.
`TestWhatIsAdmittedInAFastSpell…` in `internal/control/capacity` is expected to fail. Its core is steady while lessons come, and then loses 58% of its speed as a neighbour dies. No measure can foresee that. Only planning for 45% in place of 58% would pass, and every cluster would admit a fifth less again.

**Cost.** A cluster admits 27 to 30% fewer lessons: it fills to 39% with three relays in place of 55%, and to 55% with seventeen in place of 75%. The peak of tutoring needs 35 machines in place of 26.
Two outside drills on 1fc6ab4 therefore miss their floors: three one-core relays admitted 20 classes where 24 were asked for, and 159 pairs where 200 were.
Cores whose speed swings admit less again, by about a fifth at most: 132 to 156 people in place of 160 to 184 on a busy host. Steady cores and a lone relay admit as before.
The store's member is another process, so what it takes counts too: in one run of `overload` on one core, the slowest refusal took 10.7 s in place of 6.1, and in `on-the-hour` 6 to 13 s in place of 7 to 8.
When a relay lags and its peer was short of CPU, a real death is noticed 0.75 s later, and a real cut only once the owner has shed enough.

**What failed.** While such a price took 10 s to be believed, three relays on one core admitted up to 126 people, and 7% of the frames were late, in two runs of four. Slowing the line alone still admitted 85 to 114, and counting every wait as well 66 to 114.
Planning for 66% still paused 37 of 206 videos after a death: admission in a fast spell overshot by a tenth, and batches save little where AES is in software. A standby first went by the owner's current report, which is empty once its pongs are 0.3 s late, and 132 moves remained. Counting the waits alone was not enough for a death: a survivor then took 17 rooms from a peer that was starved for a moment, and paused 40 videos. I guessed that shards stalled behind Go's other threads, which have a lower priority. Short time slices for those, and the same priority, changed nothing clear in one run. `bench` did not show the moves: with all three relays let run for 2 or 3% of the time, for 6 s, none of 12 or 40 pairs moved in three runs.
