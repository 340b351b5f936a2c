// Opens a device as a lesson would, and looks at what it gives.

import { Device } from "../devices/devices.js";
import { holdsWithin } from "./wait.js";

/** For the browser's question whether the page may use the device. */
const ANSWER_WITHIN_MS = 30_000;
const SIGNAL_WITHIN_MS = 5000;
/** A covered sensor's noise stays under this level, of 255. */
const BLACK = 16;
const SAMPLE_PIXELS = 32;

/**
 * @param {"microphone" | "camera"} kind
 * @param {import("../devices/devices.js").Source} source
 * @returns {Promise<string[]>} the codes of its problems
 */
export async function checkDevice(kind, source) {
  if (source === false || source === null) return [];
  const device = new Device(kind, () => {});
  let failure = "";
  device.set(source).catch(({ code }) => (failure = code));
  try {
    await holdsWithin(ANSWER_WITHIN_MS, () => device.track || failure);
    if (!device.track) return [failure || `${kind}_denied`];
    if (kind === "camera") return await checkPicture(device.track);
    // Even a quiet room is not all zeros, as a microphone is that its own switch or the system has muted.
    return (await peakOf(device.track, 0)) === 0 ? ["microphone_blank"] : [];
  } finally {
    device.release();
  }
}

/** @param {MediaStreamTrack} track */
async function checkPicture(track) {
  const video = Object.assign(document.createElement("video"), { muted: true, playsInline: true });
  video.srcObject = new MediaStream([track]);
  video.play().catch(() => {}); // the first frame loads anyway
  const loaded = await holdsWithin(SIGNAL_WITHIN_MS, () => video.readyState >= video.HAVE_CURRENT_DATA);
  const lit = loaded && (await holdsWithin(SIGNAL_WITHIN_MS, () => showsLight(video)));
  video.srcObject = null;
  if (lit || document.hidden) return [];
  return [loaded ? "camera_dark" : "camera_blank"];
}

/** @param {HTMLVideoElement} video */
function showsLight(video) {
  const canvas = Object.assign(document.createElement("canvas"), { width: SAMPLE_PIXELS, height: SAMPLE_PIXELS });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
  context.drawImage(video, 0, 0, SAMPLE_PIXELS, SAMPLE_PIXELS);
  return context.getImageData(0, 0, SAMPLE_PIXELS, SAMPLE_PIXELS).data.some((value, i) => i % 4 !== 3 && value > BLACK);
}

/**
 * The highest sample of a few seconds, or the first that is over `enough`. It is undefined if the browser does not let the page listen.
 * @param {MediaStreamTrack} track
 * @param {number} enough
 */
export async function peakOf(track, enough) {
  const context = new AudioContext();
  try {
    const analyser = new AnalyserNode(context, { fftSize: 8192 });
    const samples = new Float32Array(analyser.fftSize);
    context.createMediaStreamSource(new MediaStream([track])).connect(analyser);
    let peak = 0;
    await holdsWithin(SIGNAL_WITHIN_MS, () => {
      analyser.getFloatTimeDomainData(samples);
      return (peak = samples.reduce((most, sample) => Math.max(most, Math.abs(sample)), peak)) > enough;
    });
    return context.state === "running" ? peak : undefined;
  } finally {
    context.close();
  }
}
