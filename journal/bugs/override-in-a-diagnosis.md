# A name's right-to-left override runs on into a report's sentence

**Open.** The API puts another member's name into "Nothing came from NAME, whose…" as it is. A U+202E in it is not closed, so it applies to the rest of that line wherever it is shown.
Headings and the chat isolate names, and markup stays text. The likely fix is to put such a name between U+2068 and U+2069.
