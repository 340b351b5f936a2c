// A member in a page, with no framework. With the native entry, it shows streams and plays sound as an app's views and libwebrtc would.

import { Probe } from "./probe.js";

/**
 * @param {import("../../sdk/index.js").JoinOptions} options
 * @param {boolean} native
 */
export async function enter(options, native) {
  const lesson = native ? await nativeLesson() : await pageLesson();
  const stream = await navigator.mediaDevices.getUserMedia({ video: { width: 640, height: 360 }, audio: { echoCancellation: false, noiseSuppression: false, autoGainControl: false } });
  await Promise.all([lesson.setCamera(stream.getVideoTracks()[0]), lesson.setMicrophone(stream.getAudioTracks()[0])]);
  await lesson.join(options);
}

/** @param {HTMLElement} element */
const place = (element) => document.body.append(Object.assign(element, { style: "position: absolute; top: 0; width: 640px; height: 360px; opacity: 0.5" }));

async function pageLesson() {
  const lesson = new (await import("../../sdk/index.js")).Lesson();
  const { probe } = Object.assign(window, { lesson, probe: new Probe(lesson) });
  lesson.on("joined", ({ id, video }) => (place(video), probe.watch(id, video)));
  return lesson;
}

async function nativeLesson() {
  const lesson = new (await import("../../sdk/native/index.js")).Lesson();
  const { probe } = Object.assign(window, { lesson, probe: new Probe(lesson) });
  lesson.on("joined", (person) => {
    const [video, audio] = [Object.assign(document.createElement("video"), { autoplay: true }), Object.assign(new Audio(), { autoplay: true })];
    place(video);
    probe.watch(person.id, video);
    lesson.on("changed", () => {
      if (video.srcObject !== person.video) video.srcObject = person.video;
      if (audio.srcObject !== person.tracks.microphone.stream) audio.srcObject = person.tracks.microphone.stream;
    });
  });
  return lesson;
}
