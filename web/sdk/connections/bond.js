// Several TURN connections as one path, so that a loss holds up only one of them. See journal/bonded-turn.md.

import { IS_CHROMIUM } from "../worker.js";

/** @typedef {{connections: number, username: string, credential: string}} BondOffer */

/** A browser refuses more URLs. */
const MOST_SERVERS = 32;
/** After the first connection has opened, the others have time to make up for one loss. */
const STRAGGLERS_MS = 600;
/** A relay that dies resets them all, one by one. The wait leaves that to the failover. */
const WORN = { share: 1 / 3, forMs: 3000 };

/** One PeerConnection's bond. */
export class Bond {
  /** Media still comes, but by so few connections that new ones are worth an interruption. A browser replaces none that is reset. */
  worn = false;

  #size;
  /** The relay's candidates, until the browser may try them. @type {string[] | undefined} */
  #withheld = [];
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #stragglers;
  #most = 0;
  #wholeAt = 0;

  /**
   * A bond, if the relay offers one and this browser is known to follow its steering.
   * @param {(RTCIceServer & {bond?: BondOffer})[]} servers
   */
  static offered([server]) {
    return IS_CHROMIUM && server?.bond ? new Bond([server.urls].flat(), server.bond) : undefined;
  }

  /**
   * @param {string[]} urls
   * @param {BondOffer} offer
   */
  constructor(urls, { connections, username, credential }) {
    this.#size = Math.min(connections, Math.floor(MOST_SERVERS / urls.length));
    /** @type {RTCIceServer[]} */
    this.iceServers = Array.from({ length: this.#size }, () => ({ urls, username, credential }));
  }

  /**
   * Lets ICE begin once the connections have opened. Chromium gives up those that are still opening when a check succeeds.
   * @param {RTCPeerConnection} peer
   */
  open(peer) {
    const begin = () => {
      // If one is refused, the connection does not come up, and is replaced.
      for (const line of this.#withheld ?? []) peer.addIceCandidate({ candidate: line.slice("a=".length), sdpMLineIndex: 0 }).catch(() => {});
      this.close();
    };
    let opened = 0;
    peer.addEventListener("icecandidate", ({ candidate }) => {
      if (!candidate || ++opened >= this.#size) begin();
      else this.#stragglers ??= setTimeout(begin, STRAGGLERS_MS);
    });
  }

  /**
   * The offer as the browser must see it. Without `ice-lite` it is ICE's controlled agent, which sends by the connection that last brought it data.
   * @param {string} sdp
   */
  adapt(sdp) {
    const full = sdp.replace(/^a=ice-lite\r\n/m, "");
    this.#withheld &&= [...new Set(full.match(/^a=candidate:.*/gm))];
    return this.#withheld ? full.replace(/^a=(candidate:.*|end-of-candidates)\r\n/gm, "") : full;
  }

  /**
   * @param {Record<string, any>[]} stats the PeerConnection's
   * @param {number} now
   * @param {number} heardAt when it last brought a packet
   */
  observe(stats, now, heardAt) {
    const live = stats.filter(({ type, state }) => type === "candidate-pair" && state === "succeeded").length;
    this.#most = Math.max(this.#most, live);
    if (live === 0 || live > this.#most * WORN.share) this.#wholeAt = now;
    this.worn = heardAt - this.#wholeAt > WORN.forMs;
  }

  /** Ends the wait for connections. */
  close() {
    clearTimeout(this.#stragglers);
    this.#withheld = undefined;
  }
}
