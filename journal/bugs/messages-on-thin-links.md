# Many messages can cost sound on a thin link

**State:** open. `web/test/thin-link.test.js` plays the first row, and is expected to fail. In one run it concealed 2.7%, against none at one message a second.

**Seen** once each, in 16 s, with `web/test/measure-messages.js --link clean`:

| Options | Load | Concealed sound | Without messages |
| --- | --- | --- | --- |
| `--up 200 --width 0` | 60 of 60 bytes a second | 5.7%, and the buffer grew from 43 to 180 ms | 0 |
| `--up 300 --down 300 --width 320` | 16 KiB every 4 s, both ways | 2.9% | 0 |

**Cause.** An uplink without video has no estimate, so [the page's ceiling](../messages.md) learns of it only from a queue. The second row was not traced.
The Go client has no such ceiling, and neither caps a screen.

**To try:** have the relay estimate an uplink from its audio's timestamps, and start from that.
