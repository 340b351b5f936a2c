# A canvas from Chromium lost its palest and darkest tones

**State:** fixed. A model found it at f56a07b1.

**How it showed:** greys of 245 and 238 arrived as white, and 14 as black, so a board's faint grid vanished. A direct call shows every grey.

**Cause:** Chromium encodes a canvas in full range, and says so only in the header extension `color-space`. The relay did not offer that.

**Fix:** the SDK gives the encoder a copy of each frame of a canvas, marked as in a camera's range. The relay also offers the extension, for publishers that lack that step.

| Tried, with a grey of 238 and a red of 200, 30, 30 | Seen |
| --- | --- |
| Nothing | 255, and 194, 0, 18 |
| The extension alone | Exact in Chromium. Firefox ignores it and showed 255, and a recording does not keep it. |
| A copy that is marked as in limited range | 239, and 184, 13, 30: the encoder took BT.709's matrix. Naming another matrix changed nothing. |
| **The same, with BT.601's primaries** | 239, and 199, 32, 29, with or without the extension. |

**Cost:** about 2.5 ms of the page's thread for each frame of a canvas of 1280 by 720, and 75 bytes for each video in an offer. A page with the SDK of 0.7 is right only for viewers in Chromium.

**Test:** `web/test/range.test.js`, and `TestAPublisherCanSayThatItsPictureIsInFullRange`.
