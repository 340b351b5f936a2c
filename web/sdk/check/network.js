// Tries what a join would need of the network, without joining.

import { Diagnosis } from "../connections/diagnosis.js";
import { Dialler, probe } from "../connections/dialler.js";
import { usableServers } from "../connections/servers.js";
import { PathTest, tcpCarries } from "../connections/trials.js";
import { Question } from "./question.js";
import { holdsWithin } from "./wait.js";

/** @import { Reply } from "./question.js" */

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
  const dialler = new Dialler();
  /** @type {Question[]} */
  const questions = [];
  const replies = () => questions.flatMap(({ reply }) => reply ?? []);
  const clear = () => replies().find(({ error }) => error?.code !== "unavailable");
  for (const url of urls) {
    const question = new Question(url, token, done);
    questions.push(question);
    dialler.dial(question);
    await holdsWithin(questions.length < urls.length ? NEXT_NODE_MS : SOCKET_WITHIN_MS, () => {
      done.throwIfAborted();
      dialler.tick();
      return clear() || questions.every(({ ended }) => ended);
    });
    if (clear()) break;
  }
  return clear() ?? replies().find(({ check }) => check) ?? replies()[0] ?? { url: urls[0], error: { code: await whyNoSocket(urls) } };
}

/** @param {string[]} urls */
async function whyNoSocket(urls) {
  const answers = await Promise.all(urls.map((url) => probe(url, AbortSignal.timeout(UDP_WITHIN_MS))));
  if (answers.includes(true)) return "websocket_blocked";
  return (await new Diagnosis(urls).socketFailed())?.code ?? "no_connection";
}

/**
 * A node that falls silent during its test says nothing of the network, so the next is tried.
 * @param {Reply} reply
 * @param {Parameters<typeof askRelay>} asked how it was got
 * @returns {ReturnType<typeof checkMediaAt>}
 */
export async function checkMedia(reply, ...asked) {
  const [urls, token, done] = asked;
  const [result, others] = [await checkMediaAt(reply), urls.filter((url) => url !== reply.url)];
  if (result.codes.length === 0 || others.length === 0 || (await probe(reply.url, AbortSignal.timeout(UDP_WITHIN_MS)))) return result;
  const next = await askRelay(others, token, done);
  return next.check ? checkMedia(next, others, token, done) : result;
}

/**
 * @param {Reply} reply
 * @returns {Promise<{transport?: "udp" | "turn", codes: string[]}>}
 */
async function checkMediaAt({ url, check, ice_servers: iceServers = [] }) {
  if (!check) return { codes: [] };
  const ports = [check.first_port, check.last_port];
  const udp = (await Promise.all(ports.map((port) => passes(port, UDP_WITHIN_MS)))).every(Boolean);
  if (!udp && iceServers.length === 0) return { codes: ["udp_blocked"] };
  if (!udp && !(await passes(ports[0], TURN_WITHIN_MS, { iceServers: usableServers(iceServers), iceTransportPolicy: "relay" }))) return { codes: ["media_blocked"] };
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
