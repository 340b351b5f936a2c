# After a rolling upgrade, messages were confirmed and reached nobody

**State:** fixed

**Found by:** A model-run outside test of the runbooks.

**How it showed:** Members who had stayed through an upgrade from a release without messages got none, and their own ended in `timeout`.

**Cause:** A standby took a client's features from the owner's mirror, and the older owner had dropped `messages`. Each later owner passed that on.

**Fix:** A relay adds `messages` and `says_all` from each socket that the client attaches, and from each mirror.

**Test:** `TestWhoGetsAMessageAndWhatItsSenderIsTold`: "to one whom an older owner has mirrored".

**Cost:** None. Features that shape an offer stay as they were negotiated, until the client makes a new connection.

**What failed:** Nothing.
