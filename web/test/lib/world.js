// A cluster and a browser's network interfaces in virtual time, for the SDK's failover rules.

import { setImmediate as settle } from "node:timers/promises";
import { Relays } from "../../sdk/relays.js";

/** @import { TestContext } from "node:test" */
/** @import { Route } from "../../sdk/protocol.js" */

const STEP_MS = 10;
const relay = (/** @type {string} */ id) => ({ id, url: `http://${id}` });

export class World {
  now = 0;
  /** @type {Route} */
  route = { epoch: 1, owner: relay("a"), standby: relay("b") };
  /** @type {Set<string>} nodes that we cannot reach; a dial made meanwhile hangs for good */
  cut = new Set();
  /** @type {{at: number, node: string, type: string, epoch?: number}[]} what the nodes were told, dials included */
  heard = [];
  /** @type {string[]} */
  refusals = [];
  /** @type {FakeSocket[]} */
  sockets = [];
  #timers;

  /** @param {TestContext} t */
  constructor(t) {
    const world = this;
    this.#timers = t.mock.timers;
    t.mock.timers.enable({ apis: ["setInterval"] });
    t.mock.method(performance, "now", () => this.now);
    Object.assign(globalThis, {
      WebSocket: class extends FakeSocket {
        /** @param {string} url */
        constructor(url) {
          super(world, new URL(url).host);
        }
      },
      RTCPeerConnection: class extends FakeConnection {
        constructor() {
          super(world);
        }
      },
    });
    this.relays = new Relays({ urls: ["a", "b", "c"].map((id) => relay(id).url), token: "token", forceTurn: false }, {
      changed() {},
      quality() {},
      refused: ({ code }) => this.refusals.push(code),
    });
    this.relays.start();
  }

  /** @param {number} ms */
  async pass(ms) {
    for (const end = this.now + ms; this.now < end;) {
      this.now += STEP_MS;
      for (const socket of [...this.sockets]) socket.step();
      this.#timers.tick(STEP_MS);
      await settle();
    }
  }

  /**
   * Moves the room, as a takeover does.
   * @param {string} owner
   * @param {boolean} [told] false if the message is stuck in TCP
   */
  moveTo(owner, told = true) {
    this.route = { epoch: this.route.epoch + 1, revision: 1, owner: relay(owner) };
    if (told) this.say(owner, { type: "route", route: this.route });
  }

  /**
   * @param {string} node
   * @param {object} message
   */
  say(node, message) {
    this.sockets.findLast((socket) => socket.node === node)?.inbound.push(message);
  }

  /** @param {string} type */
  told(type) {
    return this.heard.filter((message) => message.type === type);
  }
}

class FakeSocket extends EventTarget {
  static OPEN = 1;
  readyState = 0;
  /** @type {object[]} */
  inbound = [];
  /** @type {any[]} */
  #outbound = [];
  #world;
  #hangs;

  /**
   * @param {World} world
   * @param {string} node
   */
  constructor(world, node) {
    super();
    this.node = node;
    this.#world = world;
    this.#hangs = world.cut.has(node);
    world.sockets.push(this);
    world.heard.push({ at: world.now, node, type: "dial" });
  }

  step() {
    const { node } = this;
    const { cut, heard, now } = this.#world;
    if (this.#hangs || cut.has(node)) return;
    if (this.readyState === 0) this.#greet();
    for (const message of this.inbound.splice(0)) this.dispatchEvent(new MessageEvent("message", { data: JSON.stringify(message) }));
    for (const message of this.#outbound.splice(0)) {
      heard.push({ at: now, node, ...message });
      if (message.type === "ping") this.inbound.push({ type: "pong", id: message.id });
    }
  }

  #greet() {
    const { route } = this.#world;
    this.readyState = FakeSocket.OPEN;
    this.inbound.push({ type: "route", route });
    if (this.node === route.owner.id || this.node === route.standby?.id) {
      this.inbound.push({ type: "welcome", relay: this.node, member: "me" }, { type: "offer", id: 1, sdp: this.node });
    } else {
      this.inbound.push({ type: "error", error: { code: "elsewhere" } });
    }
  }

  /** @param {string} data */
  send(data) {
    this.#outbound.push(JSON.parse(data));
  }

  close() {
    this.#world.sockets = this.#world.sockets.filter((socket) => socket !== this);
  }
}

/** Connects at once, and receives whenever its node is not cut off. */
class FakeConnection extends EventTarget {
  connectionState = "new";
  #node = "";
  #bytes = 0;
  #world;

  /** @param {World} world */
  constructor(world) {
    super();
    this.#world = world;
  }

  /** @param {{sdp: string}} offer */
  async setRemoteDescription({ sdp }) {
    this.#node = sdp;
  }

  async setLocalDescription() {
    this.connectionState = "connected";
    this.dispatchEvent(new Event("connectionstatechange"));
  }

  async getStats() {
    if (!this.#world.cut.has(this.#node)) this.#bytes++;
    const packetsReceived = this.#world.route.owner.id === this.#node ? this.#bytes : 0;
    return [{ type: "candidate-pair", bytesReceived: this.#bytes }, { type: "inbound-rtp", packetsReceived }];
  }

  getTransceivers() {
    return [];
  }

  close() {}
}
