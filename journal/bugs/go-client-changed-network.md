# A change of network cost the Go client 4 s

**State.** fixed

**Found by.** journal/lost-paths.md.

**How it showed.** Media stopped for 4,270 ms when the address of a client in a network namespace was replaced. With the fix it stops for 595 ms (one run each).

**Cause.** Its UDP sockets were connected, and so bound to the address that had gone.

**Fix.** They are bound to no address, so the next packet leaves from the new one, and the relay follows it as after a change of NAT. The client checks the source of each datagram itself.

**Test.** `TestAPathIsTiedToNoAddressOfTheMachine`.

**Cost.** None. A change to a network of the other IP version still takes a new connection.

**What failed.** Nothing was tried before this fix.
