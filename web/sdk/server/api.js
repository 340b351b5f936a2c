// The HTTP API. internal/client/apiclient is its twin in Go.

/**
 * @typedef {object} APIOptions
 * @property {string[]} urls several nodes, such as https://relay1.example.com:7440
 * @property {string} key the API key
 * @property {number} [waitMs] how long to go on repeating a call. 30,000 by default; with 0 it makes one try.
 * @property {typeof fetch} [fetch] in place of the global one
 */
/** @typedef {{id: string, name: string, role: "tutor" | "student"}} Member */
/** @typedef {{ratio: number, burst_bytes: number, max_age_ms: number}} Budget */
/** @typedef {{id: string, created: string, members: Member[], budget: Budget, owner: string, standby: string, epoch: number, region?: string}} Room */
/** @typedef {{token: string, expires: string, urls: string[]}} Token */
/**
 * @typedef {{name: string, zone: string, region?: string, url: string, alive: boolean, draining: boolean, unfit?: string, started?: string, store_leader: boolean,
 *   rooms: number, standby_rooms: number, people: number, streams: number, capacity: number, reserved: number, limit: number, rooms_without_standby?: number, newest_version?: number}} Relay
 */
/**
 * @typedef {{time: string, duration_ms: number, estimate_bps: number, uplink_estimate_bps: number, media_bps: number, resent_bps: number,
 *   loss: number, uplink_loss: number, rtt_ms: number, queue_delay_ms: number, pacer_delay_ms: number, token_bytes: number, resends: number,
 *   refusals: number, keyframe_requests: number, paused_streams: number, silent_ms: number, sends_video: boolean}} Sample
 */
/** @typedef {{time: string, from: string, cause: string}} Move */
/** @typedef {{room: string, relay: string, people: (Member & {connected: boolean, samples: Sample[], moved?: Move})[]}} LessonStats */
/**
 * @typedef {"invalid" | "unauthorized" | "forbidden" | "not_found" | "method_not_allowed" | "room_full" | "relay_alive" | "relay_awaited" | "cluster_version" | "too_large" | "internal"
 *   | "busy" | "unavailable" | "pending" | "no_answer" | "bad_answer"} ErrorCode
 */

/** A node answers within 5.5 s. */
const TRY_MS = 7000;
/** The node has already waited before it refused. */
const PAUSE_MS = 100;
/** It keeps the drift between this clock and a node's to milliseconds. */
const TRUST_TIME_MS = 60_000;
const PAGE = 1000;
/** @type {ErrorCode[]} */
const REPEATED = ["pending", "unavailable", "busy", "no_answer"];

const sleep = (/** @type {number} */ ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** A refusal. The code `no_answer` says that no node answered, and `bad_answer` that something else did, such as a proxy. */
export class APIError extends Error {
  /**
   * @param {{code: ErrorCode, message: string, field?: string, relays?: string[]}} refusal
   * @param {ErrorOptions} [options]
   */
  constructor({ code, message, field, relays }, options) {
    super(field ? `${field}: ${message}` : message, options);
    this.name = "APIError";
    this.code = code;
    /** The part of the request that is `invalid`. */
    this.field = field;
    /** Those that a `pending` change waits for. */
    this.relays = relays;
  }
}

/**
 * Keeps an ID within its own part of a path. A URL resolves dots however they are written, so
 * removing the member ".." would delete the room.
 * @param {string} field
 * @param {string} id
 */
function segment(field, id) {
  if (typeof id !== "string" || /^\.{0,2}$|\p{Surrogate}/u.test(id)) {
    throw new APIError({ code: "invalid", field, message: "must be a string that starts with a letter or a digit" });
  }
  return encodeURIComponent(id);
}

/**
 * Refuses what JSON would change in silence: NaN becomes null, which the API takes for a field that is left out.
 * @param {string} field
 * @param {unknown} value
 */
function unchanged(field, value) {
  if (typeof value === "number" && !Number.isFinite(value)) throw new APIError({ code: "invalid", field, message: "must be a finite number" });
  if (typeof value === "string" && /\p{Surrogate}/u.test(value)) throw new APIError({ code: "invalid", field, message: "has half of a surrogate pair" });
  return value;
}

const roomPath = (/** @type {string} */ room) => `rooms/${segment("room", room)}`;
const memberPath = (/** @type {string} */ room, /** @type {string} */ member) => `${roomPath(room)}/members/${segment("member", member)}`;

/**
 * Calls a cluster. Each method repeats its call at the next node while it is pending, unavailable or
 * unanswered, and settles only once no try of it can still take effect.
 */
export class API {
  /** @type {{url: string, time?: {said: number, at: number}}[]} */
  #nodes;
  #current = 0;
  #key;
  #waitMs;
  #fetch;

  /** @param {APIOptions} options */
  constructor({ urls, key, waitMs = 30_000, fetch = globalThis.fetch }) {
    if (!Array.isArray(urls) || urls.length === 0 || !urls.every((url) => /^https?:\/\/[^?#@]+$/.test(url) && URL.canParse(url))) {
      throw new TypeError("urls must be a list like [\"https://relay1.example.com:7440\"]");
    }
    if (typeof key !== "string" || !/^[!-~]+$/.test(key.trim())) throw new TypeError("key must be one line of api.key");
    if (!(waitMs >= 0)) throw new TypeError("waitMs must be a number of milliseconds");
    this.#nodes = urls.map((url) => ({ url: url.replace(/\/+$/, "") }));
    this.#key = key.trim();
    this.#waitMs = waitMs;
    this.#fetch = fetch;
  }

  /**
   * Creates a room, or changes what is named of one. `members` is the whole list.
   * @param {string} room
   * @param {{members?: (Partial<Member> & {id: string})[], budget?: Partial<Budget>, region?: string}} [change]
   * @returns {Promise<Room>}
   */
  async putRoom(room, change = {}) {
    return this.#call("PUT", roomPath(room), change);
  }

  /**
   * @param {string} room
   * @returns {Promise<Room>}
   */
  async room(room) {
    return this.#call("GET", roomPath(room));
  }

  /**
   * Every room, in the order of their IDs.
   * @returns {AsyncGenerator<Room>}
   */
  async *rooms() {
    for (let after = ""; after !== undefined; ) {
      const page = await this.#call("GET", `rooms?${new URLSearchParams({ after, limit: String(PAGE) })}`);
      yield* page.rooms;
      after = page.next;
    }
  }

  /**
   * Ends a lesson. It succeeds if there is no such room.
   * @param {string} room
   */
  async deleteRoom(room) {
    await this.#call("DELETE", roomPath(room));
  }

  /**
   * Adds a member, or replaces their name and role.
   * @param {string} room
   * @param {Partial<Member> & {id: string}} member
   * @returns {Promise<Member>}
   */
  async putMember(room, member) {
    return this.#call("PUT", memberPath(room, member.id), member);
  }

  /**
   * Ends a member's media, and voids their tokens.
   * @param {string} room
   * @param {string} member
   */
  async removeMember(room, member) {
    await this.#call("DELETE", memberPath(room, member));
  }

  /**
   * Makes what a member's page needs to join.
   * @param {string} room
   * @param {string} member
   * @param {{ttl_seconds?: number}} [options]
   * @returns {Promise<Token>}
   */
  async token(room, member, options = {}) {
    return this.#call("POST", `${memberPath(room, member)}/token`, options);
  }

  /**
   * @param {string} room
   * @param {Partial<Budget>} change
   * @returns {Promise<Budget>} the values in force
   */
  async setBudget(room, change = {}) {
    return this.#call("PATCH", `${roomPath(room)}/budget`, change);
  }

  /**
   * The recent state of each person's link.
   * @param {string} room
   * @returns {Promise<LessonStats>}
   */
  async stats(room) {
    return this.#call("GET", `${roomPath(room)}/stats`);
  }

  /** @returns {Promise<Relay[]>} */
  async relays() {
    return (await this.#call("GET", "relays")).relays;
  }

  /**
   * Starts moving a relay's rooms away, or with false lets it take rooms again.
   * @param {string} relay
   */
  async drain(relay, on = true) {
    await this.#call(on ? "PUT" : "DELETE", `relays/${segment("relay", relay)}/drain`);
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {object} [body]
   * @returns {Promise<any>}
   */
  async #call(method, path, body) {
    const [text, giveUpAt] = [JSON.stringify(body, unchanged), performance.now() + this.#waitMs];
    // The one POST makes a token, which does no harm if it is late.
    const isChange = method !== "GET" && method !== "POST";
    let settlesAt = 0;
    /** @type {APIError | undefined} */
    let failure;
    try {
      for (; ; await sleep(PAUSE_MS)) {
        const index = this.#current;
        const node = this.#nodes[index];
        let deadline = 0;
        try {
          if (method !== "GET" && !(node.time && performance.now() - node.time.at < TRUST_TIME_MS)) await this.#try(node, "GET", "time");
          deadline = method !== "GET" ? performance.now() + TRY_MS : 0;
          return await this.#try(node, method, path, text, deadline);
        } catch (error) {
          if (!(error instanceof APIError && REPEATED.includes(error.code))) throw error;
          if (isChange && error.code === "no_answer" && !neverConnected(error.cause)) settlesAt = Math.max(settlesAt, deadline);
          // That a change is stored says more than a later silence.
          if (failure?.code !== "pending" || error.code === "pending") failure = error;
          if (index === this.#current) this.#current = (index + 1) % this.#nodes.length;
          if (performance.now() >= giveUpAt) throw failure;
        }
      }
    } finally {
      // Until its deadline, a try that got no answer could undo the caller's next change.
      while (settlesAt > performance.now()) await sleep(Math.ceil(settlesAt - performance.now()));
    }
  }

  /**
   * @param {{url: string, time?: {said: number, at: number}}} node
   * @param {string} method
   * @param {string} path
   * @param {string} [body]
   * @param {number} [deadline] by `performance.now`
   */
  async #try(node, method, path, body, deadline) {
    const url = `${node.url}/v1/${path}`;
    const bad = (/** @type {string} */ what) => new APIError({ code: "bad_answer", message: `${method} ${url}: ${what}` });
    /** @type {Record<string, string>} */
    const headers = { Authorization: `Bearer ${this.#key}`, "Content-Type": "application/json" };
    if (deadline) {
      if (!node.time) throw bad("the node's answers have no Brightrelay-Time header; a proxy must pass it on");
      // The reading was already old when it came, so the node gives up first.
      headers["Brightrelay-Deadline"] = new Date(node.time.said + deadline - node.time.at).toISOString();
    }
    const timeout = new AbortController();
    const timer = setTimeout(() => timeout.abort(new Error(`no answer in ${TRY_MS} ms`)), TRY_MS);
    let response, text;
    try {
      // A redirect may turn a change into a GET, whose success would pass for the change's.
      response = await this.#fetch.call(undefined, url, { method, headers, body, redirect: "manual", signal: timeout.signal });
      const said = Date.parse(response.headers.get("Brightrelay-Time") ?? "");
      if (said) node.time = { said, at: performance.now() };
      text = await response.text();
    } catch (error) {
      const cause = /** @type {Error} */ (/** @type {Error} */ (error).cause ?? error);
      throw new APIError({ code: "no_answer", message: `${method} ${url}: ${cause.message || Reflect.get(cause, "code")}` }, { cause });
    } finally {
      clearTimeout(timer);
    }
    const answer = parse(text);
    // A proxy's own page may come with 200.
    const hasNoAnswer = path === "time" || (method !== "GET" && body === undefined);
    if (hasNoAnswer ? response.status === 204 : response.ok && answer) return answer;
    if (typeof answer?.code === "string" && !response.ok) throw new APIError(answer);
    const failure = bad(`${response.status} ${response.headers.get("Location") ?? text.slice(0, 200)}`);
    if ([502, 503, 504].includes(response.status)) failure.code = "no_answer"; // a proxy got none
    throw failure;
  }
}

/** @param {string} text */
function parse(text) {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}

/**
 * @param {unknown} cause as Node.js gives it
 * @returns {boolean}
 */
function neverConnected(cause) {
  const { syscall, errors } = /** @type {{syscall?: string, errors?: unknown[]}} */ (cause ?? {});
  return syscall === "connect" || syscall === "getaddrinfo" || Boolean(errors?.every(neverConnected));
}
