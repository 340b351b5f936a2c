// The firewalls, and what must come of each. Times are seconds from the student's join.

/** @typedef {{up?: string[], down?: string[], both?: string[]}} Rules */

/**
 * @typedef {object} Case
 * @property {Rules} [rules] at the join
 * @property {[number, Rules | "kill" | "rejoin"][]} [then] later rules, the death of the room's relay, or the tutor's new join
 * @property {string} [transports] each that carries the student's media, in turn
 * @property {number} [joinS] the longest join
 * @property {number} [gapS] the longest silence that either hears, after their first sound
 * @property {number} [seconds] of the lesson. In the last few, both must get full sound and picture
 * @property {number} [moves] of the room, at most, beyond one for each death. To a standby, a cut flow looks like the owner's fault
 * @property {string} [fails] the error's reason or code, in place of a lesson
 * @property {string[]} [settings] the nodes', in which ADDRESS stands for each one's own
 * @property {boolean} [tutorUnseen] the tutor has no camera
 * @property {boolean} [ipv6Only]
 * @property {boolean} [proxied]
 * @property {number} [proxyLimit] on its connections
 * @property {[number, number]} [connections] the least and the most that the student uses at the end, by TCP
 * @property {"address" | "name"} [publicPage] the page is a public site's, is denied the local network, and knows the relay by this
 */

const UDP = "meta l4proto udp";
const noUDP = { both: [`${UDP} drop`] };
const notSTUN = `${UDP} @th,96,32 != 0x2112a442 drop`;
const only443 = { up: ["tcp dport 443 accept", "drop"] };
const policed = (/** @type {number} */ kbps) => `${UDP} limit rate over ${kbps / 8} kbytes/second drop`;
const lost = (/** @type {number} */ percent) => `numgen random mod 100 < ${percent} drop`;
const proxyOnly = ["tcp dport 3128 accept", "drop"];
const lossyProxy = { proxied: true, rules: { both: [lost(8)], up: proxyOnly }, transports: "turn" };
const blocked = { transports: "turn", joinS: 1.5, gapS: 1 };

/** @type {Record<string, Case>} */
export const CASES = {
  open: { transports: "udp", joinS: 1, gapS: 1 },
  dropped: { ...blocked, rules: noUDP },
  rejected: { ...blocked, rules: { up: [`${UDP} reject`] } },
  "nothing-down": { ...blocked, rules: { down: [`${UDP} drop`] } },
  "only-443": { ...blocked, rules: only443 },
  "only-stun": { ...blocked, rules: { both: [notSTUN] } },
  "only-stun-up": { ...blocked, rules: { up: [notSTUN] } },
  proxy: { ...blocked, proxied: true, rules: { up: proxyOnly } },
  "clean-proxy": { ...blocked, proxied: true, rules: { up: proxyOnly }, connections: [4, 6], seconds: 20 },
  "lossy-proxy": { ...lossyProxy, connections: [10, 18], seconds: 30 },
  "newcomer-on-a-bond": { ...lossyProxy, then: [[18, "rejoin"]], connections: [10, 18], seconds: 26 },
  "lossy-small-proxy": { ...lossyProxy, proxyLimit: 12, connections: [4, 8], seconds: 45 },
  "relay-dies-behind-small-proxy": { proxied: true, proxyLimit: 12, rules: { up: proxyOnly }, then: [[5, "kill"]], transports: "turn", gapS: 3, seconds: 15 },
  "relay-dies-behind-lossy-small-proxy": { ...lossyProxy, proxyLimit: 12, then: [[12, "kill"]], gapS: 3, seconds: 30 },
  "turn-by-address": { ...blocked, rules: noUDP, settings: ["--turn-tls-listen=:5349", "--turn-tls-advertise=ADDRESS:5349"] },
  "ipv6-only": { ...blocked, ipv6Only: true },
  "tiny-packets": { rules: { both: ["udp length > 300 drop"] }, transports: "turn", joinS: 3, gapS: 1 },
  "small-packets": { rules: { both: ["udp length > 1100 drop"] }, transports: "udp turn", gapS: 1.5, seconds: 30 },
  "small-packets-and-turn-closed": {
    rules: { both: ["udp length > 1100 drop"], up: ["tcp dport 5349 drop"] }, settings: ["--turn-tls-listen=:5349"], then: [[25, {}]], transports: "udp", gapS: 1, seconds: 45,
  },
  "small-packets-up": { rules: { up: ["udp length > 1000 drop"] }, transports: "udp turn", gapS: 1.5, seconds: 35 },
  policed: { rules: { both: [policed(160)] }, transports: "udp turn", seconds: 35 },
  "policed-down": { rules: { down: [policed(400)] }, transports: "udp turn", seconds: 35 },
  "policed-up": { rules: { up: [policed(400)] }, transports: "udp turn", seconds: 35 },
  "few-packets": { rules: { both: [`${UDP} limit rate over 25/second drop`] }, transports: "udp turn", seconds: 45 },
  "short-flows": { rules: { both: [`${UDP} ct packets > 1000 drop`] }, transports: "udp turn", gapS: 5, seconds: 35, moves: 2 },
  "cut-and-restored": { then: [[5, noUDP], [15, {}]], transports: "udp turn udp", gapS: 3.5, seconds: 30 },
  "cut-up": { then: [[5, { up: [`${UDP} drop`] }]], transports: "udp turn", gapS: 6, seconds: 20 },
  "cut-down": { then: [[5, { down: [`${UDP} drop`] }]], transports: "udp turn", gapS: 3.5, seconds: 20 },
  "stun-then-open": { rules: { both: [notSTUN] }, then: [[5, {}]], transports: "turn udp", gapS: 1.5, seconds: 20 },
  outages: { then: [[3, { both: ["drop"] }], [5, {}], [9, { both: ["drop"] }], [12, {}], [16, { both: ["drop"] }], [24, {}]], transports: "udp", seconds: 35 },
  "only-sound": { tutorUnseen: true, transports: "udp", gapS: 1, seconds: 20 },
  lossy: { rules: { both: [lost(15)] }, transports: "udp", seconds: 30 },
  "lossy-on-turn": { rules: { both: [...noUDP.both, lost(8)] }, transports: "turn", gapS: 1, seconds: 30 },
  "relay-dies-on-lossy-turn": { rules: { both: [...noUDP.both, lost(8)] }, then: [[12, "kill"]], transports: "turn", gapS: 3, seconds: 30 },
  "turn-is-reset": { rules: only443, then: [[3, { up: ["meta l4proto tcp meta length > 900 reject with tcp reset", ...only443.up] }], [3.3, only443]], transports: "turn", gapS: 3, seconds: 12 },
  "outage-on-turn": { rules: only443, then: [[3, { both: ["drop"] }], [6, only443]], transports: "turn", gapS: 6, seconds: 20 },
  "relay-dies-on-turn": { rules: only443, then: [[3, "kill"]], transports: "turn", gapS: 3, seconds: 15 },
  "relay-dies-after-cut": { then: [[3, noUDP], [8, "kill"]], transports: "udp turn", gapS: 3.5, seconds: 20 },
  "no-turn": { rules: noUDP, settings: ["--turn=off"], fails: "udp_blocked" },
  "turn-port-closed": { rules: only443, settings: ["--turn-tls-listen=:5349"], fails: "media_blocked" },
  "local-network-denied": { publicPage: "address", fails: "local_network_denied" },
  "local-name-denied": { publicPage: "name", fails: "no_connection" },
};
