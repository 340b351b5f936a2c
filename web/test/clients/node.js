// A member in Node.js, on the libwebrtc of @roamhq/wrtc. Its parent makes calls by messages.

import wrtc from "@roamhq/wrtc";
import { Lesson } from "../../sdk/native/index.js";
import { Probe } from "./probe.js";
import { voice } from "./voice.js";

const { RTCAudioSource, RTCVideoSink, RTCVideoSource } = wrtc.nonstandard;
const [WIDTH, HEIGHT, BLOCK] = [320, 180, 480];
const [camera, microphone, samples, began] = [new RTCVideoSource(), new RTCAudioSource(), voice(), performance.now()];
let blocks = 0;
setInterval(() => {
  for (; blocks < (performance.now() - began) / 10; blocks++) {
    const at = (blocks * BLOCK) % samples.length;
    microphone.onData({ samples: samples.slice(at, at + BLOCK), sampleRate: 48_000 });
    if (blocks % 4 === 0) camera.onFrame({ width: WIDTH, height: HEIGHT, data: new Uint8Array(WIDTH * HEIGHT * 1.5).map((_, i) => (i % WIDTH) + blocks) });
  }
}, 5);

const lesson = new Lesson({ webrtc: wrtc, aesCM: process.argv[2] ? JSON.parse(process.argv[2]) : undefined });
/** @type {Map<string, InstanceType<typeof RTCVideoSink>>} */
const sinks = new Map();
const probe = new Probe(lesson);
/** Whom each sound's track has been given as. @type {Map<unknown, Set<string>>} */
const voices = new Map();
Object.assign(probe, { voices: () => [...voices.values()].map((ids) => [...ids]) });
lesson.on("track", ({ person, track }) => {
  if (!person.self && track.kind === "audio") voices.set(track, (voices.get(track) ?? new Set()).add(person.id));
  if (person.self || track.kind !== "video") return;
  sinks.get(person.id)?.stop();
  sinks.set(person.id, Object.assign(new RTCVideoSink(track), { onframe: () => probe.shows(person.id, track) }));
});
await Promise.all([lesson.setCamera(camera.createTrack()), lesson.setMicrophone(microphone.createTrack())]);

process.on("message", async (/** @type {["lesson" | "probe", string, unknown[]]} */ [target, name, args]) => {
  try {
    process.send?.({ value: await Reflect.get({ lesson, probe }[target], name).apply({ lesson, probe }[target], args) });
  } catch (error) {
    process.send?.({ error: `${Reflect.get(Object(error), "code")}: ${error}` });
  }
});
process.on("disconnect", () => process.exit());
process.send?.({});
