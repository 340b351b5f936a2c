// The signalling messages, as docs/protocol.md defines them.

export const PROTOCOL = "brightrelay.v1";
export const AUDIO_MID = "0";
export const VIDEO_MID = "1";

/** @typedef {{id: string, url: string}} Relay */
/** @typedef {{epoch: number, revision?: number, owner: Relay, standby?: Relay}} Route */
/** @typedef {{audio_muted?: boolean, video_muted?: boolean, screen?: boolean}} MediaState */
/** @typedef {{member: string, name?: string, role: "tutor" | "student", state?: MediaState}} RosterEntry */
/** @typedef {{member: string, audio_mid?: string, video_mid?: string}} Stream */
/** @typedef {{audio_ssrc: number, video_ssrc: number, video_rtx_ssrc: number}} Preset */
/** @typedef {{code: string, message: string, final?: boolean}} Failure */
/**
 * @typedef {{level: "good" | "fair" | "poor", loss?: number, uplink_loss?: number, estimate_bps?: number,
 *   uplink_estimate_bps?: number, rtt_ms?: number, resends?: number, refusals?: number}} LinkReport
 */
/** @typedef {{type: "welcome", relay: string, member: string, ice_servers?: RTCIceServer[]}} Welcome */
/** @typedef {{type: "offer", id: number, sdp: string, streams?: Stream[], preset?: Preset}} Offer */
/**
 * @typedef {Welcome | Offer
 *   | {type: "route", route: Route}
 *   | {type: "roster", people?: RosterEntry[]}
 *   | {type: "paused" | "resumed", member: string}
 *   | {type: "quality", quality: LinkReport}
 *   | {type: "unheard" | "heard" | "isolated"}
 *   | {type: "token", token: string}
 *   | {type: "pong", id: number}
 *   | {type: "error", error: Failure}} Message
 */

/**
 * @param {Route} route
 * @param {Route | undefined} other
 */
export function isHigher(route, other) {
  if (!other) return true;
  return route.epoch === other.epoch ? (route.revision ?? 0) > (other.revision ?? 0) : route.epoch > other.epoch;
}

/**
 * One spelling for each node, so that URLs can be compared.
 * @param {string} url
 */
export function baseURL(url) {
  const parsed = new URL(url);
  if (!/^(http|ws)s?:$/.test(parsed.protocol)) throw new TypeError(`not an http or https URL: ${url}`);
  return parsed.origin.replace(/^http/, "ws") + parsed.pathname.replace(/\/+$/, "");
}
