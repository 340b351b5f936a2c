// Distant copies of the sound. A burst of loss takes neighbouring packets together, so the one copy
// that a browser puts in a RED packet (RFC 2198), of the frame just before, helps little. See journal/audio-copies.md.

/**
 * How the microphone is sent.
 * @typedef {{opusBps: number, distancesMs: number[]}} Sound each packet also has the frames from so long before
 */

/** @type {Record<"plain" | "lean" | "full" | "dense", Sound>} */
export const SOUNDS = {
  /** What relays are sized for. */
  plain: { opusBps: 64_000, distancesMs: [] },
  /** No more bytes than `plain`, for a room in which some link is short of room. */
  lean: { opusBps: 20_000, distancesMs: [60, 140] },
  /** A later copy would seldom come in time. */
  full: { opusBps: 24_000, distancesMs: [40, 100, 140] },
  /** Nearly the same bytes in more copies, for heavy loss, under which a listener waits 190 ms or more. More bytes would cost the picture. */
  dense: { opusBps: 16_000, distancesMs: [20, 40, 80, 120, 140, 180] },
};

/**
 * Returns a function that swaps the redundant blocks in a stream's RED payloads for older frames. It runs in the worker.
 * @param {typeof newestFrame} newest
 */
export function copier(newest) {
  const [TICKS_PER_MS, HEADER_BYTES, MORE, LONGEST_BLOCK] = [48, 4, 0x80, 1023];
  /** @type {{timestamp: number, block: Uint8Array}[]} */
  let recent = [];

  /**
   * @param {Uint8Array<ArrayBuffer>} payload
   * @param {number} timestamp
   * @param {number[]} distancesMs
   */
  return (payload, timestamp, distancesMs) => {
    const { payloadType, frame: primary } = newest(payload);
    if (payloadType === undefined) return payload;

    const age = (/** @type {{timestamp: number}} */ earlier) => (timestamp - earlier.timestamp) >>> 0;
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
 * The newest frame of a RED payload. It runs in the worker.
 * @param {Uint8Array<ArrayBuffer>} payload
 */
export function newestFrame(payload) {
  const [HEADER_BYTES, MORE] = [4, 0x80];
  let [at, redundant] = [0, 0];
  for (; payload[at] & MORE; at += HEADER_BYTES) redundant += ((payload[at + 2] & 3) << 8) | payload[at + 3];
  return { payloadType: payload[at], frame: payload.slice(at + 1 + redundant) };
}
