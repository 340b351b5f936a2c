// How the HTTP API is called, from a server and from a tutor's page. internal/client/apiclient is its twin in Go.

import { Age } from "./connections/age.js";
import { randomWords } from "./portable.js";

/**
 * @typedef {"invalid" | "unauthorized" | "forbidden" | "not_found" | "method_not_allowed" | "room_full" | "stale" | "relay_alive" | "relay_awaited" | "cluster_version" | "too_large" | "internal"
 *   | "busy" | "unavailable" | "pending" | "no_answer" | "bad_answer"} ErrorCode
 */
/** @typedef {{url: string, time?: {said: number, at: number}, redialAt?: number}} Node */
/**
 * @typedef {object} CallHooks
 * @property {() => void} [stored] the change is stored, and no try of it can undo a later one
 * @property {() => void} [doubted] a try may have reached the store, and may still land
 * @property {() => boolean} [awaited] whether a later change waits for that
 */

/** A node answers within 5.5 s. */
const TRY_MS = 7000;
/** The node has already waited before it refused. */
const PAUSE_MS = 100;
/** It keeps the drift between this clock and a node's to milliseconds. */
const TRUST_TIME_MS = 60_000;
/** Node.js keeps a busy connection for good, and so would never look a name up again. One call in this many ends its own. */
const CALLS_PER_CONNECTION = 50;
/** So does one call in this time, and each that follows another server's answer. */
const REDIAL_MS = 15_000;
/** @type {ErrorCode[]} */
const REPEATED = ["pending", "unavailable", "busy", "no_answer"];
/** @type {ErrorCode[]} */
const IN_DOUBT = ["unavailable", "no_answer", "bad_answer"];

const sleep = (/** @type {number} */ ms) => new Promise((resolve) => setTimeout(resolve, ms));

/** A refusal. The code `no_answer` says that no node answered, and `bad_answer` that something else did, such as a proxy. */
export class APIError extends Error {
  /**
   * @param {{code: ErrorCode, message: string, field?: string, relays?: string[], unstored?: boolean, spent?: boolean}} refusal
   * @param {ErrorOptions} [options]
   */
  constructor({ code, message, field, relays, unstored, spent }, options) {
    super(field ? `${field}: ${message}` : message, options);
    this.name = "APIError";
    this.code = code;
    /** The part of the request that is `invalid`. */
    this.field = field;
    /** Those that a `pending` change waits for. */
    this.relays = relays;
    /** What the node said of one try, which only its repeats go by. */
    this.lastTry = { unstored, spent };
  }
}

/**
 * Keeps an ID within its own part of a path. A URL resolves dots however they are written, so
 * removing the member ".." would delete the room.
 * @param {string} field
 * @param {string} id
 */
export function segment(field, id) {
  if (typeof id !== "string" || /^\.{0,2}$|\p{Surrogate}/u.test(id)) {
    throw new APIError({ code: "invalid", field, message: "must be a string that starts with a letter or a digit" });
  }
  return encodeURIComponent(id);
}

/**
 * Refuses what JSON would change in silence: NaN becomes null, which the API takes for a field that is left out.
 * @this {Record<string, unknown>}
 * @param {string} field
 * @param {unknown} value
 */
function unchanged(field, value) {
  if (value === null && this[field] instanceof Date) throw new APIError({ code: "invalid", field, message: "is an invalid Date" });
  if (typeof value === "number" && !Number.isFinite(value)) throw new APIError({ code: "invalid", field, message: "must be a finite number" });
  if (typeof value === "string" && /\p{Surrogate}/u.test(value)) throw new APIError({ code: "invalid", field, message: "has half of a surrogate pair" });
  return value;
}

export const roomPath = (/** @type {string} */ room) => `rooms/${segment("room", room)}`;
export const memberPath = (/** @type {string} */ room, /** @type {string} */ member) => `${roomPath(room)}/members/${segment("member", member)}`;

/** All the tries of a change have one name, so that at most one takes effect. See docs/late-calls.md. */
class Tries {
  stored = false;
  #name = newName();
  /** The earliest date, by its node's clock, of one that may be stored. */
  #since = Infinity;
  #latest = Infinity;

  /**
   * @param {number} now by the node's clock
   * @param {boolean} [brief]
   */
  begin(now, brief) {
    this.#latest = Math.min(this.#since, now);
    return `${this.#name} ${this.stored ? "stored" : new Date(this.#latest).toISOString()}${brief ? " brief" : ""}`;
  }

  /**
   * Takes the failure of the one that began last, and says whether another can succeed.
   * @param {APIError} error
   */
  end({ code, cause, lastTry: { unstored, spent } }) {
    if (!unstored && !neverConnected(cause)) [this.#since, this.stored] = [this.#latest, this.stored || code === "pending"];
    if (spent) this.#name = newName();
    return !spent || this.#since === Infinity;
  }
}

const newName = () => randomWords(4).join("-");

/** Repeats a call at the next node while it is pending, unavailable or unanswered, and settles only once no node can still accept a try of it. */
export class Caller {
  /** @type {Node[]} */
  #nodes;
  #current = 0;
  #key;
  #waitMs;
  #fetch;
  #byToken;

  /**
   * @param {string[]} urls
   * @param {string} key
   * @param {number} waitMs
   * @param {typeof globalThis.fetch} fetch
   * @param {boolean} [byToken] a node from before tutors' controls refuses a token, so every node is asked
   */
  constructor(urls, key, waitMs, fetch, byToken) {
    this.#byToken = byToken;
    this.#nodes = urls.map((url) => ({ url: url.replace(/\/+$/, "") }));
    this.#key = key;
    this.#waitMs = waitMs;
    this.#fetch = fetch;
  }

  /**
   * @param {string} method
   * @param {string} path
   * @param {object} [body]
   * @param {CallHooks} [hooks]
   * @param {Age} [age] since the call was made
   * @returns {Promise<any>}
   */
  async call(method, path, body, hooks = {}, age = new Age()) {
    const [text, tries] = [JSON.stringify(body, unchanged), new Tries()];
    // A token or a link does no harm if it is made late, or twice.
    const isChange = method !== "GET" && !(method === "POST" && /\/(token|link)$/.test(path));
    let [settlesAt, unnamedUntil, unauthorized] = [0, 0, 0];
    /** @type {APIError | undefined} */
    let failure;
    const noteStored = () => performance.now() >= (tries.stored ? unnamedUntil : settlesAt) && hooks.stored?.();
    try {
      for (; ; await sleep(PAUSE_MS)) {
        const index = this.#current;
        const node = this.#nodes[index];
        let [deadline, name] = [0, ""];
        try {
          if (method !== "GET" && !(node.time && performance.now() - node.time.at < TRUST_TIME_MS)) await this.#try(node, "GET", "time");
          deadline = method !== "GET" ? performance.now() + TRY_MS : 0;
          // The device may have slept. This follows the deadline, which a sleep from here on cannot move.
          if (isChange && age.ms > Math.max(this.#waitMs, TRY_MS)) break;
          if (isChange && this.#waitMs > 0 && node.time) name = tries.begin(node.time.said + performance.now() - node.time.at, hooks.awaited?.());
          const answer = await this.#try(node, method, path, text, deadline, name);
          tries.stored = Boolean(name);
          noteStored();
          return answer;
        } catch (error) {
          if (!(error instanceof APIError)) throw error;
          if (error.code !== "no_answer") unauthorized = error.code === "unauthorized" ? unauthorized + 1 : 0;
          const repeated = REPEATED.includes(error.code) || (this.#byToken && error.code === "unauthorized" && unauthorized < this.#nodes.length);
          if (isChange && error.code === "no_answer" && !neverConnected(error.cause)) {
            settlesAt = Math.max(settlesAt, deadline);
            if (!name) unnamedUntil = Math.max(unnamedUntil, deadline);
          }
          if (deadline && IN_DOUBT.includes(error.code) && !error.lastTry.unstored && !neverConnected(error.cause)) hooks.doubted?.();
          // That a change is stored says more than a later silence, or than a tutor's loss of their say.
          if (failure?.code !== "pending" || error.code === "pending" || !(repeated || tries.stored)) failure = error;
          if (!repeated || (name && !tries.end(error))) break;
          if (tries.stored) noteStored();
          if (index === this.#current) this.#current = (index + 1) % this.#nodes.length;
          if (age.ms >= this.#waitMs) break;
        }
      }
      throw failure ?? new APIError({ code: "no_answer", message: "the call's time ran out before it could be sent" });
    } finally {
      // Until its deadline, a try that got no answer could undo the caller's next change.
      while (settlesAt > performance.now()) await sleep(Math.ceil(settlesAt - performance.now()));
    }
  }

  /**
   * @param {Node} node
   * @param {string} method
   * @param {string} path
   * @param {string} [body]
   * @param {number} [deadline] by `performance.now`
   * @param {string} [name] for Brightrelay-Call
   */
  async #try(node, method, path, body, deadline, name) {
    const url = `${node.url}/v1/${path}`;
    const bad = (/** @type {string} */ what) => new APIError({ code: "bad_answer", message: `${method} ${url}: ${what}` });
    /** @type {Record<string, string>} */
    const headers = { Authorization: `Bearer ${this.#key}`, "Content-Type": "application/json" };
    if (deadline) {
      if (!node.time) throw bad("the node's answers have no Brightrelay-Time header; a proxy must pass it on");
      // The reading was already old when it came, so the node gives up first.
      headers["Brightrelay-Deadline"] = new Date(node.time.said + deadline - node.time.at).toISOString();
    }
    if (name) headers["Brightrelay-Call"] = name;
    if (performance.now() >= (node.redialAt ??= performance.now() + REDIAL_MS) || Math.random() < 1 / CALLS_PER_CONNECTION) {
      headers.Connection = "close"; // a browser drops this header, and follows names by itself
      node.redialAt = undefined;
    }
    const timeout = new AbortController();
    const timer = setTimeout(() => timeout.abort(new Error(`no answer in ${TRY_MS} ms`)), TRY_MS);
    let response, text;
    try {
      // A redirect may turn a change into a GET, whose success would pass for the change's.
      response = await this.#fetch.call(undefined, url, { method, headers, body, redirect: "manual", signal: timeout.signal });
      const said = Date.parse(response.headers.get("Brightrelay-Time") ?? "");
      if (said) node.time = { said, at: performance.now() };
      else node.redialAt = 0;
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
