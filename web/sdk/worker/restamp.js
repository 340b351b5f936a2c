// Only Chromium's own encoded streams take a frame with a new timestamp. A standard transform drops it.

import { RED_PAYLOAD_TYPE } from "../devices/copies.js";
import { CatchUp } from "./catch-up.js";
import { splitRED, TICKS_PER_MS } from "./red.js";

/** @param {{readable: ReadableStream<any>, writable: WritableStream, sound: MessagePort}} streams */
export function restamp({ readable, writable, sound }) {
  const [writer, voice] = [writable.getWriter(), new CatchUp({ now: () => performance.now(), wait: (then, ms) => void setTimeout(then, ms) })];
  sound.onmessage = ({ data }) => (voice.bufferMs = data);
  readable.pipeTo(new WritableStream({
    write(frame) {
      const metadata = frame.getMetadata();
      voice.take(metadata.rtpTimestamp, metadata.audioLevel, (shiftMs, bare) => {
        if (bare && metadata.payloadType === RED_PAYLOAD_TYPE) {
          const { payloadType, primary } = splitRED(new Uint8Array(frame.data));
          frame.data = Uint8Array.of(payloadType, ...primary).buffer;
        }
        const rtpTimestamp = (metadata.rtpTimestamp + shiftMs * TICKS_PER_MS) >>> 0;
        writer.write(shiftMs ? Reflect.construct(RTCEncodedAudioFrame, [frame, { metadata: { ...metadata, rtpTimestamp } }]) : frame).catch(() => {});
      });
    },
  })).catch(() => {});
}
