# A change that waited in a paused node's TLS handshake was taken for new

**State.** Fixed.

**Found by.** A model-run outside test of the store and the API.

**How it showed.** A node was paused for 6 s. An addition opened a new HTTPS connection to it, and the member was removed elsewhere. The node woke and added 20 of 20 members again.

**Cause.** A connection was dated from `Accept`, corrected by its last data. Under TLS that data is written only after the node wakes.

**Fix.** The kernel says how long the connection has waited to be accepted. [One date for each call](late-after-another-path.md#one-date-for-each-call).

**Test.** `TestAConnectionIsAsOldAsItsHandshake`.

**Cost.** One system call for each connection.
