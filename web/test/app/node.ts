// What a program in Node.js would write. Only its types are checked.

import { Lesson } from "@brightbay/brightrelay/native";
import wrtc from "@roamhq/wrtc";

const lesson = new Lesson({ webrtc: wrtc });
await lesson.setMicrophone(new wrtc.nonstandard.RTCAudioSource().createTrack());
lesson.on("track", ({ track }) => track.kind === "video" && new wrtc.nonstandard.RTCVideoSink(track));
// @ts-expect-error there are no elements here
lesson.on("joined", (person) => person.tracks.camera.element);
