# A `DELETE` with a body went on after its caller had closed

**State.** Fixed.

**Found by.** A model-run outside test of the store and the API.

**How it showed.** A `DELETE` with `{}` timed out at a node that was cut off for 1 s. The caller closed, repeated it elsewhere, and made the room again. The first node then deleted 10 of 10 rooms and members.

**Cause.** The handlers never read the body, and Go's server watches for a close only once it has been read.

**Fix.** Every change reads its whole body before anything else.

**Test.** `TestADeletionWithABodyEndsWhenItsCallerCloses`.

**Cost.** None.
