# A pause between a change's headers and its body counted for nothing

**State.** Fixed.

**Found by.** A model-run outside test of the store and the API.

**How it showed.** A node was paused for 5 s after it had read the headers. It woke, and stored 20 of 20 budgets over later ones.

**Cause.** The check for lateness came before the body was read, and the 2.5 s began after it.

**Fix.** The check follows the body, and the 2.5 s run from the call's date. [One date for each call](late-after-another-path.md#one-date-for-each-call).

**Test.** `TestTheWaitForABodyCountsTowardsLateness`.

**Cost.** None.
