# A note beside a key was a key too

**State.** Fixed.

**Found by.** [A model tester](../testers-of-8d1ad12d-operator.md), in 2 runs of 2. An earlier one had read it in the code.

**How it showed.** A line of `api.key` had a key, and then a ticket's URL with no `#`. That URL, as a bearer token, created a room. It takes a note of 32 characters or more with no space.

**Cause.** Every word of a key file was a key. [The fix for comments](commented-key.md) had left that as it was.

**Fix.** `ReadSecrets`, which reads all five files of secrets, refuses a line with a second word. It names the line, and prints none of it.

**Test.** `TestANoteBesideAKeyIsRefused` in `internal/platform/pki`.

**Cost.** A node or a command with such a file stops until it is corrected. That includes two keys on one line, which the manual never allowed.

**What failed.** Nothing. Taking only the first word was ruled out, since the note may stand first.

## What the first fix missed

[A model tester of fixes](../testers-of-fixes-pages-and-keys.md) found that `ReadSecrets` still took these lines for keys: a URL alone, a ruler of 40 dashes, and a retired key behind `//` or `;`.
So it did a `#` line behind the BOM of an appended file. A key with such a BOM or a zero-width space became another key, with no message.

Each is now refused with its line's number, which `TestALineThatIsPlainlyNoKeyIsRefused` shows. A hand-made key that begins with `//` or `;`, or has `://`, must be replaced before the upgrade.
Any other word of 32 characters on its own line is still a key, since nothing tells it from one.
