// The signalling messages, as docs/protocol.md defines them.

export const PROTOCOL = "brightrelay.v1";
export const AUDIO_MID = "0";
export const VIDEO_MID = "1";

/** @typedef {{id: string, url: string}} Relay */
/** @typedef {{epoch: number, revision?: number, owner: Relay, standby?: Relay, standbys?: Relay[]}} Route */
/** @typedef {{audio_muted?: boolean, video_muted?: boolean, screen?: boolean}} MediaState */
/** @typedef {{member: string, name?: string, role: "tutor" | "student", state?: MediaState}} RosterEntry */
/** @typedef {{member: string, audio_mid?: string, video_mid?: string}} Stream */
/** @typedef {{relay: string, connection: string, sdp: string, streams?: Stream[], ice_servers?: RTCIceServer[]}} StandbyOffer */
/** @typedef {{code: string, message: string, final?: boolean}} Failure */
/**
 * @typedef {{level: "good" | "fair" | "poor", loss?: number, uplink_loss?: number, estimate_bps?: number,
 *   uplink_estimate_bps?: number, rtt_ms?: number, resends?: number, refusals?: number}} LinkReport
 */
/** @typedef {{type: "welcome", relay: string, member: string, connection?: string, ice_servers?: RTCIceServer[]}} Welcome */
/** @typedef {{type: "offer", id: number, sdp?: string, streams?: Stream[], standbys?: StandbyOffer[]}} Offer */
/**
 * @typedef {Welcome | Offer
 *   | {type: "route", route: Route}
 *   | {type: "roster", people?: RosterEntry[]}
 *   | {type: "paused" | "resumed", member: string}
 *   | {type: "quality", quality: LinkReport}
 *   | {type: "isolated"}
 *   | {type: "token", token: string}
 *   | {type: "error", error: Failure}} Message
 */

/**
 * One spelling for each node, so that URLs can be compared.
 * @param {string} url
 */
export function baseURL(url) {
  const parsed = new URL(url);
  if (!/^(http|ws)s?:$/.test(parsed.protocol)) throw new TypeError(`not an http or https URL: ${url}`);
  return parsed.origin.replace(/^http/, "ws") + parsed.pathname.replace(/\/+$/, "");
}
