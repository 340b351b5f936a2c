# The Go client forgot that a track was off once 256 later views were set

**State.** Fixed.

**Found by.** A model-run outside test of the clients.

**How it showed.** A program turned a member's track `Off`, and then set views of 256 members who were not there. The first view was dropped, with no error.

**Cause.** A message holds 256 views. The client dropped the oldest, whoever they were of.

**Fix.** It drops the oldest of members who are absent.

**Test.** `TestAViewOfSomeoneWhoIsThereOutlastsAnyNumberOfOthers` in `client`.

**Cost.** None. Past that limit, a view of someone who has yet to come can still be forgotten.

**What failed.** Nothing.
