# Relays counted processor time that others had taken

**State.** Partly fixed. Shared cores are fixed, in three runs of three. The rest is much better, but open. After a death on slow cores, one run of five still paused 24 of 188 videos; its relays were past their limits before the third was taken. With all relays slowed alike, one run of five still moved 15 of 87 rooms, for a cause that was not traced. All runs had the clients on one core of a busy machine, and several gave no verdict.

**Found by.** A model-run outside test of faults under load.

**How it showed.** Three relays on one core admitted 140 people or more, and a fifth of the frames stayed late. With a third of each core taken, a death paused up to 121 of 230 videos. With three quarters taken, 95 rooms moved 116 times or more.

**Cause.** A shard's work left out every wait for a processor, whoever caused it. So the capacity did not fall, and the relay did not say that it was saturated. The slack covered a death or a slow core, and not both. A standby waited only 1.2 s for an owner whose socket overflowed, however short it was itself.

**Fix.** Waits count as work, but for those that the relay's own threads can explain. Admission plans for 58% after a death, in place of 82.5%. The ceiling on the price rises with the streams that show it, and a price above it is believed at once. A relay says when it lags, and a standby that is short too leaves it its rooms for that long, and bears 1.5 s of its silence. A starved owner that mostly runs gets none of a standby's margin.

**Test.** `worked_test.go` and `TestWhatIsAdmittedLosesNoVideoInADeathOnCoresThatOthersTakeAThirdOf` in `internal/capacity`, and `limit_test.go` in `internal/cluster/plan`.
Two are expected to fail, and both run the real rules on modelled time. `TestWhatIsAdmittedInAFastSpell…` in `internal/capacity` loses a fifth of its video. `TestRoomsStayWithAnOwnerThatIsSlowedAlikeBeforeItCanSaySo` in `internal/cluster/plan` plays one way in which rooms still move. Whether that way moved the 15 rooms is not known.

**Cost.** A cluster admits 27 to 30% fewer lessons: it fills to 39% with three relays in place of 55%, and to 55% with seventeen in place of 75%. The peak of tutoring needs 35 machines in place of 26. A lone relay admits as before. The store's member is another process, so waits for it count too. When two relays both lag, a real death is noticed 0.75 s later, and a real cut only once the owner has shed enough.

**What failed.** While such a price took 10 s to be believed, three relays on one core admitted up to 126 people, and 7% of the frames were late, in two runs of four. Planning for 66% still paused 37 of 206 videos after a death: admission in a fast spell overshot by a tenth, and batches save little where AES is in software. A standby first went by the owner's current report, which is empty once its pongs are 0.3 s late, and 132 moves remained. Counting the waits alone was not enough for a death: a survivor then took 17 rooms from a peer that was starved for a moment, and paused 40 videos. I guessed that shards stalled behind Go's other threads, which have a lower priority. Short time slices for those, and the same priority, changed nothing clear in one run. `bench` did not show the moves: with all three relays let run for 2 or 3% of the time, for 6 s, none of 12 or 40 pairs moved in three runs.
