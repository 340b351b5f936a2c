// The HTTP API.

import { APIError, Caller, memberPath, roomPath, segment } from "../caller.js";

/**
 * @typedef {object} APIOptions
 * @property {string[]} urls several nodes, such as https://relay1.example.com:7440
 * @property {string} key the API key
 * @property {number} [waitMs] how long to go on repeating a call. 30,000 by default; with 0 it makes one try.
 * @property {typeof fetch} [fetch] in place of the global one
 */
/** @typedef {"best" | "balanced" | "thrifty"} VideoSetting */
/** @typedef {{may_publish: ("microphone" | "camera" | "screen")[], waiting: boolean}} Permissions */
/** @typedef {{id: string, name: string, role: "tutor" | "student" | "observer" | "assistant", version?: string} & Partial<Permissions>} Member */
/**
 * What is left out keeps its value, and a time of `null` lifts that bound.
 * @typedef {{members?: (Partial<Member> & {id: string})[], budget?: Partial<Budget>, region?: string,
 *   opens?: string | Date | null, closes?: string | Date | null, needs_tutor?: boolean, record?: boolean, video?: VideoSetting, metadata?: object | null}} RoomChange
 */
/** @typedef {{ratio: number, burst_bytes: number, max_age_ms: number}} Budget */
/**
 * @typedef {{id: string, created: string, members: Member[], budget: Budget, owner: string, standby: string, epoch: number, region?: string,
 *   opens?: string, closes?: string, needs_tutor: boolean, record: boolean, video: VideoSetting, metadata?: object}} Room
 */
/** @typedef {{token: string, expires: string, urls: string[]}} Token */
/**
 * @typedef {{name: string, zone: string, region?: string, url: string, alive: boolean, draining: boolean, unfit?: string, started?: string, store_leader: boolean,
 *   rooms: number, standby_rooms: number, people: number, streams: number, capacity: number, reserved: number, limit: number, rooms_without_standby?: number, newest_version?: number}} Relay
 */
/**
 * @typedef {{time: string, duration_ms: number, estimate_bps: number, uplink_estimate_bps: number, media_bps: number, resent_bps: number,
 *   loss: number, uplink_loss: number, rtt_ms: number, queue_delay_ms: number, pacer_delay_ms: number, token_bytes: number, resends: number,
 *   refusals: number, keyframe_requests: number, paused_streams: number, silent_ms: number, sends_video: boolean, sent_bytes?: import("./report.js").SentBytes,
 *   waiting?: boolean, faults?: string[], unmeasured?: boolean, loss_unknown?: boolean, not_sent_to?: string, transport?: "udp" | "turn", relay?: string, freezes: number, frozen_ms: number, concealed_ms: number}} Sample
 */
/** @typedef {{lesson?: string, from: string, until: string, ongoing?: boolean, estimated?: boolean}} Stay */
/** @typedef {{members: {id: string, role?: Member["role"], seconds: number, stays: Stay[]}[]}} Attendance */
/** @typedef {{id: string, room: string, started: string, ended?: string, attendance: Attendance, report: string, recording?: string}} Lesson */
/** @typedef {{time: string, from: string, cause: string}} Move */
/** @typedef {{room: string, relay: string, people: (Member & {connected: boolean, samples: Sample[], moved?: Move})[]}} LessonStats */
/**
 * @typedef {{id: string, room: string, lesson?: string, member?: string, reports_only?: boolean, asked: string, state: "pending" | "done",
 *   waiting_for: {id: string, kind: string, host?: string, place: string, cursor: number, failure?: string}[]}} Erasure
 */

const PAGE = 1000;
/** A room that is missing is settled too. Nothing lands on a damaged one, under an invalid ID, or by a key that only reads. */
const UNCHANGEABLE = ["not_found", "internal", "invalid", "forbidden"];

/** @param {Record<string, Date | string | number | undefined>} values */
function queryOf(values) {
  const given = Object.entries(values).filter(([, value]) => value !== undefined);
  const query = new URLSearchParams(given.map(([name, value]) => [name, value instanceof Date ? value.toISOString() : String(value)]));
  return given.length > 0 ? `?${query}` : "";
}

/**
 * Calls a cluster. Each method repeats its call at the next node while it is pending, unavailable or
 * unanswered. A change that still ends as one of the last two may take effect until this client next reads or changes its room, and never after.
 */
export class API {
  #caller;
  /** @type {Map<string, unknown>} The last failure of a change that may still land, by its room's path. */
  #doubts = new Map();

  /** @param {APIOptions} options */
  constructor({ urls, key, waitMs = 30_000, fetch = globalThis.fetch }) {
    if (!Array.isArray(urls) || urls.length === 0 || !urls.every((url) => /^https?:\/\/[^?#@]+$/.test(url) && URL.canParse(url))) {
      throw new TypeError("urls must be a list like [\"https://relay1.example.com:7440\"]");
    }
    if (typeof key !== "string" || !/^[!-~]+$/.test(key.trim())) throw new TypeError("key must be one line of api.key");
    if (!(waitMs >= 0)) throw new TypeError("waitMs must be a number of milliseconds");
    this.#caller = new Caller(urls, key.trim(), waitMs, fetch);
  }

  /**
   * Creates a room, or changes what is named of one. `members` is the whole list.
   * @param {string} room
   * @param {RoomChange} [change]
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
   * Every room, in the order of their IDs. If the records of some are damaged, it fails after the others, and names them.
   * @returns {AsyncGenerator<Room>}
   */
  async *rooms() {
    const unreadable = [];
    for (let after = ""; after !== undefined; ) {
      const page = await this.#call("GET", `rooms?${new URLSearchParams({ after, limit: String(PAGE) })}`);
      yield* page.rooms;
      unreadable.push(...(page.unreadable ?? []));
      after = page.next;
    }
    if (unreadable.length > 0) throw new APIError({ code: "internal", message: `the list leaves out these rooms, whose records cannot be read: ${unreadable.join(", ")}` });
  }

  /**
   * Ends a lesson. It succeeds if there is no such room.
   * @param {string} room
   */
  async deleteRoom(room) {
    await this.#call("DELETE", roomPath(room));
  }

  /**
   * Adds a member, or changes what is named of one. A tutor needs their `role`.
   * @param {string} room
   * @param {Partial<Member> & {id: string}} member
   * @returns {Promise<Member>}
   */
  async putMember(room, member) {
    return this.#call("PUT", memberPath(room, member.id), member);
  }

  /**
   * Mutes a member, or lets one in who waits.
   * @param {string} room
   * @param {string} member
   * @param {Partial<Permissions>} change
   * @returns {Promise<Member>}
   */
  async setPermissions(room, member, change = {}) {
    return this.#call("PATCH", memberPath(room, member), change);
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

  /**
   * Who has been in a room, and when: over all of its lessons, or cut to a period.
   * @param {string} room
   * @param {{from?: Date | string, until?: Date | string}} [period]
   * @returns {Promise<Attendance>}
   */
  async attendance(room, period = {}) {
    return this.#call("GET", `${roomPath(room)}/attendance${queryOf(period)}`);
  }

  /**
   * A room's lessons, the latest first: all, or those that started in a period.
   * @param {string} room
   * @param {{from?: Date | string, until?: Date | string}} [period]
   * @returns {AsyncGenerator<Lesson>}
   */
  async *lessons(room, period = {}) {
    let after;
    do {
      const page = await this.#call("GET", `${roomPath(room)}/lessons${queryOf({ ...period, after })}`);
      yield* page.lessons;
      after = page.next;
    } while (after);
  }

  /**
   * @param {string} id as visits and events have it
   * @returns {Promise<Lesson>}
   */
  async lesson(id) {
    return this.#call("GET", `lessons/${encodeURIComponent(id)}`);
  }

  /**
   * Sends everyone out of a room, and keeps their tokens.
   * @param {string} room
   */
  async endLesson(room) {
    await this.#call("POST", `${roomPath(room)}/end`);
  }

  /**
   * Each member's quality over a room's latest lesson, or over a period of up to 12 hours. The room may have been deleted.
   * @param {string} room
   * @param {{from: Date | string, until: Date | string}} [period]
   * @returns {Promise<import("./report.js").Report>}
   */
  async report(room, period) {
    const text = (/** @type {Date | string} */ time) => (time instanceof Date ? time.toJSON() : time);
    const query = period ? `?${new URLSearchParams({ from: text(period.from), until: text(period.until) })}` : "";
    return this.#call("GET", `${roomPath(room)}/report${query}`);
  }

  /**
   * Removes all of a room's reports for good.
   * @param {string} room
   */
  async eraseReport(room) {
    await this.#call("DELETE", `${roomPath(room)}/report`);
  }

  /**
   * Each member's quality over one lesson, by the ID that its events have.
   * @param {string} lesson
   * @returns {Promise<import("./report.js").Report>}
   */
  async lessonReport(lesson) {
    return this.#call("GET", `${roomPath(lesson.slice(0, lesson.lastIndexOf(":")))}/report${queryOf({ lesson })}`);
  }

  /**
   * Starts removing the recordings and reports of a room or a lesson for good. A member narrows either.
   * @param {{ room?: string, lesson?: string, member?: string }} scope
   * @returns {Promise<Erasure>}
   */
  async erase(scope) {
    // An undefined member must be refused, and not erase everyone.
    return this.#call("POST", "erasures", Object.fromEntries(Object.entries(scope).map(([field, id]) => [field, id ?? null])));
  }

  /**
   * Whether an erasure is done, or else for whom it waits.
   * @param {string} id
   * @returns {Promise<Erasure>}
   */
  async erasure(id) {
    return this.#call("GET", `erasures/${segment("erasure", id)}`);
  }

  /**
   * Makes a link to a lesson's video. Repeat it while that is being prepared. This client's key must be a line of recordings.key.
   * @param {string} lesson
   * @param {{ttl_seconds?: number, member?: string}} [options] With `member`, it has only their time, and only them and the tutors.
   * @returns {Promise<{state: "ready" | "preparing" | "none" | "failed", url: string, expires: string}>}
   */
  async link(lesson, options = {}) {
    // JSON would drop such a member, and the video would show everyone.
    if ("member" in options && typeof options.member !== "string") throw new TypeError("member must be an ID, or be left out");
    return this.#call("POST", `lessons/${segment("lesson", lesson)}/link`, options);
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

  /** @type {Caller["call"]} */
  async #call(method, path, body) {
    const [room] = /^rooms\/[^/?]+/.exec(path) ?? [];
    if (room && method !== "GET" && /^(\/budget|\/end|\/members\/[^/]+)?$/.test(path.slice(room.length))) return this.#change(room, method, path, body);
    for (const doubted of [...this.#doubts.keys()].filter((one) => one === room || path.startsWith("rooms?"))) {
      const earlier = this.#doubts.get(doubted);
      await this.#caller.call("GET", `${doubted}?settle=true`).catch((error) => UNCHANGEABLE.includes(error.code) || Promise.reject(error));
      this.#settle(doubted, earlier);
    }
    return this.#caller.call(method, path, body);
  }

  /**
   * An earlier try of a change that fails may still land, whatever the last one was told.
   * @param {string} room its path
   * @param {string} method
   * @param {string} path
   * @param {object} [body]
   */
  async #change(room, method, path, body) {
    const earlier = this.#doubts.get(room);
    let doubted = false;
    try {
      const answer = await this.#caller.call(method, path, body, { doubted: () => (doubted = true) });
      this.#settle(room, earlier);
      return answer;
    } catch (error) {
      if (doubted) this.#doubts.set(room, error);
      throw error;
    }
  }

  /**
   * @param {string} room
   * @param {unknown} earlier its doubt when the write began that has voided it
   */
  #settle(room, earlier) {
    if (this.#doubts.get(room) === earlier) this.#doubts.delete(room);
  }
}
