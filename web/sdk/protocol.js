// The signalling messages, as docs/protocol.md defines them.

export const PROTOCOL = "brightrelay.v1";
/** Those that have a permission of their own. sources.js has them all. */
export const SOURCES = /** @type {const} */ (["microphone", "camera", "screen"]);
export const SIZES = /** @type {const} */ (["off", "small", "large"]);

/** @typedef {{id: string, url: string}} Relay */
/** @typedef {{epoch: number, revision?: number, owner: Relay, standbys?: Relay[]}} Route */
/** @typedef {{audio_muted?: boolean, video_muted?: boolean, screen?: boolean, screen_audio?: boolean, small_camera?: boolean, told?: boolean, denials?: number[], faults?: string[], measures?: boolean, exact_camera?: boolean, steady_sound?: boolean}} MediaState */
/** @typedef {typeof SOURCES[number]} Permission */
/** @typedef {Permission | "screen_audio"} TrackSource also a track's id */
/** @typedef {typeof SIZES[number]} Size */
/** @typedef {{member: string, track: TrackSource, size: Size, cover?: boolean, buffer_ms?: number, half_size?: boolean}} View */
/** @typedef {{source: TrackSource, encoding?: number, cover_only?: boolean, half_size?: boolean}} Need */
/** @typedef {{id: TrackSource, source: TrackSource, sending?: boolean}} RosterTrack */
/** @typedef {"tutor" | "student" | "observer" | "assistant"} Role */
/** @typedef {{member: string, name?: string, role: Role, state?: MediaState, tracks?: RosterTrack[], quality?: "fair" | "poor" | "lost" | "unknown", denied?: Permission[], denials?: number[], unlocked?: number[], cannot_add?: TrackSource[], waiting?: boolean, small_offset?: number}} RosterEntry */
/** @typedef {"best" | "balanced" | "thrifty"} VideoSetting */
/** @typedef {{recording?: boolean, awaits_tutor?: boolean, closes?: string, video?: VideoSetting}} RosterLesson */
/** @typedef {{source: TrackSource, encodings: {mid: string}[], on_demand?: boolean}} PublishedTrack */
/** @typedef {{member: string, id: TrackSource, encodings: {mid?: string, ssrc?: number}[]}} OfferedTrack */
/** @typedef {{sdp?: string, publish?: PublishedTrack[], tracks?: OfferedTrack[], ice_servers?: RTCIceServer[]}} Description */
/** @typedef {Description & {relay: string, connection: string}} StandbyOffer */
/** @typedef {{code: string, message: string, final?: boolean, at?: string}} Failure */
/** @typedef {{down?: number, up?: number}} RecentLoss */
/** @typedef {{recent?: RecentLoss, rtt_ms?: number, limit_bps?: number, turn?: boolean}} OtherLink */
/**
 * @typedef {{level: "good" | "fair" | "poor" | "unknown", loss?: number, uplink_loss?: number, estimate_bps?: number,
 *   uplink_estimate_bps?: number, rtt_ms?: number, resends?: number, refusals?: number, limit_bps?: number, narrow_path?: boolean, unheard_ms?: number,
 *   screen_seq?: number, recent?: RecentLoss, turn?: boolean, others?: Record<string, OtherLink>}} LinkReport
 */
/** @typedef {{type: "welcome", time?: string, relay: string, room: string, member: string, connection: string, ice_servers?: RTCIceServer[]}} Welcome */
/** @typedef {Description & {type: "offer", id: number, standbys?: StandbyOffer[]}} Offer */
/**
 * @typedef {Welcome | Offer
 *   | {type: "route", route: Route}
 *   | {type: "roster", people?: RosterEntry[], waiting?: RosterEntry[], lesson?: RosterLesson}
 *   | {type: "paused" | "resumed", member: string, track?: TrackSource}
 *   | {type: "quality", quality: LinkReport}
 *   | {type: "needs", needs?: Need[]}
 *   | {type: "isolated" | "queued" | "pong"}
 *   | {type: "value", value: string}
 *   | {type: "token", token: string}
 *   | {type: "error", error: Failure}} Message
 */

/**
 * Whether it could be one, and so can travel as a subprotocol.
 * @param {unknown} token
 */
export const isToken = (token) => typeof token === "string" && /^[\w.-]+$/.test(token);

/**
 * One spelling for each node, so that URLs can be compared.
 * @param {string} url
 */
export function baseURL(url) {
  const parsed = new URL(String(url).replace(/^ws/i, "http")); // React Native's gives a WebSocket's no origin
  if (!/^https?:$/.test(parsed.protocol)) throw new TypeError(`not an http or https URL: ${url}`);
  return parsed.origin.replace(/^http/, "ws") + parsed.pathname.replace(/\/+$/, "");
}
