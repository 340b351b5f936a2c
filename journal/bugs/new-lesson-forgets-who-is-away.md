# After an outage of everyone, messages skipped a member who was on their way back

**State:** fixed.

**Found by:** a model, in a round of chat and faults on a swamped machine. The store was away for 45 s, and the room's relay heard nobody for over 15 s.

**How it showed:** the room moved. Four messages to everyone succeeded, and never reached a member who connected to the new owner a second later. By their own status, they had been away for under 20 s.

**Cause:** a new owner waits for the members who have a recent stay in the record. After 15 s of silence all stays had ended, so the first to return began a new lesson, which moved them to a page. The others then counted as long gone.
The records of the stays were not kept, so this was reasoned from the clients' records and the logs, and then shown in virtual time.

**Fix:** an owner also remembers the stays that were open when it took the room.

**Test:** the case "to one whose stay a new lesson has taken out of the record since the takeover" of `TestWhoGetsAMessageAndWhatItsSenderIsTold` in `internal/control/lesson`.

**Cost:** after such a move, a send waits for a member who does not return, as it does after any other.

**What failed:** both on paper. Remembering every stay that is not final would make sends wait for a tab that crashed long ago. Waiting for everyone as a lesson begins would do so for last week's.
