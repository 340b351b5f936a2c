// One page as both ends of a lesson, through a relay.

import { features } from "../sdk/abilities.js";
import { holdsWithin } from "../sdk/check/wait.js";
import { Lesson, LessonError } from "../sdk/index.js";
import { percent } from "./dom.js";

/** @import { Problem } from "../sdk/check/check.js" */
/** @typedef {{url: string, sender: string, receiver: string}} Call */
/** @typedef {{problems: Problem[], facts: Record<string, string>}} Outcome */

const PICTURE_WITHIN_MS = 10_000;
/** The relay reports on a link every 2 s. */
const MEASURED_MS = 4500;
/** The SDK finds blocked UDP within 6 s, and then takes TURN. */
const BACK_WITHIN_MS = 8000;
/** Past this share of made-up sound, speech is hard to follow. */
const MOST_CONCEALED = 0.1;

const MESSAGES = {
  call_failed: "The test call didn't connect. Try again, or try another network.",
  call_lost: "The test call broke off. Try again. If it breaks off again, try another network.",
  no_picture: "No picture came back from the server. Try another browser, or another network.",
  no_sound: "No sound came back from the server. Try another browser, or another network.",
  no_message: "A chat message didn't come back from the server.",
  broken_sound: "The sound came back with many gaps. Move closer to your Wi-Fi, or close other apps.",
};

/** @type {(code: keyof typeof MESSAGES) => Problem} */
const problem = (code) => ({ code, message: MESSAGES[code], blocking: code !== "broken_sound" });

/**
 * @param {Call} call
 * @param {HTMLVideoElement} video shows what comes back
 * @returns {Promise<Outcome>}
 */
export async function callSelf(call, video) {
  const { problems, transport } = await Lesson.check({ url: call.url, token: call.sender });
  /** @type {Outcome} */
  const outcome = { problems, facts: { Abilities: abilities() } };
  if (!transport) return outcome;
  const [sender, receiver, done] = [new Lesson(), new Lesson(), new AbortController()];
  try {
    // A device that is refused says nothing of the network, so the call goes on without it.
    const lacks = (/** @type {string} */ device) => problems.some(({ code, blocking }) => blocking && code.startsWith(device));
    await sender.setCamera(lacks("camera") ? pattern(done.signal) : true);
    await sender.setMicrophone(lacks("microphone") ? tone(done.signal) : true);
    await hold(call, sender, receiver, video, outcome);
  } catch (error) {
    problems.push(problem("call_failed"));
    outcome.facts.Error = error instanceof LessonError ? error.code : String(error);
  } finally {
    for (const lesson of [sender, receiver]) lesson.leave();
    done.abort();
  }
  return outcome;
}

/**
 * @param {Call} call
 * @param {Lesson} sender
 * @param {Lesson} receiver
 * @param {HTMLVideoElement} video
 * @param {Outcome} outcome
 */
async function hold({ url, ...tokens }, sender, receiver, video, { problems, facts }) {
  const began = performance.now();
  const since = (from = began) => `${Math.round(performance.now() - from)} ms`;
  receiver.on("joined", ({ audio, tracks }) => {
    audio.muted = true; // or the microphone would hear it
    tracks.camera.attach(video);
    tracks.camera.view("large");
  });
  receiver.on("quality", ({ level, loss, rttMs }) => (facts["Link to you"] = `${level}, ${percent(loss)} lost, round trip ${Math.round(rttMs)} ms`));
  sender.on("quality", ({ uplinkLoss }) => (facts["Link from you"] = `${percent(uplinkLoss)} lost`));
  await Promise.all([sender.join({ url, token: tokens.sender }), receiver.join({ url, token: tokens.receiver })]);
  facts.Joined = `${receiver.relay} by ${receiver.transport} in ${since()}`;
  facts["First picture"] = (await holdsWithin(PICTURE_WITHIN_MS, () => video.videoWidth > 0)) ? since() : "none";

  const measured = await measure(sender, receiver);
  if (!measured) return void problems.push(problem("call_lost"));
  const { gain, codecs } = measured;
  const concealed = (gain("concealedSamples") - gain("silentConcealedSamples")) / gain("totalSamplesReceived") || 0;
  facts.Picture = `${video.videoWidth}x${video.videoHeight} ${codecs}, ${Math.round((1000 * gain("framesDecoded")) / MEASURED_MS)} frames a second`;
  facts.Sound = `${gain("soundPackets")} packets, ${percent(concealed)} concealed`;
  if (gain("framesDecoded") <= 0 || video.videoWidth === 0) problems.push(problem("no_picture"));
  if (gain("soundPackets") <= 0) problems.push(problem("no_sound"));
  else if (concealed > MOST_CONCEALED) problems.push(problem("broken_sound"));

  const sentAt = performance.now();
  facts.Message = await sender.send("test").then(() => since(sentAt), () => (problems.push(problem("no_message")), "none"));
}

/**
 * What comes back in MEASURED_MS, or nothing if the call does not hold. A new connection counts from 0, so it is measured again.
 * @param {Lesson} sender
 * @param {Lesson} receiver
 */
async function measure(sender, receiver) {
  for (let tries = 0; tries < 2; tries++) {
    const before = await received(receiver);
    await new Promise((resolve) => setTimeout(resolve, MEASURED_MS));
    const { sums, codecs } = await received(receiver);
    if (!(await holdsWithin(BACK_WITHIN_MS, () => sender.state === "connected" && receiver.state === "connected"))) break;
    const gain = (/** @type {keyof typeof sums} */ field) => sums[field] - before.sums[field];
    if (gain("soundPackets") >= 0 && gain("framesDecoded") >= 0) return { gain, codecs };
  }
  return undefined;
}

/** @param {Lesson} lesson */
async function received(lesson) {
  const report = await lesson.getStats();
  const streams = [...(report?.values() ?? [])].filter(({ type }) => type === "inbound-rtp");
  const sum = (/** @type {string} */ kind, /** @type {string} */ field) => streams.reduce((all, one) => all + ((one.kind === kind && one[field]) || 0), 0);
  const codecs = streams.filter(({ framesDecoded }) => framesDecoded > 0).map(({ codecId }) => report?.get(codecId)?.mimeType.replace("video/", ""));
  return {
    codecs: [...new Set(codecs)].join(" "),
    sums: {
      framesDecoded: sum("video", "framesDecoded"), soundPackets: sum("audio", "packetsReceived"), totalSamplesReceived: sum("audio", "totalSamplesReceived"),
      concealedSamples: sum("audio", "concealedSamples"), silentConcealedSamples: sum("audio", "silentConcealedSamples"),
    },
  };
}

/** What the SDK tells a relay, and the APIs whose lack costs a feature. */
function abilities() {
  if (!globalThis.RTCPeerConnection) return "no WebRTC";
  const apis = {
    secure: isSecureContext, transforms: "RTCRtpScriptTransform" in window, track_processor: "MediaStreamTrackProcessor" in window,
    buffer_target: "jitterBufferTarget" in RTCRtpReceiver.prototype, screen: navigator.mediaDevices?.getDisplayMedia,
  };
  return [...features(apis.transforms).split(","), ...Object.entries(apis).flatMap(([name, has]) => (has ? name : []))].join(" ");
}

/** @param {AbortSignal} done */
function pattern(done) {
  const canvas = Object.assign(document.createElement("canvas"), { width: 640, height: 360 });
  const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  const timer = setInterval(() => Object.assign(pen, { fillStyle: `hsl(${performance.now() / 20} 40% 40%)` }).fillRect(0, 0, canvas.width, canvas.height), 50);
  done.addEventListener("abort", () => clearInterval(timer));
  return canvas.captureStream().getVideoTracks()[0];
}

/** @param {AbortSignal} done */
function tone(done) {
  const context = new AudioContext();
  const [oscillator, out] = [context.createOscillator(), context.createMediaStreamDestination()];
  oscillator.connect(out);
  oscillator.start();
  done.addEventListener("abort", () => context.close());
  return out.stream.getAudioTracks()[0];
}
