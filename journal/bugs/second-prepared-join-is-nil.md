# A second `Prepared.Join` returned no client and no error

**State.** Fixed.

**Found by.** A model-run outside test of the clients.

**How it showed.** After a `Join` had timed out, the next returned `nil, nil`.

**Cause.** The timeout closed the client, which ends it with no error, and the next call returned that.

**Fix.** A join that gives no client always gives an error.

**Test.** `TestEachJoinOfAPreparedClientThatHasGivenUpFails` in `client`.

**Cost.** None.

**What failed.** Nothing.
