# Behind an emulated link, the check advises `weak_connection`

**Open.** `internal/lab/gate` passes only paths under `/v1/` to the node, and answers `/speedtest` with 400. On `clean`, three checks of three gave the advice, and one without a gate gave none.
Passing that path would also change how the browser tests' trials of TCP end, so those must be run with the fix.
