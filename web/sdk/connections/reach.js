/** How soon after a change of network the owner is heard again, if the old address still works. */
const HEARD_WITHIN_MS = 500;
/** A silence that begins later than this after a change has another cause. */
const CHANGE_EXPLAINS_MS = 2000;

/** Decides the way by which relays are reached, and notices when that way has gone. See journal/lost-paths.md. */
export class Reach {
  /** TURN waits until UDP has failed once, or each client would hold TCP connections that it never uses. */
  #wantsTurn;
  /** @type {"forced" | "chosen" | "failed" | undefined} whether UDP is left out, and why */
  #turnAlone;
  #turnOffered = false;
  #changedAt = -Infinity;
  #listening = new AbortController();

  /** @param {boolean} forceTurn */
  constructor(forceTurn) {
    this.#wantsTurn = forceTurn;
    this.#turnAlone = forceTurn ? "forced" : undefined;
  }

  /** Listens for the browser's word of a new network, until `close`. */
  listen() {
    const { signal } = this.#listening;
    const changed = () => (this.#changedAt = performance.now());
    globalThis.addEventListener?.("online", changed, { signal });
    /** @type {EventTarget & {type?: string} | undefined} */
    const network = Reflect.get(globalThis.navigator ?? {}, "connection");
    let type = network?.type;
    // It also fires for each new estimate of the link's speed.
    network?.addEventListener("change", () => type !== (type = network.type) && changed(), { signal });
  }

  close() {
    this.#listening.abort();
  }

  /**
   * @param {RTCIceServer[]} iceServers
   * @returns {RTCConfiguration} for a new connection
   */
  configuration(iceServers) {
    this.#turnOffered = iceServers.length > 0;
    const alone = this.#turnAlone === "forced" || (this.#turnAlone === "chosen" && this.#turnOffered);
    return this.#wantsTurn ? { iceServers, iceTransportPolicy: alone ? "relay" : "all" } : {};
  }

  /** A connection found no path. A narrow one is better than none. */
  pathless() {
    this.#wantsTurn = true;
    if (this.#turnAlone === "chosen") this.#turnAlone = "failed";
  }

  /** Whether a connection that was made without TURN would be made with it now. */
  get usesTurn() {
    return this.#wantsTurn && this.#turnOffered;
  }

  /** Takes the relay's word that UDP cannot carry video, and says whether to connect again. */
  narrow() {
    if (this.#turnAlone || !this.#turnOffered) return false;
    this.#turnAlone = "chosen";
    return (this.#wantsTurn = true);
  }

  /**
   * Says, once, that a silence comes from a change of network. A browser's connections keep the addresses that they began with.
   * @param {number} heardAt when the owner was last heard
   */
  addressLost(heardAt) {
    const lost = performance.now() - Math.max(heardAt, this.#changedAt) >= HEARD_WITHIN_MS && heardAt < this.#changedAt + CHANGE_EXPLAINS_MS;
    if (lost) this.#changedAt = -Infinity;
    return lost;
  }
}
