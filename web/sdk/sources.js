import { SOURCES } from "./protocol.js";

/** @import { TrackSource } from "./protocol.js" */

/**
 * @template T
 * @param {(source: TrackSource) => T} make
 */
export function bySource(make) {
  return /** @type {Record<TrackSource, T>} */ (Object.fromEntries(SOURCES.map((source) => [source, make(source)])));
}
