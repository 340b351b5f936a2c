# `rooms delete` reported success behind a redirect, and deleted nothing

**State.** Fixed.

**Found by.** A model-run outside test of the operator's tools.

**How it showed.** A proxy redirected `http` to `https` with 301. The command printed that the room was deleted, and its lesson played on.

**Cause.** Go repeats a redirected change as a `GET`, and the client took any 2xx for success.

**Fix.** The client follows no redirect that changes the method, and names the new address. A call that has no answer to decode needs 204, so a proxy's own page is no success either.

**Test.** `TestAChangeThatAProxyDidNotPassOnIsNoSuccess`.

**Cost.** None. 307 and 308 are still followed.
