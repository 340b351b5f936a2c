// Tries what a join would need of the network, without joining.

import { Diagnosis } from "../connections/diagnosis.js";
import { probe } from "../connections/dialler.js";
import { PathTest, tcpCarries } from "../connections/trials.js";
import { PROTOCOL } from "../protocol.js";
import { holdsWithin } from "./wait.js";

/** @typedef {{first_port: string[], last_port: string[], role?: string}} Targets */
/** @typedef {{url: string, check?: Targets, ice_servers?: RTCIceServer[], error?: {code: string, at?: string}}} Reply */

const SOCKET_WITHIN_MS = 15_000;
/** Another node is asked after this long. */
const NEXT_NODE_MS = 500;
/** Each covers several losses in a row. A PathTest must be over within 10 s. */
const [UDP_WITHIN_MS, TURN_WITHIN_MS] = [5000, 9000];
/** Sound and a small picture need this much. */
const LEAST_BPS = 300_000;
const ASSUMED_RTT_MS = 300;

/**
 * Asks the nodes in turn, until one gives a clear answer.
 * @param {string[]} urls
 * @param {string} token
 * @param {AbortSignal} done closes the sockets, which ends the reply's TURN credentials
 * @returns {Promise<Reply>}
 */
export async function askRelay(urls, token, done) {
  /** @type {Reply[]} */
  const replies = [];
  let ended = 0;
  const clear = () => replies.find(({ error }) => error?.code !== "unavailable");
  for (const [i, url] of urls.entries()) {
    const socket = new WebSocket(`${url}/v1/check?client=checking`, [PROTOCOL, `token.${token}`]);
    done.addEventListener("abort", () => socket.close());
    socket.onclose = () => ended++;
    socket.onmessage = ({ data }) => {
      socket.onclose = null;
      ended++;
      replies.push({ ...JSON.parse(data), url });
    };
    await holdsWithin(i < urls.length - 1 ? NEXT_NODE_MS : SOCKET_WITHIN_MS, () => clear() || ended > i);
    if (clear()) break;
  }
  return clear() ?? replies.find(({ check }) => check) ?? replies[0] ?? { url: urls[0], error: { code: await whyNoSocket(urls) } };
}

/** @param {string[]} urls */
async function whyNoSocket(urls) {
  const answers = await Promise.all(urls.map((url) => probe(url, AbortSignal.timeout(UDP_WITHIN_MS))));
  if (answers.includes(true)) return "websocket_blocked";
  return (await new Diagnosis(urls).socketFailed())?.code ?? "no_connection";
}

/**
 * @param {Reply} reply
 * @returns {Promise<{transport?: "udp" | "turn", codes: string[]}>}
 */
export async function checkMedia({ url, check, ice_servers: iceServers = [] }) {
  if (!check) return { codes: [] };
  const ports = [check.first_port, check.last_port];
  const udp = (await Promise.all(ports.map((port) => passes(port, UDP_WITHIN_MS)))).every(Boolean);
  if (!udp && iceServers.length === 0) return { codes: ["udp_blocked"] };
  if (!udp && !(await passes(ports[0], TURN_WITHIN_MS, { iceServers, iceTransportPolicy: "relay" }))) return { codes: ["media_blocked"] };
  const fast = (await isFast(url)) || (await isFast(url)); // one stall may be chance
  return { transport: udp ? "udp" : "turn", codes: [...(udp ? [] : ["turn_only"]), ...(fast ? [] : ["weak_connection"])] };
}

/** @param {string} url */
async function isFast(url) {
  return (await tcpCarries(url, "down", LEAST_BPS, ASSUMED_RTT_MS)) && tcpCarries(url, "up", LEAST_BPS, ASSUMED_RTT_MS);
}

/**
 * @param {string[]} addresses of one media port
 * @param {number} withinMs
 * @param {RTCConfiguration} [configuration]
 */
async function passes(addresses, withinMs, configuration) {
  const candidates = addresses.map((address, i) => `a=candidate:${i} 1 udp ${2130706431 - i} ${address.replace(/^\[?(.*?)\]?:(\d+)$/, "$1 $2")} typ host`);
  const test = new PathTest(candidates, configuration);
  return holdsWithin(withinMs, () => test.passed).finally(() => test.close());
}
