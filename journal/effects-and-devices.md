# Effects, devices that come and go, and what a page cannot know by itself

Model testers found these at f80b0d0b, in Chromium 156.

## Effects

**Problem:** a blur was a track of the page's own, made from `lesson.devices.camera`. A mute closed the camera under it, so it came back frozen: 0 of 20 looks moved. A change of camera sent the bare picture.

**Chosen:** `setEffect` puts a stage between the device and everything that is sent or shown. While an effect is set, the stage gives its result or nothing. If the effect fails, the device goes off.
The effect gets a clone, and both tracks are stopped when it is done. So a pipeline ends by itself, and a result that is a clone of the camera does not keep its light on.
The cost is that an effect must return a new track each time. One that does not gets an error which says so.

**For a track of the page's own,** nothing in a browser says what a canvas is drawn from. These were weighed, and only the last was built:

| Option | Why not |
| --- | --- |
| Keep the camera open through the mute | Its light stays on. |
| Reject every such track after a mute | A blur of a clone, and a drawn avatar, worked and would break. |
| Wrap the camera's `clone` | It misses the avatar, and `MediaStream.clone`. |
| Look at the picture | Chosen. If it moved in the second before the camera closed and not after, `true` rejects. |

That costs five thumbnails a second, until the first mute settles the question. A whiteboard that replaced an open camera, and was drawn on in that very second, is wrongly refused until the page passes it again.

**Wrong first tries:** an effect that threw at once had failed before `setCamera` began to wait for it, so the call resolved. And the doubt outlived the page's `stop()`, which is its way to the bare camera. `web/test/effects.test.js` showed both.

## Outputs and inputs

Chromium's audio element stays silent once it has had no output, and when it gets a stream while its `sinkId` names a device that has gone. It then also refuses `setSinkId`.
So `Output` takes the stream off, sets the sink and attaches it again. It remembers the page's choice, and returns to it. That was played with PulseAudio's null sinks. Windows and macOS were not tried.

A microphone or camera that was unplugged stayed off. It now comes back within a minute, unless the page or a tutor has switched it meanwhile. Any microphone will do, but only the same camera.
A track that ends while its device stays listed was stopped on purpose, and stays off. Waiting without end was rejected: someone who sees a muted button comes to rely on it.

## Reports

A denied microphone gave "Nothing went wrong", and a freeze of 10 s in `tracks.camera.element` counted as 0 ms. A zero could not be told from no measurement.
Now each element that shows a camera is watched, and `state` carries `faults` and `measures`. A sample without `measures` is `unmeasured`, as all of a Go client's and an older SDK's are.
They are in `state` because that is sent only on a change, and already follows a failover. With `playback` it would be a message every 2 s from each person, or a second mechanism.
Earlier reports have no such mark, and read as they did.

## A lock while a page waits in its lobby

A tab that opened during a lock, and joined after the unlock, was heard in 4 tries of 5. Its first roster had counts, but nothing to compare them with.

| Option | Why not |
| --- | --- |
| Take the first counts from `prepare` or the check | A page that calls neither learns nothing, and `prepare` has no answer while the lesson is empty. |
| Raise the count to the time at an unlock, as at a lock | Go clients of 0.6 know an unlock by a rise of exactly one. Quick changes also run a count ahead of the clock. |
| Store when each source was unlocked | Chosen. The SDK switches off what the page had switched on before that. |

The page dates its own calls by the `time` in `welcome`, since its clock may be an hour out. `lesson.now` gives that clock to the closing notice too.
The unlock first had whole seconds, and a tester was heard after a lock that began and ended within one. It has milliseconds now. The `welcome` is late by its way, so a doubt switches the device off.

## Child processes

After `kill -9` of the example, its detached cluster ran on, and 66 s of 76 were never billed. The kernel's signal at a parent's death is Linux's alone, and Node.js cannot ask for it.
So a `brightrelay` with `BRIGHTRELAY_ENDS_WITH_STDIN=1` stops when that pipe closes. It is not the default, since a service's input is empty from the start.
`dev` does the same for its nodes where there is no such signal. That path is tested on Linux only. Other programs, such as ffmpeg, get the signal.
