# Tutors who waited alone closed an idle cluster

**State.** Partly fixed: up to the relays' capacity. Past that, a new lesson is still refused, since those who are awaited cannot be.

**Found by.** A model-run outside test of faults under load, and `bench`.

**How it showed.** Eighteen tutors alone in rooms of eight filled three one-core relays that were 5% busy.

**Cause.** Absent members were booked against the limit for new lessons, which leaves slack for a death.

**Fix.** Members who are still away 2 s after the last arrival count against the capacity only. The same relays now take 27 such rooms.

**Test.** `TestMembersWhoStayAwayAreBookedAgainstTheCapacityAndNotTheSlack` in `internal/cluster/plan`. `TestAPairIsAdmittedBesideTutorsWhoseClassesNeverCome` there plays what is left, and is expected to fail.

**Cost.** If all awaited members come, the slack for a death is used up until lessons end.

**What failed.** Two other rules were only reasoned about. Booking nobody who is absent lets a timetable's early tutors overload every relay at the hour. Admitting at the second join would refuse a student whose tutor is waiting.
