# A rename demoted a tutor, and an empty name was ignored

**State.** Fixed.

**Found by.** Model-run outside tests of permissions and of a school term.

**How it showed.** A `PUT` with only `name` made a tutor a student. One with an empty `name` and `waiting` got 200, and kept the name.

**Cause.** The API could not tell an absent name from an empty one, and gave an absent role its default.

**Fix.** A write changes only the fields that it has. One that earlier releases took for a demotion, because it lacks `role`, is refused with a message that says what to send.

**Test.** `TestAWriteToAMemberChangesOnlyWhatItNames` in `internal/control/api`.

**Cost.** Earlier Go clients and commands always send `name`, so a node has to [recognise them](earlier-go-client-empties-name.md).

**What failed.** Keeping the role in silence was rejected: a backend that demotes as the manual said would leave a tutor their powers.
