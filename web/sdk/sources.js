// What each source is. internal/track/track.go is this file's twin.

import { SOURCES } from "./protocol.js";

/** @import { TrackSource } from "./protocol.js" */

/** A connection gets an m-line for one of these when it is first sent. Our `state` asks for that, by the source's name. */
export const FURTHER = /** @type {const} */ (["screen_audio"]);
/** @type {readonly TrackSource[]} */
export const PUBLISHABLE = [...new Set([...SOURCES, ...FURTHER])];

/** @param {TrackSource} source */
export const isSound = (source) => source === "microphone" || source === "screen_audio";

/**
 * @template T
 * @param {(source: TrackSource) => T} make
 */
export function bySource(make) {
  return /** @type {Record<TrackSource, T>} */ (Object.fromEntries(PUBLISHABLE.map((source) => [source, make(source)])));
}
