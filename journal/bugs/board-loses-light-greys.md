# A canvas from Chromium loses its palest and darkest tones

**State:** open. A model found it at f56a07b1.

**How it showed:** greys of 245 and 238 arrived as white, and 14 as black, so a board's faint grid vanished. A direct call shows every grey.

**Cause:** Chromium encodes a canvas in full range, and says so only in the header extension `color-space`. The relay does not offer that.

**Next:** offer and forward it, and have the recorder keep it. No fix has been tried.

**Test:** `TestAPublisherCanSayThatItsPictureIsInFullRange` is expected to fail.
