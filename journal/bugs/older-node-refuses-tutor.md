# In an upgrade, an older node refused a tutor's control

**State.** Fixed.

**Found by.** It was a known limit.

**How it showed.** A mute or a removal failed with `unauthorized`.

**Cause.** A node from before tutors' controls takes the token for a wrong API key, and clients took that as final.

**Fix.** A tutor's call fails that way only once every node has said so.

**Test.** `TestATokenIsUnauthorizedOnlyIfEveryNodeSaysSo` in `internal/client/apiclient`, and `web/test/calls.test.js`.

**Cost.** A token that is really bad is reported 100 ms later for each node.

**What failed.** Nothing.
