# A half-written certificate chain was served for a minute

**State.** fixed

**Found by.** A model-run outside test of operators' reports.

**How it showed.** A renewed `tls-cert` that was read within its second certificate gave clients the leaf alone, for 60 s after the file was whole.

**Cause.** crypto/tls ignores what follows the last whole PEM block.

**Fix.** A file that ends within a block is refused, and the old certificate stays. The files are read again after a second, since a cut between two certificates cannot be seen.

**Test.** `TestAChainThatIsCutShortIsNotTaken`.

**Cost.** Two small files are read each second while TLS clients come. A node does not start on such a file, and says why.

**What failed.** Nothing was tried before this fix.
