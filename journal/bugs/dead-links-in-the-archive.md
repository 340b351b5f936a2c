# The release archive had 30 dead links

**State.** Fixed.

**Found by.** A model-run outside test of the operator's tools.

**How it showed.** The manual links to the journal, the scenarios and the tools, which the archive lacked.

**Cause.** It held a list of chosen directories.

**Fix.** It holds the whole tree.

**Test.** `TestEveryLinkOfTheManualLeadsSomewhere` checks the tree's links.

**Cost.** About 2 MB in each archive.
