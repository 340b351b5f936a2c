# A half-written certificate chain was served for a minute

**State.** fixed

**Found by.** A model-run outside test of operators' reports.

**How it showed.** A renewed `tls-cert` that was read within its second certificate gave clients the leaf alone, for 60 s after the file was whole.

**Cause.** crypto/tls ignores what follows the last whole PEM block.

**Fix.** A file that ends within a block is refused, and the old certificate stays. The files are read again after a second, since a cut between two certificates cannot be seen.

**Test.** `TestAChainThatIsCutShortIsNotTaken`.

**Cost.** Two small files are read each second while TLS clients come. A node does not start on such a file, and says why.

**What failed.** Nothing was tried before this fix.

## A certificate in the middle

**State:** fixed. A later model-run outside test put a byte order mark or a space before the middle certificate. The node served without it, and clients could not verify it (3 of 3).

**Fix:** such marks are passed over, and a file with any block that still cannot be read is refused. The same test plays both.

**Cost:** a node no longer starts with such a file.
