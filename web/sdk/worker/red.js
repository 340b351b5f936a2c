// The payload of redundant audio (RFC 2198).

const [TICKS_PER_MS, HEADER_BYTES, MORE, LONGEST_BLOCK] = [48, 4, 0x80, 1023];
/**
 * A frame of at most `bytes` begins a pause (Opus DTX). A listener who misses it makes up sound for 400 ms, and
 * no packet would follow to bring its copy. So it is repeated at two of these distances. See journal/dtx.md.
 */
const PAUSE = { bytes: 2, repeatsMs: [60, 80, 100, 140] };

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
    const repeated = PAUSE.repeatsMs.includes(pausedMs) && distancesMs.includes(pausedMs) ? pause?.payload : undefined;
    const { payloadType, frame: primary } = newestFrame(repeated ?? payload);
    if (payloadType === undefined) return payload;
    if (!repeated) pause = primary.length <= PAUSE.bytes ? { timestamp, payload: Uint8Array.of(payloadType, ...primary) } : undefined;

    recent = recent.filter((earlier) => distancesMs.some((ms) => age(earlier) <= ms * TICKS_PER_MS));
    const copies = recent.filter((earlier) => distancesMs.includes(age(earlier) / TICKS_PER_MS));
    const blocks = copies.map(({ block }) => block).concat(primary);
    if (primary.length <= LONGEST_BLOCK) recent.push({ timestamp, block: primary });

    let end = HEADER_BYTES * copies.length + 1;
    const packet = new Uint8Array(blocks.reduce((bytes, block) => bytes + block.length, end));
    copies.forEach((copy, i) => {
      new DataView(packet.buffer).setUint32(HEADER_BYTES * i, ((MORE | payloadType) << 24) | (age(copy) << 10) | copy.block.length);
    });
    packet[end - 1] = payloadType;
    for (const block of blocks) {
      packet.set(block, end);
      end += block.length;
    }
    return packet;
  };
}

/**
 * The newest frame of a RED payload.
 * @param {Uint8Array<ArrayBuffer>} payload
 */
export function newestFrame(payload) {
  let [at, redundant] = [0, 0];
  for (; payload[at] & MORE; at += HEADER_BYTES) redundant += ((payload[at + 2] & 3) << 8) | payload[at + 3];
  return { payloadType: payload[at], frame: payload.slice(at + 1 + redundant) };
}
