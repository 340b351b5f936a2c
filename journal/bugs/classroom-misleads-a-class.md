# The classroom showed false notices, lost hands and the focus, and had no room on a phone

**State:** fixed.

**Found by:** a model-run outside test of the pages, in Chromium.

**How it showed:** "You may use your microphone again" stood above a locked button. A reload lowered a hand, or shuffled the tutor's list. The focus fell to the page after "Let in", and when the tutor reloaded. At 568×320 every tile was 0 px high. Someone who waited read "Nobody else is here". The lobby opened an observer's camera, and did not mention a recording.

**Cause:** the notice came from the event of a device being switched off, and not from the lock. Hands were in memory, in the order of their repeats' arrival. Controls were hidden or disabled with the focus on them. The tiles got what the signs and the chat left. The lobby knew nothing of the room.

**Fix:** the notice follows the permission. A hand is kept in session storage, and each repeat says its age. When any focused control goes, the part of the page around it takes the focus, and the chat's field is never disabled. On a phone the signs and the chat are bounded, and the chat is beside the lesson if the phone is on its side. The lobby asks `/v1/check`.

**Test:** `web/test/class.test.js`.

**Cost:** a lobby makes one WebSocket and one read of the store, and its devices wait for that, at most 2 s and never past Join. An observer who joins sooner still has them opened. A raised hand sends two messages every 2 s, and a page of the last release is ordered by arrival.

**What failed:** two rows of cameras in a grid 220 px high left the shared screen 92 px. A row now needs 120 px of the grid.
