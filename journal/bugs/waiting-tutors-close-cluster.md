# Tutors who waited alone closed an idle cluster

**State.** Partly fixed: up to three times the classes that the relays carry, which is 25 rooms of eight a core. Past that a lesson is still refused on an idle relay, since not even the sound of those who are awaited would fit. `--capacity` is never passed.

**Found by.** A model-run outside test of faults under load, and `bench`.

**How it showed.** Eighteen tutors alone in rooms of eight filled three one-core relays that were 5% busy. After the first fix, 2 of 24 were still refused.

**Cause.** Absent members were booked whole: first against the limit for new lessons, and then against the capacity. For its first 2 s a tutor's room also counted against that limit, so a few tutors a second reached it.

**Fix.** No rule can refuse nobody, keep every lesson's video and overload no relay, if more come than it carries. What gives way is the video of the classes that gather last.
A room whose first member waits alone is booked for its sound. A lesson that only fresh such rooms keep out waits to see whether they stay alone. On a relay that is overbooked, a class that gathers after such a wait
gets only the video that earlier lessons leave time for (`Lender` in `internal/control/capacity`), and the relay offers rooms to its standbys.

**Test.** `TestAPairIsAdmittedBesideTutorsWhoseClassesNeverCome`, `TestTutorsWhoWait…` and `TestALessonWaitsToSee…` in `internal/control/cluster/plan`; `lend_test.go` in `internal/control/capacity`; `TestAClassThatGathers…` in `internal/dataplane/shard`.
`TestAPairIsAdmittedBesideAnyNumberOfTutorsWhoWait` plays what is left, and is expected to fail.
The scenario `early-tutors` brings 18 classes and 20 pairs to one core. In two runs on a busy host nobody was refused, the shard stayed near 75% busy, and 0 and 0.45% of the pairs' frames were late.
Neither met all of its bounds. The core lost half of its speed, so the four classes that began first gave up video to the others' sound: 9 and 55% of their frames. In the second, 1.4% of all sound was late.

**Cost.** A class that would have been refused may now have sound and no picture until other lessons end. One that gathered on an overbooked relay can lose its picture to the sound of later ones. If all awaited members come, the slack for a death is used up too. A tutor in a burst of tutors waits to get in: about four rooms of eight a core pass every 2 s.
A room that moves to another relay with its class is no borrower there.

**What failed.** While the allowance followed the estimate within 5%, classes that had begun earlier lost 9% of their frames in a slow spell that longer batches would have carried. Admitting a lesson against fresh rooms once its wait was over overfilled relays by up to 8% in a simulated rush.
Three other rules were only reasoned about.
Booking nobody who is absent lets the sound alone overload a relay. Admitting at the second join would refuse a student whose tutor is waiting. Leaving it to ordinary shedding would take the students' cameras from every running lesson first.
