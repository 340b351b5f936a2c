# An erasure that lay in a paused node erases a later lesson's report

**State.** Fixed.

**Found by.** A model tester of the operator's tools, at a952c4fe.

**How it showed.** The report of a lesson that began after the caller had hung up was erased. With a deadline it was kept. 3 of 3 runs. It was seen again on a build with the first fixes.

**To repeat it.** Open a connection to a node, and pause the node. Send `DELETE /v1/rooms/ROOM/report` with no deadline, and hang up after 3 s. Hold a lesson on the other nodes. Let the node go on, and read the report.

**Cause.** The route in `internal/control/api/server.go` lacks `change`, which refuses late calls. `Keeper.Erase` dates the erasure when it runs.

**Fix.** The route refuses a late call, as other changes do. The call from node to node had the same fault, since a paused relay dropped all that it had once it went on. A relay now erases only up to the erasure's time.

**Test.** `TestAnErasureThatReachesADiskLateTakesNoLaterLesson`. `TestAnErasureThatIsMeantForLessThanTheRoomIsRefused` shows that the route has the wrapper.

**Cost.** None.
