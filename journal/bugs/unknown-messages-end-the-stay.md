# A message of an unknown type ended the stay

**State.** fixed

**Found by.** A model-run outside test of the signalling protocol and the Go client.

**How it showed.** `{"type":"chat","id":"m-17"}` got the final `bad_message`. So did `{"type":"state"}`. A list of 64,000 empty objects under `people` kept a core busy.

**Cause.** `Decode` read every message into one struct, with names in any case, before it looked at the type.

**Fix.** It reads the type, and then only that type's fields, by their exact names. A relay reads only the types that clients send, and counts a list's elements before it builds them.

**Test.** `TestOnlyTheFieldsOfAMessagesOwnTypeAreRead`, `TestEveryFieldIsReadForSomeType`.

**Cost.** A message is scanned twice. A top-level name in another case, such as `"Type"`, is unknown. Names inside an object still match in any case.

**What failed.** Nothing was tried before this fix.
