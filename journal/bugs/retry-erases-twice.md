# A retried erasure took what was recorded after it

**State.** Fixed.

**Found by.** A model tester, on the real programs of f56a07b1.

**How it showed.** The answer to the Node.js client's `erase` was lost. Its retry, 7 s later, made a second erasure, which removed the lesson's new segments.

**Cause.** Both routes that erase ignored `Brightrelay-Call`, and the Go client sent none with the POST.

**Fix.** The job's transaction also stores the call's name, among the records that the sweep drops after some minutes. A repeat gets that job. A try over 150 s after the first that finds no record is refused as spent. A field in the job would have been dropped by 0.7's writes, and refused by its restore.

**Test.** `TestTheTriesOfOneCallMakeOneErasure`.

**Cost.** One more key for some minutes. A try that reaches a node of 0.7 is not recognised.
