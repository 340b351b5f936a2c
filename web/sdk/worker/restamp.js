// Only Chromium's own encoded streams take a frame with a new timestamp. A standard transform drops it.

import { RED_PAYLOAD_TYPE } from "../devices/copies.js";
import { CatchUp } from "./catch-up.js";
import { isSilence, packetMs } from "./opus.js";
import { joinRED, splitRED, TICKS_PER_MS } from "./red.js";

/** @typedef {{readable: ReadableStream<RTCEncodedAudioFrame>, writable: WritableStream, sound: MessagePort}} Streams the port tells how long the browser buffers the sound, and is told what buffer it needs */

/** Chromium may collect streams that nothing refers to. @type {Set<Streams>} */
const open = new Set();

/** @param {Streams} streams of one receiver */
export function restamp(streams) {
  const writer = streams.writable.getWriter();
  const write = (/** @type {RTCEncodedAudioFrame} */ frame) => void writer.write(frame).catch(() => {}); // The connection has closed.
  /** A freed m-line serves another speaker. @type {{ssrc?: number, voice: CatchUp} | undefined} */
  let source;
  let [bufferMs, wantedMs, failed] = [0, 0, false];
  streams.sound.onmessage = ({ data }) => (bufferMs = data);

  /** @param {RTCEncodedAudioFrame} frame */
  function take(frame) {
    /** @type {RTCEncodedAudioFrameMetadata & {audioLevel?: number}} */
    const metadata = frame.getMetadata();
    const { synchronizationSource: ssrc, rtpTimestamp: timestamp = frame.timestamp, audioLevel: level } = metadata;
    if (!source || ssrc !== source.ssrc) source = { ssrc, voice: new CatchUp({ now: () => performance.now(), wait: (then, ms) => void setTimeout(then, ms) }) };
    const [own, payload] = [source, new Uint8Array(frame.data)];
    const { payloadType = 0, primary, copies } = metadata.payloadType === RED_PAYLOAD_TYPE ? splitRED(payload) : { primary: payload, copies: [] };
    own.voice.bufferMs = bufferMs;
    own.voice.take({
      timestamp, ms: packetMs(primary), level, silent: isSilence(primary),
      play(shiftMs, copiesMs) {
        if (source !== own) return;
        const kept = copies.filter(({ age }) => age < copiesMs * TICKS_PER_MS);
        if (kept.length < copies.length) frame.data = joinRED(payloadType, primary, kept).buffer;
        const rtpTimestamp = (timestamp + shiftMs * TICKS_PER_MS) >>> 0;
        write(shiftMs ? Reflect.construct(RTCEncodedAudioFrame, [frame, { metadata: { ...metadata, rtpTimestamp } }]) : frame);
      },
    });
    if (own.voice.wantedMs !== wantedMs) streams.sound.postMessage((wantedMs = own.voice.wantedMs));
  }

  const frames = new WritableStream({
    write(frame) {
      try {
        if (!failed) return take(frame);
      } catch (error) {
        // The sound goes on as it comes, since an error in the stream would end it for good.
        reportError(error);
        failed = true;
      }
      write(frame);
    },
  });
  const ended = () => open.delete(streams);
  open.add(streams);
  streams.readable.pipeTo(frames).then(ended, ended);
}
