# Deleting one lesson's report erases all of the room's

**State.** Fixed.

**Found by.** A model tester of the operator's tools, at a952c4fe.

**How it showed.** `DELETE` on a report's path with `from` and `until` answered 204, and another lesson's report was gone too. A body that names a member also gets 204. 3 of 3 runs. It was seen again on a build with the first fixes.

**To repeat it.** Hold two lessons in one room, 25 s apart. Send `DELETE` to the `location` of the first `report.ready`. Read the second one's.

**Cause.** The route in `internal/control/api/server.go` lacks `plainChange`, which refuses a query or a body on every other deletion.

**Fix.** The route refuses a query or a body with 400.

**Test.** `TestAnErasureThatIsMeantForLessThanTheRoomIsRefused`.

**Cost.** None.
