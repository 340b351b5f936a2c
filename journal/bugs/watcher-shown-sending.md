# A member who published nothing was shown as unmuted

**State.** fixed

**Found by.** A model-run outside test of the clients.

**How it showed.** A recorder had `audio_muted` and `video_muted` false in the roster.

**Cause.** `Describe` corrected `tracks` for what is not published, and `state` only for someone with a screen track.

**Fix.** A track that is not published counts as muted.

**Test.** `TestATrackThatIsNotPublishedShowsAsMuted`.

**Cost.** None.

**What failed.** Nothing was tried before this fix.
