# A bad line in `api.key` kept a crashed member from starting again

**State.** Fixed.

**Found by.** A model-run outside test of the operator's tools.

**How it showed.** The running node went on, and its member never came back.

**Cause.** The member loaded every key file.

**Fix.** It loads only the certificates.

**Test.** `TestAMemberStartsAgainWhileAKeyFileIsHalfEdited`.

**Cost.** None.
