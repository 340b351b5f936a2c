// Distant copies of the sound. A burst of loss takes neighbouring packets together, so the one copy
// that a browser puts in a RED packet (RFC 2198), of the frame just before, helps little. See journal/audio-copies.md.

/** In every offer. */
export const RED_PAYLOAD_TYPE = 63;

/**
 * How the microphone is sent.
 * @typedef {{opusBps: number, distancesMs: number[]}} Sound each packet also has the frames from so long before
 */

/** @type {Record<"plain" | "lean" | "full" | "dense" | "thin" | "sparse", Sound>} */
export const SOUNDS = {
  /** What relays are sized for. */
  plain: { opusBps: 64_000, distancesMs: [] },
  /** No more bytes than `plain`, for a room in which some link is short of room. */
  lean: { opusBps: 20_000, distancesMs: [60, 140] },
  /** A later copy would seldom come in time. */
  full: { opusBps: 24_000, distancesMs: [40, 100, 140] },
  /** Nearly the same bytes in more copies, for heavy loss, under which a listener waits 190 ms or more. More bytes would cost the picture. */
  dense: { opusBps: 16_000, distancesMs: [20, 40, 80, 120, 140, 180] },
  /** Half the bytes of `plain` on the wire, for a link that has little room for anything else. See journal/moving-links.md. */
  thin: { opusBps: 20_000, distancesMs: [] },
  /** Two thirds of them, for such a link that is lossy too. */
  sparse: { opusBps: 16_000, distancesMs: [80] },
};
