# A paused recorder's gap was put down to the network

**State:** fixed.

A model stopped one of two recorders for 10 s, and let it go on. The other took over its four lessons, and each lost about 1 s of sound.
The manifest gave all four gaps the cause `loss`, where `recorder` is right.

A dead recorder's session ends with its last file. One that wakes stores a last note, so its session seemed to cover the pause, connected throughout.

This is fixed. A session that finds that it has not run for over a second notes that time as paused. The mark replaces only `loss`, so a stall does not split a mute in two.
`TestAPausedRecorderIsTheCauseOfItsGap` fails without it.
