// A browser's sockets and connections, played by the test in virtual time.

import { setImmediate as settle } from "node:timers/promises";
import { Relays } from "../../sdk/connections/relays.js";

/** @import { TestContext } from "node:test" */

export const relay = (/** @type {string} */ id) => ({ id, url: `http://${id}` });

export class World {
  now = 0;
  /** @type {FakeSocket[]} */
  sockets = [];
  /** @type {FakeSocket[]} those to /v1/check */
  checks = [];
  /** @type {FakeConnection[]} */
  connections = [];
  /** @type {string[]} */
  refusals = [];
  /** Answers each `fetch`. @type {(url: string) => Promise<{ok: boolean}>} */
  fetch = () => Promise.reject(new TypeError("refused"));
  /** Stands in for the page's `window`. */
  window = new EventTarget();
  #timers;

  /** @param {TestContext} t */
  constructor(t) {
    const { sockets, checks, connections } = this;
    this.#timers = t.mock.timers;
    t.mock.timers.enable({ apis: ["setInterval"] });
    t.mock.method(performance, "now", () => this.now);
    t.mock.method(globalThis, "fetch", (/** @type {string} */ url) => this.fetch(url));
    Reflect.defineProperty(globalThis, "navigator", { value: globalThis.navigator ?? {}, configurable: true }); // Node.js 20 has none
    Object.assign(globalThis, {
      addEventListener: this.window.addEventListener.bind(this.window),
      WebSocket: class extends FakeSocket {
        /** @param {string} url */
        constructor(url) {
          super(url);
          (this.url.pathname === "/v1/check" ? checks : sockets).push(this);
        }
      },
      RTCPeerConnection: class extends FakeConnection {
        /** @param {RTCConfiguration} config */
        constructor(config) {
          super(config);
          connections.push(this);
        }
      },
    });
    this.relays = new Relays({ urls: [relay("a").url], token: "token", forceTurn: false }, {
      changed() {},
      quality() {},
      token() {}, message() {},
      refused: ({ code }) => this.refusals.push(code),
    });
    this.relays.start();
  }

  /**
   * Lets the SDK's timer fire so many times.
   * @param {number} count
   * @param {number} everyMs 1000 in a hidden tab
   */
  async tick(count, everyMs = 100) {
    for (let i = 0; i < count; i++) {
      this.now += everyMs;
      this.#timers.tick(100);
      await settle();
    }
  }

  /**
   * The latest socket to a node.
   * @param {string} node
   */
  socket(node) {
    return /** @type {FakeSocket} */ (this.sockets.findLast(({ url }) => url.host === node));
  }

  /**
   * The connection that was last given this SDP.
   * @param {string} sdp
   */
  connection(sdp) {
    return /** @type {FakeConnection} */ (this.connections.findLast(({ offered }) => offered === sdp));
  }
}

class FakeSocket extends EventTarget {
  static CONNECTING = 0;
  static OPEN = 1;
  readyState = 1;
  /** @type {Record<string, unknown>[]} */
  sent = [];
  /** @type {(event: {data: string}) => void} */
  onmessage = () => {};

  /** @param {string} url */
  constructor(url) {
    super();
    this.url = new URL(url);
  }

  /** @param {object[]} messages */
  async say(...messages) {
    for (const message of messages) this.dispatchEvent(new MessageEvent("message", { data: JSON.stringify(message) }));
    await settle();
  }

  /** @param {string} data */
  send(data) {
    this.sent.push(JSON.parse(data));
  }

  close() {
    this.readyState = 3;
  }
}

/** It cannot apply the SDP "bad", finishes with "slow" only when told to, and finds no path for one that begins with "blocked". Any other connects at once. */
class FakeConnection extends EventTarget {
  connectionState = "new";
  iceConnectionState = "checking";
  offered = "";
  offers = 0;
  localDescription = { sdp: "" };
  /** What getStats gives, beside bytes that always grow. @type {object[]} */
  stats = [];
  /** Nothing comes any more. */
  silent = false;
  isPathTest = false;
  /** `getStats` never settles, as Firefox's does not once it is closed. */
  hangs = false;
  /** Ends the work on a "slow" offer. */
  finish = async () => {};
  #bytes = 0;

  /** @param {RTCConfiguration} config */
  constructor(config) {
    super();
    this.config = config ?? {};
  }

  /** @param {{sdp: string}} offer */
  async setRemoteDescription({ sdp }) {
    this.offered = sdp;
    this.offers++;
    if (sdp === "bad") throw new Error("bad SDP");
    if (sdp === "slow") await new Promise((resolve) => (this.finish = () => settle(resolve(undefined))));
  }

  async setLocalDescription() {
    this.localDescription = { sdp: `answer to ${this.offered}` };
    if (!this.isPathTest && !this.offered.startsWith("blocked")) this.become("connected", "connected");
  }

  /**
   * @param {string} iceState
   * @param {string} state
   */
  become(iceState, state) {
    [this.iceConnectionState, this.connectionState] = [iceState, state];
    for (const type of ["iceconnectionstatechange", "connectionstatechange"]) this.dispatchEvent(new Event(type));
  }

  createDataChannel() {
    this.isPathTest = true;
  }

  async getStats() {
    if (this.hangs) await new Promise(() => {});
    return [{ type: "candidate-pair", bytesReceived: (this.#bytes += Number(!this.silent)) }, ...this.stats];
  }

  /** Fires a received track's `unmute`. */
  async unmute() {
    const track = { onunmute() {} };
    this.dispatchEvent(Object.assign(new Event("track"), { track, receiver: { track } }));
    track.onunmute();
    await settle();
  }

  getReceivers() {
    return [];
  }

  getTransceivers() {
    return [];
  }

  close() {
    this.connectionState = "closed";
  }
}
