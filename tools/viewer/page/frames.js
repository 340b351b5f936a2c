// Notes when each received frame of sound enters the SDK's worker, and when it leaves for the browser's buffer.

/** @import { SoundFrame } from "../record.js" */

/** Runs in that worker, ahead of the SDK's script. */
function watchFrames() {
  const [channel, wall] = [new BroadcastChannel("frames"), () => performance.timeOrigin + performance.now()];
  /** By source and sequence number, since a frame with a new timestamp is a new object. @type {Map<string, SoundFrame>} */
  const frames = new Map();
  channel.onmessage = () => channel.postMessage([...frames.values()]);
  const { getMetadata } = RTCEncodedAudioFrame.prototype;
  /** @param {unknown} frame */
  function noted(frame) {
    if (!(frame instanceof RTCEncodedAudioFrame)) return undefined;
    const { synchronizationSource: ssrc = 0, sequenceNumber, rtpTimestamp: timestamp = 0 } = getMetadata.call(frame);
    const key = `${ssrc} ${sequenceNumber}`;
    if (sequenceNumber !== undefined && !frames.has(key)) frames.set(key, { ssrc, timestamp, cameAt: wall() });
    return frames.get(key);
  }
  RTCEncodedAudioFrame.prototype.getMetadata = function () {
    noted(this);
    return getMetadata.call(this);
  };
  for (const [outlet, method] of /** @type {[any, string][]} */ ([[WritableStreamDefaultWriter.prototype, "write"], [TransformStreamDefaultController.prototype, "enqueue"]])) {
    const pass = outlet[method];
    outlet[method] = function (/** @type {unknown} */ chunk) {
      const frame = noted(chunk);
      if (frame) frame.passedAt ??= wall();
      return pass.call(this, chunk);
    };
  }
}

// The SDK starts its worker from a Blob.
window.Blob = class extends Blob {
  /** @param {BlobPart[]} [parts] @param {BlobPropertyBag} [options] */
  constructor(parts = [], options) {
    super(options?.type === "text/javascript" ? [`(${watchFrames})();`, ...parts] : parts, options);
  }
};

/** Resolves to none if the SDK has no worker. @returns {Promise<SoundFrame[]>} */
export function soundFrames() {
  const ANSWER_MS = 2000;
  const channel = new BroadcastChannel("frames");
  return new Promise((resolve) => {
    channel.onmessage = ({ data }) => resolve(data);
    channel.postMessage("collect");
    setTimeout(resolve, ANSWER_MS, []);
  });
}
