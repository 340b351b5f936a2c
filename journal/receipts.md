# Receipts for delivered events

**The problem.** With no fault, 23 of 42 events came twice when rooms were deleted soon after their bills, and a quarter of the peak's did. The IDs were the same, so the contract held. But a reader who only summed the bills charged twice.

An event stays in its room's record until the owner's next write, and only the owner knows that it was delivered. A deletion at another node moves the record's events to the backlog, and a takeover offers them all again. A lesson's start and joins may stay in the record for an hour.

| Option | Verdict |
| --- | --- |
| The owner writes once its outbox is delivered | Two or more further writes in every lesson. |
| A deletion leaves the record for its owner to remove | One more write for each deletion, and no help in a takeover. |
| The heir asks the earlier owner | A dead one cannot answer. |
| The owner tells the highest number that is delivered | A late bill, or a store that has gone back, can use a lower number. That event would never be sent. |
| The owner tells a hash of each delivered event's ID and number | Built. Skipping such an event is always safe, since the receiver would drop it. |

The owner gathers receipts for 20 ms, and sends them to the room's standbys and the first two relays on the ring, one of which nearly always delivers the backlog. It does not wait or try again. Each node keeps the last 100,000 to 200,000.

**Cost:** no write, and up to four calls between nodes for each change that makes events. Their CPU was not measured. Release 0.7 answers such a call with 404, and repeats as before.

**What still repeats:** an event that is in flight at the deletion or the takeover, and one whose receipt was lost.

A change of metadata at another node used to repeat events too. It [now leaves them in the record](bugs/event-names-another-booking.md).
