# A paused recorder's gap is put down to the network

A model stopped one of two recorders for 10 s, and let it go on. The other took over its four lessons, and each lost about 1 s of sound.
The manifest gave all four gaps the cause `loss`, where `recorder` is right. That was one run, and the cause was not traced. Time with `record: false` shows as `recorder`.
