/** How soon after a change of network the owner is heard again, if the old address still works. */
const HEARD_WITHIN_MS = 500;
/** A silence that begins later than this after a change has another cause. */
const CHANGE_EXPLAINS_MS = 2000;

/** Notices when the device has moved to another network. See journal/lost-paths.md. */
export class Network {
  #changedAt = -Infinity;
  #listening = new AbortController();

  /** Listens for the browser's events, until `close`. */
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
   * Says, once, that a silence comes from a change of network. A browser's connections keep the addresses that they began with.
   * @param {number} heardAt when the owner was last heard
   */
  addressLost(heardAt) {
    const lost = performance.now() - Math.max(heardAt, this.#changedAt) >= HEARD_WITHIN_MS && heardAt < this.#changedAt + CHANGE_EXPLAINS_MS;
    if (lost) this.#changedAt = -Infinity;
    return lost;
  }
}
