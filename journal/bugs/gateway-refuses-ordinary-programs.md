# Three ordinary habits of a program lost its words or its stay

**State:** fixed. A model found them at f56a07b1, from public reports of other products' bugs.

| How it showed | Cause | Fix | In `TestPrograms` |
| --- | --- | --- | --- |
| Behind nginx, a library that sends `Origin` got 403. | The WebSocket library wants it to match `Host`. | Any origin is taken. No cookie stands in for the token, so the rule protected nothing. | `origin` |
| A synthesizer's chunk ended within a sample, and the stay ended with `bad_frame`. | Each frame had to hold whole samples. | The odd byte waits for the next frame, or for `clear`. | `pieces` |
| A program closed at `spoken`, and its last 100 to 250 ms were never heard at 8% loss. | Its leave emptied the listeners' buffers. | The stay lasts until a second after its last words. | `goodbye` |

A later `spoken` would have mended the last too, but would delay every turn of a conversation.

**Cost:** such a program shows in the roster, and holds its place in the gateway, for up to a second more. The test that expected `bad_frame` for three bytes is gone.
