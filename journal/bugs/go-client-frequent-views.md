# A program that called SetView often was thrown out

**State.** fixed

**Found by.** A model-run outside test of the signalling protocol and the Go client.

**How it showed.** Seven tiles laid out 30 times a second ended the stay after 9 s, with `bad_message`.

**Cause.** Each call of `SetView` or `SetTrackState` sent a message on every socket, changed or not.

**Fix.** Only a change is sent: at once, and then at most each 50 ms, or more slowly for a long list of views.

**Test.** `TestViewsAndStatesThatAreSetOftenAreSaidSeldomAndEndRight`.

**Cost.** A second change within 50 ms reaches the relay up to 100 ms later.

**What failed.** Nothing was tried before this fix.
