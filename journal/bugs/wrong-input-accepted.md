# A `DELETE` took any body, and `ttl_seconds: 0` gave six hours

**State.** Fixed.

**Found by.** A model-run outside test of the store and the API.

**How it showed.** `DELETE /v1/rooms/lesson` with `{"member": "student"}` deleted the room. A body of 70 kB did too.

**Cause.** Those handlers read no body, and a zero could not be told from no value.

**Fix.** A change whose body has no fields decodes it like any other. That also covers drains and `forget`. `ttl_seconds` is a pointer. A later model-run tester deleted a room with `?member=a`, so those calls refuse a query too.

**Test.** The table of refusals in `internal/control/api/api_test.go`.

**Cost.** A program that sent such a body, or a zero for the default, gets 400.
