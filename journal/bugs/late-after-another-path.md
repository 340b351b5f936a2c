# A change sent into a cut landed if its connection had asked only `/readyz`

**State.** Fixed.

**Found by.** A model-run outside test of the store and the API.

**How it showed.** A pooled connection asked `/readyz`, and its first change went into a cut of 24 s. The caller waited the manual's 20 s and had another change acknowledged. TCP then delivered the first: 20 of 20 rooms and budgets were undone.

**Cause.** Only an authorised call of the API turned on the probes that end a connection in a cut. Any other answer left the connection open for a minute, and its next call was taken for new.

**Fix.** See below.

**Test.** `TestAChangeIsDatedByItsConnectionUntilACutWouldEndThat` in `internal/control/api`.

**Cost.** A change with no deadline gets one `unavailable` if it is the first call of the API on a connection that has been idle for 2.5 s. Its repeat passes. A restore whose upload takes over 2.5 s needs a deadline, which the command sends.

## One date for each call

Six bugs had one cause: a call was dated in several ways, each with a gap. It is now dated once, when its headers have been read, and nothing is stored 2.5 s after that date.

- On a connection that is being probed, a cut cannot have held it for long, so the date is its arrival in the kernel.
- On any other, the date is the last answer of any kind, or the kernel's first answer to the handshake.

| Option | Why not |
| --- | --- |
| Allow a first call 14 s, and rely on the room's memory of later calls | A deleted room has no memory, so a late creation would have had 14 s in place of 2.5. |
| Count a connection as unwatched after a page of rooms, when a cut takes 12 s to end it | Built, and taken out before it landed. A backend that lists rooms and changes one 3 s later would be refused in plain use. |
| Put the 2.5 s on the whole request's context | It would also cut short the wait for relays, and `relays forget`, which may rightly take longer. |
