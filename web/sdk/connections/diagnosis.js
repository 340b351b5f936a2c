import { LessonError } from "../errors.js";
import { probe } from "./dialler.js";

/** @import { Connection } from "./connection.js" */

/** Chromium's names for the permission that a public page needs to reach a private address. */
const LOCAL_PERMISSIONS = ["local-network-access", "local-network"];
const PRIVATE_HOST = /^(localhost|.*\.local|\[(::1|f[cd].*|fe80:.*)\]|(10|127|192\.168|169\.254|172\.(1[6-9]|2\d|3[01]))[.\d]+)$/;
const ALLOW_LOCAL = 'allow it in the site\'s settings, and give an iframe allow="local-network"';

/** Gathers what a join's attempts show, so that its failure can name the cause. */
export class Diagnosis {
  #urls;
  #socketSpoke = false;
  #looked = false;
  #httpAnswers = false;
  /** @type {PermissionState | undefined} */
  #localAccess;
  /** What became of the last connection by each transport that did not come up. @type {{udp?: string, turn?: string}} */
  #stalled = {};
  #turnOffered = false;

  /** @param {string[]} urls the nodes', for WebSockets */
  constructor(urls) {
    this.#urls = urls;
  }

  socketSpoke() {
    this.#socketSpoke = true;
  }

  /**
   * Looks, once, into why no socket opens.
   * @returns {Promise<LessonError | undefined>} if waiting cannot help
   */
  async socketFailed() {
    if (this.#socketSpoke || this.#looked) return;
    this.#looked = true;
    for (const url of this.#urls) probe(url).then((answers) => (this.#httpAnswers ||= answers));
    this.#localAccess = await localAccess();
    if (this.#localAccess !== "denied" || !this.#allPrivate) return;
    const answers = await Promise.all(this.#urls.map((url) => probe(url))); // a page that is private itself needs no permission
    return answers.includes(true) || this.#socketSpoke ? undefined : this.error();
  }

  /** @param {Connection} connection the owner's, which is closed before it came up */
  connectionFailed(connection) {
    this.#turnOffered = connection.iceServers.length > 0;
    if (connection.answeredAt === Infinity) return;
    if (connection.viaTurn) {
      const urls = connection.iceServers.flatMap(({ urls }) => urls).join(" or ");
      this.#stalled.turn = `TURN at ${urls} ${connection.gathered ? "carries no media" : "cannot be reached, or its certificate is not trusted"}`;
    } else {
      const addresses = connection.candidates.map((line) => line.split(" ")).map(([, , , , ip, port]) => `${ip} port ${port}`).join(" or ");
      this.#stalled.udp = `UDP to ${addresses} ${connection.pathless ? "gets no answer" : "passes STUN but not DTLS"}`;
    }
  }

  /** @param {unknown} [lastFailure] why the latest socket or connection was lost */
  error(lastFailure = "no answer") {
    /** @type {(reason: string, text: string) => LessonError} */
    const unreachable = (reason, text) => new LessonError("unreachable", `could not join: ${text}`, { reason });
    const { udp, turn } = this.#stalled;
    if (udp && !this.#turnOffered) {
      return unreachable("udp_blocked", `${udp}, and the relay offers no TURN. The network may block UDP or have only IPv6, or the media address may be wrong`);
    }
    if (turn) return unreachable("media_blocked", `${[udp, turn].filter(Boolean).join(", and ")}. A firewall or a proxy must let one of them through`);
    if (this.#socketSpoke) return unreachable("relay_unavailable", String(lastFailure));
    if (this.#httpAnswers) return unreachable("websocket_blocked", `${lastFailure}. A node answers HTTP, so a proxy or a firewall blocks WebSockets`);
    if (this.#localAccess === "denied" && this.#allPrivate) {
      return new LessonError("local_network_denied", `the browser keeps this page from the local network, where the relay is: ${ALLOW_LOCAL}`);
    }
    const needsPermission = this.#localAccess === "denied" || (this.#localAccess === "prompt" && this.#allPrivate);
    const hint = needsPermission ? `. If the relay has a private address, the page needs permission for the local network: ${ALLOW_LOCAL}` : "";
    return unreachable("no_connection", `${lastFailure}. Check the URL, its certificate and the network${hint}`);
  }

  get #allPrivate() {
    return this.#urls.every((url) => PRIVATE_HOST.test(new URL(url).hostname));
  }
}

/** The state of that permission, in a browser that has one. */
async function localAccess() {
  const answers = await Promise.allSettled(LOCAL_PERMISSIONS.map(async (name) => navigator.permissions.query({ name: /** @type {PermissionName} */ (name) })));
  const states = answers.flatMap((answer) => (answer.status === "fulfilled" ? answer.value.state : []));
  return states.includes("denied") ? "denied" : states[0];
}
