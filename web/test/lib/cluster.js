import { build, start, until } from "./support.js";

/** @typedef {{name: string, downBps?: number, upBps?: number, sparePublished?: boolean, cut?: boolean, laterDelayMs?: number}} Link */
/**
 * @typedef {{id: string, token: string, urls: string[], setLink: (link: Link) => Promise<unknown>,
 *   rebind: () => Promise<unknown>, stall: (node: string) => Promise<unknown>}} Member
 */

/** Three nodes, and emulated links in front of them. */
export class Cluster {
  #dev;
  #rig;
  #rooms = 0;
  #seed;

  /** @param {{args?: string[], seed?: number}} [options] */
  static async start({ args = [], seed = 0 } = {}) {
    const rig = await start("./test/rig");
    try {
      return new Cluster(await start("../cmd/brightrelay", "dev", "--json", "--port=0", ...args), rig, seed);
    } catch (error) {
      await rig.stop();
      throw error;
    }
  }

  /**
   * Starts nodes that the rig can restart and cut off, in place of those of `brightrelay dev`.
   * @param {{directory: string, seed: number, binary?: string}} options the directory gets their disks and logs
   */
  static async startForFaults({ directory, seed, binary }) {
    const rig = await start("./test/rig");
    const announced = await post(`${rig.announced}/cluster`, { binary: binary ?? (await build("../cmd/brightrelay")), directory });
    return new Cluster({ announced, stop: async () => {} }, rig, seed); // they end with the rig
  }

  /**
   * @param {Awaited<ReturnType<typeof start>>} dev
   * @param {Awaited<ReturnType<typeof start>>} rig
   * @param {number} seed of the first link
   */
  constructor(dev, rig, seed) {
    this.#dev = dev;
    this.#rig = rig;
    this.#seed = seed;
    /**
     * @type {{link: string, api: string, api_key: string, read_only_key: string, webhook_key: string, recordings_key: string, archive: string, recorder_pid: number,
     *   link_gates: string, gateway: string, nodes: {id: string, pid: number, url: string}[]}}
     */
    this.info = dev.announced;
  }

  async stop() {
    await Promise.all([this.#dev.stop(), this.#rig.stop()]);
  }

  /**
   * Calls the HTTP API, again if it answers "pending" or "unavailable".
   * @param {string} method
   * @param {string} path
   * @param {object} [body]
   */
  async api(method, path, body) {
    const headers = { Authorization: `Bearer ${this.info.api_key}`, "Content-Type": "application/json" };
    const call = async () => {
      const response = await fetch(`${this.info.api}/v1/${path}`, { method, headers, body: JSON.stringify(body) });
      return { status: response.status, text: await response.text() };
    };
    const { status, text } = await until(`${method} ${path}`, call, ({ status }) => status !== 503);
    if (status >= 300) throw new Error(`${method} ${path}: ${text}`);
    return text && JSON.parse(text);
  }

  /**
   * @param {string} path
   * @param {object} body
   */
  rig(path, body = {}) {
    return post(this.#rig.announced + path, body);
  }

  /**
   * Makes a room. The first person is its tutor, and one without a link connects directly.
   * @param {...{name?: string, link?: Link}} people
   */
  async room(...people) {
    const id = `room${++this.#rooms}`;
    const listed = people.map(({ name }, i) => ({ id: `m${i}`, name: name ?? `m${i}`, role: i ? "student" : "tutor" }));
    await this.api("PUT", `rooms/${id}`, { members: listed });
    /** @type {Member[]} */
    const members = [];
    for (const [i, { link }] of people.entries()) {
      const { token, urls } = await this.api("POST", `rooms/${id}/members/m${i}/token`, {});
      const seed = this.#seed++;
      const member = { directory: this.info.link_gates, room: id, id: `m${i}` };
      const setLink = (/** @type {Link} */ link) => this.rig("/link", { seed, member, urls, link });
      members.push({
        id: `m${i}`, token, urls: link ? await setLink(link) : urls, setLink,
        rebind: () => this.rig("/rebind", { seed }),
        stall: (url) => this.rig("/stall", { seed, urls: [url] }),
      });
    }
    return { id, members };
  }

  /**
   * A room's owner or standby, once the room has both.
   * @param {string} room
   * @param {"owner" | "standby"} role
   */
  async node(room, role) {
    const record = await until("a standby", () => this.api("GET", `rooms/${room}`), ({ standby }) => standby);
    const node = this.info.nodes.find(({ id }) => id === record[role]);
    if (!node) throw new Error(`no node is called ${record[role]}`);
    return node;
  }

  /**
   * The relay's samples of one member's link, the oldest first.
   * @param {string} room
   * @param {Member} member
   * @returns {Promise<import("../../sdk/server/api.js").Sample[]>}
   */
  async samples(room, member) {
    const { people } = await this.api("GET", `rooms/${room}/stats`);
    return people?.find((/** @type {{id: string}} */ { id }) => id === member.id)?.samples ?? [];
  }
}

/**
 * @param {string} url
 * @param {object} body
 */
async function post(url, body) {
  const response = await fetch(url, { method: "POST", body: JSON.stringify(body) });
  if (!response.ok) throw new Error(await response.text());
  return response.json();
}
