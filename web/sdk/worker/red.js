// The payload of redundant audio (RFC 2198).

import { RED_PAYLOAD_TYPE } from "../devices/copies.js";
import { isSilence } from "./opus.js";

export const TICKS_PER_MS = 48;
const [OPUS_PAYLOAD_TYPE, HEADER_BYTES, MORE, LONGEST_BLOCK] = [111, 4, 0x80, 1023];
/**
 * A listener who misses the frame that begins a pause (Opus DTX) makes up sound for 400 ms, and
 * no packet would follow to bring its copy. So it is repeated at two of these distances, or twice at the only one. See journal/dtx.md.
 */
const PAUSE_REPEATS_MS = [60, 80, 100, 140];

/** Returns a function that swaps the redundant blocks in a stream's RED payloads for older frames. */
export function copier() {
  /** @type {{timestamp: number, block: Uint8Array}[]} */
  let recent = [];
  /** The last frame, if it began a pause. @type {{timestamp: number, payload: Uint8Array<ArrayBuffer>} | undefined} */
  let pause;

  /**
   * @param {Uint8Array<ArrayBuffer>} payload
   * @param {number} timestamp
   * @param {number[]} distancesMs
   */
  return (payload, timestamp, distancesMs) => {
    const age = (/** @type {{timestamp: number}} */ earlier) => (timestamp - earlier.timestamp) >>> 0;
    const pausedMs = pause && payload.length === 0 ? age(pause) / TICKS_PER_MS : NaN;
    const [first, second = 2 * first] = distancesMs.filter((ms) => PAUSE_REPEATS_MS.includes(ms));
    const repeated = pausedMs === first || pausedMs === second ? pause?.payload : undefined;
    const { payloadType, primary } = splitRED(repeated ?? payload);
    if (payloadType === undefined) return payload;
    if (!repeated) pause = isSilence(primary) ? { timestamp, payload: Uint8Array.of(payloadType, ...primary) } : undefined;

    recent = recent.filter((earlier) => distancesMs.some((ms) => age(earlier) <= ms * TICKS_PER_MS));
    const copies = recent.map((earlier) => ({ age: age(earlier), block: earlier.block })).filter((copy) => distancesMs.includes(copy.age / TICKS_PER_MS));
    if (primary.length <= LONGEST_BLOCK) recent.push({ timestamp, block: primary });
    return joinRED(payloadType, primary, copies);
  };
}

/**
 * The reverse of `splitRED`.
 * @param {number} payloadType
 * @param {Uint8Array} primary
 * @param {{age: number, block: Uint8Array}[]} copies
 */
export function joinRED(payloadType, primary, copies) {
  const blocks = copies.map(({ block }) => block).concat(primary);
  let end = HEADER_BYTES * copies.length + 1;
  const packet = new Uint8Array(blocks.reduce((bytes, block) => bytes + block.length, end));
  copies.forEach(({ age, block }, i) => {
    new DataView(packet.buffer).setUint32(HEADER_BYTES * i, ((MORE | payloadType) << 24) | (age << 10) | block.length);
  });
  packet[end - 1] = payloadType;
  for (const block of blocks) {
    packet.set(block, end);
    end += block.length;
  }
  return packet;
}

/**
 * A RED payload's own frame, and its copies with their ages in ticks.
 * @param {Uint8Array<ArrayBuffer>} payload
 */
export function splitRED(payload) {
  let headers = 0;
  while (payload[headers] & MORE) headers += HEADER_BYTES;
  const copies = [];
  let end = headers + 1;
  for (let at = 0; at < headers; at += HEADER_BYTES) {
    const [age, bytes] = [(payload[at + 1] << 6) | (payload[at + 2] >> 2), ((payload[at + 2] & 3) << 8) | payload[at + 3]];
    const block = payload.slice(end, (end += bytes));
    if (end <= payload.length) copies.push({ age, block });
  }
  return { payloadType: payload[headers], primary: payload.slice(end), copies };
}

/**
 * An encoder's frame as RED, unless it is to leave as plain Opus. A browser that lacks RED is offered Opus under RED's payload type.
 * @param {Uint8Array<ArrayBuffer>} frame
 * @param {number} [payloadType] which Safari before 26 does not give. No packet of mono Opus begins as RED does.
 */
export function asRED(frame, payloadType) {
  if ((frame[0] & ~MORE) === OPUS_PAYLOAD_TYPE) return frame;
  if (payloadType !== RED_PAYLOAD_TYPE) return undefined;
  return frame.length > 0 ? Uint8Array.of(OPUS_PAYLOAD_TYPE, ...frame) : frame;
}
