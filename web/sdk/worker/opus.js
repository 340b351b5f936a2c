// The framing of Opus packets (RFC 6716, section 3).

/** Of 20 ms, in ticks. */
export const FRAME_TICKS = 960;
/** A packet lasts 120 ms at most. */
export const MOST_FRAMES = 6;

const [ANY_COUNT, COUNT, VARIABLE_SIZES, TWO_BYTE_SIZE] = [3, 0x3f, 0x80, 252];

/**
 * Whether a packet begins a pause (DTX).
 * @param {Uint8Array} packet
 */
export const isSilence = (packet) => packet.length <= 2;

/**
 * How long a packet lasts. Browsers send 20 ms, and other encoders from 2.5 to 120.
 * @param {Uint8Array} packet
 */
export function packetMs([first, second = 1]) {
  if (first === undefined) return 20;
  const config = first >> 3;
  const frameMs = config < 12 ? [10, 20, 40, 60][config % 4] : config < 16 ? [10, 20][config % 2] : [2.5, 5, 10, 20][config % 4];
  return frameMs * [1, 2, 2, second & COUNT || 1][first & ANY_COUNT];
}

/**
 * Whether a packet is one frame with 20 ms of sound.
 * @param {Uint8Array} packet
 */
export const isOneFrame = (packet) => !isSilence(packet) && (packet[0] & ANY_COUNT) === 0 && packetMs(packet) === 20;

/**
 * One packet that plays as these would in turn.
 * @param {Uint8Array<ArrayBuffer>[]} packets of one frame each, with the same first byte
 */
export function joinFrames(packets) {
  if (packets.length === 1) return packets[0];
  const frames = packets.map((packet) => [...packet.subarray(1)]);
  const sizes = frames.slice(0, -1).flatMap(({ length }) => (length < TWO_BYTE_SIZE ? length : [TWO_BYTE_SIZE + (length & 3), (length - TWO_BYTE_SIZE) >> 2]));
  return Uint8Array.from([packets[0][0] | ANY_COUNT, VARIABLE_SIZES | packets.length, ...sizes, ...frames.flat()]);
}
