// Ways to try UDP and TCP beside a lesson, without disturbing its connections. docs/protocol.md defines both.

import { Question } from "../check/question.js";
import { platform } from "../platform.js";
import { abortAfter } from "../portable.js";
import { usableServers } from "./servers.js";

const PATH_TEST = { ufrag: "pathtest", password: "pathtestpathtestpathtest" };
const SPEED_TEST_BYTES = 128 << 10;

/** Finds out whether UDP reaches any of some media ports and comes back, for DTLS as well as for STUN. */
export class PathTest {
  passed = false;
  /** When the browser had all that it needs to send the first check. */
  begunAt = Infinity;
  #peer;

  /**
   * @param {string[]} candidates lines of the relays' offers
   * @param {RTCConfiguration} [configuration] to test the way through TURN instead
   */
  constructor(candidates, configuration) {
    const peer = (this.#peer = platform.connect(configuration));
    let answered = false;
    peer.addEventListener("iceconnectionstatechange", () => (answered ||= ["connected", "completed"].includes(peer.iceConnectionState)));
    // The relay refuses the handshake. One that gets no reply takes over 10 s to fail, and no test is kept that long.
    peer.addEventListener("connectionstatechange", () => (this.passed ||= answered && peer.connectionState === "failed"));
    this.#begin(candidates).catch(() => {}); // a test that cannot begin proves nothing
  }

  /** @param {string[]} candidates */
  async #begin(candidates) {
    this.#peer.createDataChannel("");
    await this.#peer.setLocalDescription();
    const sdp = [
      "v=0", "o=- 0 0 IN IP4 0.0.0.0", "s=-", "t=0 0", "a=ice-lite", "a=group:BUNDLE 0",
      "m=application 9 UDP/DTLS/SCTP webrtc-datachannel", "c=IN IP4 0.0.0.0", "a=mid:0", "a=sctp-port:5000",
      `a=ice-ufrag:${PATH_TEST.ufrag}`, `a=ice-pwd:${PATH_TEST.password}`,
      "a=setup:passive", `a=fingerprint:sha-256 ${Array(32).fill("00").join(":")}`, ...candidates, "",
    ].join("\r\n");
    await this.#peer.setRemoteDescription({ type: "answer", sdp });
    this.begunAt = performance.now();
  }

  close() {
    this.#peer.close();
  }
}

/** Finds out whether TURN leads to a node's media port. It asks for a check's credentials, since a connection's own soon expire. */
export class TurnTest {
  begunAt = performance.now();
  #closing = new AbortController();
  #question;
  #candidates;
  /** @type {PathTest | undefined} */
  #path;

  /**
   * @param {string} url the node's, for WebSockets
   * @param {string} token
   * @param {string[]} candidates lines of its offer
   */
  constructor(url, token, candidates) {
    this.#candidates = candidates;
    this.#question = new Question(url, token, this.#closing.signal);
    this.#question.connect();
  }

  /** Call it at each tick. It says whether the test has passed. */
  advance() {
    const servers = this.#question.reply?.ice_servers;
    if (servers) this.#path ??= new PathTest(this.#candidates, { iceServers: usableServers(servers), iceTransportPolicy: "relay" });
    return Boolean(this.#path?.passed);
  }

  close() {
    this.#path?.close();
    this.#closing.abort();
  }
}

/**
 * Whether a row of pings all come back as soon as each other. A lost segment takes 200 ms to repeat, so on a radio that loses 8% few rows do.
 * @param {import("./socket.js").Socket} socket
 */
export async function tcpIsSteady(socket) {
  const [PINGS, SPREAD_MS] = [16, 150];
  /** @type {number[]} */
  const times = [];
  while (times.length < PINGS) {
    const began = performance.now();
    if (!(await socket.echo())) return false;
    times.push(performance.now() - began);
    if (Math.max(...times) - Math.min(...times) > SPREAD_MS) return false;
  }
  return true;
}

/**
 * Whether TCP carries a rate to or from a node. It gives up as soon as it is too slow, so a thin link is loaded only briefly.
 * @param {string} url the node's, for WebSockets
 * @param {"down" | "up"} direction
 * @param {number} bps
 * @param {number} rttMs
 */
export async function tcpCarries(url, direction, bps, rttMs) {
  const ROUND_TRIPS = 6; // of the handshakes and of slow start
  const signal = abortAfter(Math.round((8000 * SPEED_TEST_BYTES) / bps + ROUND_TRIPS * rttMs));
  const upload = direction === "up" && { method: "POST", body: new Uint8Array(SPEED_TEST_BYTES).map(() => 256 * Math.random()) };
  try {
    const response = await fetch(`${url.replace("ws", "http")}/speedtest`, { cache: "no-store", credentials: "omit", signal, ...upload });
    const { byteLength } = await response.arrayBuffer();
    return response.ok && (direction === "up" || byteLength === SPEED_TEST_BYTES);
  } catch {
    return false;
  }
}
