import { copier, newestFrame } from "./devices/copies.js";
import { merger } from "./rendering/merge.js";

/** Only Chromium has this, and only there have the copies and the cover been tried. */
export const IS_CHROMIUM = "MediaStreamTrackGenerator" in globalThis;
const IS_FIREFOX = Boolean(globalThis.navigator?.userAgent.includes("Firefox/"));
/** Firefox does not. */
export const PLAYS_RED = Boolean(globalThis.RTCRtpReceiver?.getCapabilities("audio")?.codecs.some(({ mimeType }) => mimeType === "audio/red"));
/** A worker starts, or is refused, in tens of milliseconds, and in a second or two on a device that is swamped. */
const START_WITHIN_MS = 3000;

/** The page's one worker, which handles frames while the page is busy or hidden. It is undefined unless it runs. @type {Worker | undefined} */
export let worker;
/** The same in a browser that cannot play RED, where it only handles sound. @type {Worker | undefined} */
export let redStripper;
/** @type {Promise<void> | undefined} */
let starting;

/** The worker that our own sound passes through, in the browsers where that has been tried. */
export function soundWorker() {
  return IS_FIREFOX ? redStripper : worker;
}

/** Resolves once `worker` runs, or cannot, as when the page's policy forbids it. */
export function startWorker() {
  return (starting ??= new Promise((resolve) => {
    if ((!IS_CHROMIUM && PLAYS_RED) || !globalThis.RTCRtpScriptTransform) return resolve();
    // A worker's script must have the page's origin, and the SDK's may be a relay's.
    const url = URL.createObjectURL(new Blob([`(${serve})(${copier}, ${newestFrame}, ${merger})`], { type: "text/javascript" }));
    setTimeout(resolve, START_WITHIN_MS);
    try {
      const started = new Worker(url);
      started.onerror = () => resolve();
      started.onmessage = () => resolve(void (IS_CHROMIUM ? (worker = started) : (redStripper = started)));
    } catch {
      resolve();
    }
  }));
}

/**
 * Runs in the worker, as do the functions that it is given. None of them may use anything outside itself.
 * @param {typeof copier} makeCopier
 * @param {typeof newestFrame} newest
 * @param {typeof merger} makeMerger
 */
function serve(makeCopier, newest, makeMerger) {
  /** @typedef {{transformer: {readable: ReadableStream<RTCEncodedAudioFrame>, writable: WritableStream, options: MessagePort | "strip" | number}}} Transform */
  /** @type {Map<number | undefined, Map<number, number>>} for each video receiver, when its last frames were whole, by RTP timestamp */
  const arrivals = new Map();
  /** Chromium may collect a new transformer that nothing refers to, and then no frame ever passes. @type {Map<unknown, object>} */
  const transformers = new Map();

  /** @param {Transform} event */
  function transformFrames({ transformer }) {
    const { readable, writable, options } = transformer;
    const key = typeof options === "number" ? options : transformer;
    transformers.set(key, transformer);
    /** @type {(frame: RTCEncodedAudioFrame) => "drop" | void} */
    const take = typeof options === "number" ? arrivalNoter(options) : options === "strip" ? stripCopies : soundSender(options);
    readable.pipeThrough(new TransformStream({ transform: (frame, out) => void (take(frame) === "drop" || out.enqueue(frame)) })).pipeTo(writable)
      .catch(() => {}).finally(() => forget(key));
  }

  /** @param {unknown} key of a transformer whose frames have ended, or a receiver's number */
  function forget(key) {
    transformers.delete(key);
    if (typeof key === "number") arrivals.delete(key);
  }

  /** @param {number} receiver */
  function arrivalNoter(receiver) {
    const KEPT = 60;
    const times = new Map();
    arrivals.set(receiver, times);
    return (/** @type {RTCEncodedAudioFrame} */ frame) => {
      times.set(frame.getMetadata().rtpTimestamp ?? frame.timestamp, performance.now());
      if (times.size > KEPT) times.delete(times.keys().next().value);
    };
  }

  /** @param {MessagePort} port tells the distances of the copies, and whether to send at all */
  function soundSender(port) {
    const withCopies = makeCopier(newest);
    /** @type {number[]} */
    let distances = [];
    let sends = true;
    port.onmessage = ({ data }) => (typeof data === "boolean" ? (sends = data) : (distances = data));
    return (/** @type {RTCEncodedAudioFrame} */ frame) => {
      if (!sends) return "drop";
      const { mimeType, rtpTimestamp = frame.timestamp } = frame.getMetadata();
      if (mimeType === "audio/red") frame.data = withCopies(new Uint8Array(frame.data), rtpTimestamp, distances).buffer;
    };
  }

  /** @param {RTCEncodedAudioFrame} frame which the browser takes for Opus, whatever its payload type */
  function stripCopies(frame) {
    const RED_PAYLOAD_TYPE = 63;
    if (frame.getMetadata().payloadType === RED_PAYLOAD_TYPE) frame.data = newest(new Uint8Array(frame.data)).frame.buffer;
  }

  /** @param {import("./rendering/cover.js").CoverJob} job */
  function cover({ large, small, timed, out, port }) {
    const writer = out.getWriter();
    /** @type {number | undefined} the longer side of the large picture, which a small one is shown at */
    let side;
    /** @type {number | undefined} */
    let offset;
    /** @param {VideoFrame} frame */
    const write = (frame) => void writer.write(frame).catch(() => frame.close());
    const now = () => performance.now();
    const timestamp = () => Math.round(1000 * now());
    const merge = makeMerger({ now, wait: (then, ms) => void setTimeout(then, ms) });
    const madeAt = now();
    let showing = false;
    /** @param {VideoFrame} frame @returns {number} */
    const rtpTimestamp = (frame) => Reflect.get(frame, "metadata").call(frame).rtpTimestamp;
    /** @type {(frame: VideoFrame, rank: number) => number | undefined} */
    const arrival = (frame, rank) => arrivals.get(timed[rank])?.get(rtpTimestamp(frame));

    /** @param {VideoFrame} frame */
    function takeLarge(frame) {
      if (!merge.large(rtpTimestamp(frame), arrival(frame, 0))) return;
      write(new VideoFrame(frame, { timestamp: timestamp() }));
      side = Math.max(frame.displayWidth, frame.displayHeight);
      if (!showing && (showing = merge.isPast(madeAt))) port.postMessage("showing");
    }

    /**
     * A copy holds none of the decoder's buffers, and no time of rendering, which would be past by the time it is shown.
     * @param {VideoFrame} frame
     */
    async function takeSmall(frame) {
      const { format, colorSpace, visibleRect } = frame;
      if (!format || !visibleRect || offset === undefined) return;
      const [rtp, receivedAt] = [rtpTimestamp(frame) - offset, arrival(frame, 1)];
      const { width, height } = visibleRect;
      const init = { format, colorSpace, codedWidth: width, codedHeight: height };
      const pixels = new Uint8Array(frame.allocationSize());
      const layout = await frame.copyTo(pixels);
      merge.small(rtp, () => {
        const scale = (side ?? 0) / Math.max(width, height);
        const [displayWidth, displayHeight] = [Math.round(scale * width), Math.round(scale * height)];
        write(new VideoFrame(pixels, { ...init, layout, displayWidth, displayHeight, timestamp: timestamp() }));
      }, receivedAt);
    }

    const ending = new AbortController();
    port.onmessage = ({ data }) => (data === "end" ? ending.abort() : (offset = data));
    for (const [readable, take] of /** @type {const} */ ([[large, takeLarge], [small, takeSmall]])) {
      const each = new WritableStream({ write: (frame) => Promise.resolve(frame).then(take).catch(() => {}).finally(() => frame.close()) });
      readable.pipeTo(each, { signal: ending.signal }).catch(() => {});
    }
  }

  // If a bundler has made these lean on helpers of its own, they fail here, and not in the middle of the sound.
  makeCopier(newest)(Uint8Array.of(0, 0), 0, [0]);
  const onmessage = (/** @type {MessageEvent} */ { data }) => (typeof data === "number" ? forget(data) : cover(data));
  Object.assign(globalThis, { onrtctransform: transformFrames, onmessage });
  postMessage("running");
}
