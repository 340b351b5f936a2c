import { Age } from "./connections/age.js";
import { APIError, Caller, memberPath, roomPath } from "./caller.js";
import { LessonError } from "./errors.js";

/** @typedef {{urls: string[], token: string, room: string}} Standing where a member's calls go, and with what */

const WAIT_MS = 30_000;
/** @type {Record<string, string>} the SDK's names for the API's codes, where they differ */
const CODES = { unauthorized: "bad_token", no_answer: "unreachable", bad_answer: "unreachable", busy: "unavailable" };

/** A tutor's changes to other members. They are calls of the HTTP API, with the join token as the key. */
export class TutorCalls {
  /** @type {Map<string, Promise<unknown>>} settles once the last call about each member is stored, or has failed */
  #last = new Map();
  #standing;

  /** @param {() => Standing | undefined} standing */
  constructor(standing) {
    this.#standing = standing;
  }

  /**
   * Calls about one member take turns, so the last one wins even if the page awaits none. The wait for a turn counts towards a call's time.
   * @param {"PATCH" | "DELETE"} method
   * @param {string} member
   * @param {object} [body]
   * @param {string} [query] with its question mark
   */
  make(method, member, body, query = "") {
    // A page may leave right after a call, which must still be made.
    const [known, age, earlier] = [this.#standing(), new Age(), this.#last.get(member)];
    let stored = () => {};
    const turn = new Promise((resolve) => (stored = () => resolve(undefined)));
    this.#last.set(member, turn);
    const hooks = { stored, awaited: () => this.#last.get(member) !== turn };
    const call = Promise.resolve(earlier).then(() => send(this.#standing() ?? known, method, (room) => memberPath(room, member) + query, body, hooks, age));
    call.then(stored, stored);
    return call;
  }

  /** Ends the lesson, once the earlier calls are stored. */
  end() {
    const [known, age] = [this.#standing(), new Age()];
    return Promise.all(this.#last.values()).then(() => send(this.#standing() ?? known, "POST", (room) => `${roomPath(room)}/end`, undefined, {}, age));
  }
}

/**
 * @param {Standing | undefined} standing
 * @param {string} method
 * @param {(room: string) => string} pathIn
 * @param {object | undefined} body
 * @param {import("./caller.js").CallHooks} hooks
 * @param {Age} age
 */
async function send(standing, method, pathIn, body, hooks, age) {
  if (!standing) throw new LessonError("not_joined", "this needs a Lesson that has joined, and has not ended");
  try {
    await new Caller(standing.urls, standing.token, WAIT_MS, fetch, true).call(method, pathIn(standing.room), body, hooks, age);
  } catch (cause) {
    throw cause instanceof APIError ? new LessonError(CODES[cause.code] ?? cause.code, cause.message, { cause }) : cause;
  }
}
