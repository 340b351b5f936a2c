// The page's part in lessons' messages. internal/control/message explains the protocol, and has this file's twin.

import { LessonError } from "../errors.js";
import { AGES, AUDIENCE, DELIVERY, OUTCOME, OWN_AGE, POST, Reader, RECEIPT, REPOST, RESUME, toBytes, write } from "./wire.js";

/** @typedef {{from: string, topic: string, data: string | Uint8Array<ArrayBuffer>}} LessonMessage `from` is a member's id */
/** @typedef {string | ArrayBuffer | ArrayBufferView} MessageData */
/** @typedef {{to?: string | readonly string[], topic?: string}} SendOptions */
/** @typedef {{send: (value: Uint8Array) => boolean}} Uplink takes values to one relay, but none while too much waits */
/**
 * @typedef {object} Pending
 * @property {number} seq
 * @property {import("./wire.js").Field[]} body
 * @property {number} size
 * @property {number} expires
 * @property {(failure?: LessonError) => void} done
 */

const MAX_DATA = 32 * 1024;
const MAX_NAME = 128;
const MAX_RECIPIENTS = 14;
const MAX_PENDING = 8192;
const MAX_PENDING_BYTES = 2 * 1024 * 1024;
const LIFETIME_MS = 30_000;
const AGE_STEP_MS = 20;

/** @type {Record<string, string>} */
const REASONS = {
  forbidden: "a member who waits sends no messages",
  too_large: "a message has at most 32 KiB",
  backlog: "8,192 messages or 2 MiB are not yet confirmed",
  timeout: "the message was not confirmed within 30 s",
  ended: "the lesson ended before the message was confirmed",
};

/** Call `flush` after each other method, and every 100 ms or so. */
export class Endpoint {
  /** @type {Pending[]} by seq */
  #pending = [];
  #pendingBytes = 0;
  #seq = 0;
  /** @type {Uplink | undefined} */
  #uplink;
  /** The last seq that the uplink has taken. */
  #posted = 0;
  /** It has taken the value of `#resume`. */
  #resumed = false;
  /** An uplink has done so before. */
  #again = false;
  /** As a relay last gave it. */
  #audience = new Uint8Array();
  /** The highest heard of. */
  #epoch = 0;
  /** @type {Map<string, {from: string, client: number, seq: number, at: number}>} the last of each client of each member */
  #received = new Map();
  /** @type {{numbers: number[], to: Uplink, nudge?: number} | undefined} that is due, with the last number first. A nudge asks for the page's own age */
  #receipt;
  #deliver;
  #clock;

  /**
   * @param {(message: LessonMessage) => void} deliver
   * @param {() => number} clock in milliseconds, from no later than the first dial
   */
  constructor(deliver, clock) {
    this.#deliver = deliver;
    this.#clock = clock;
  }

  /**
   * @param {MessageData} data
   * @param {SendOptions} [options]
   * @returns {Promise<void>}
   */
  async send(data, options = {}) {
    const [bytes, { to, topic }] = [copyOf(data), checked(options)];
    if (to?.length === 0) return;
    if (this.#pending.length >= MAX_PENDING || this.#pendingBytes + bytes.length > MAX_PENDING_BYTES) throw failure("backlog");
    this.#pendingBytes += bytes.length;
    return new Promise((resolve, reject) => {
      this.#pending.push({
        seq: ++this.#seq, body: [to ?? [], topic, Number(typeof data === "string"), bytes], size: bytes.length,
        expires: this.#clock() + LIFETIME_MS, done: (error) => (error ? reject(error) : resolve()),
      });
    });
  }

  /** @param {Uplink} [owner] to the relay that carries the lesson */
  flush(owner) {
    this.#expire();
    const due = this.#receipt;
    if (due?.nudge && due.to.send(write(OWN_AGE, this.#epoch, due.nudge, Math.floor(this.#clock()) + 1))) due.nudge = 0;
    if (due && !due.nudge && due.to.send(write(RECEIPT, this.#epoch, ...due.numbers))) this.#receipt = undefined;
    if (owner !== this.#uplink) [this.#uplink, this.#posted, this.#resumed] = [owner, 0, false];
    if (!owner || !(this.#resumed ||= this.#resume(owner))) return;
    for (let i = this.#pending.findLastIndex(({ seq }) => seq <= this.#posted) + 1; i < this.#pending.length; i++) {
      const { seq, body } = this.#pending[i];
      if (!owner.send(write(POST, seq, this.#pending[i - 1]?.seq ?? 0, ...body))) return;
      this.#posted = seq;
    }
  }

  /**
   * @param {Uplink} from any relay's
   * @param {number} epoch the highest in any route that the page has read
   * @param {Uint8Array} value
   */
  receive(from, epoch, value) {
    const reader = new Reader(value);
    const kind = reader.number();
    const member = kind === DELIVERY ? reader.text() : "";
    const [sentAt, number] = [reader.number(), reader.number()];
    const take = this.#read(kind, member, number, reader);
    // A former owner may not have heard of a removal.
    if (!take || reader.short || sentAt < Math.max(epoch, this.#epoch)) return;
    if (sentAt !== this.#epoch || (number && from !== this.#receipt?.to)) this.#receipt = undefined;
    this.#epoch = sentAt;
    if (number) (this.#receipt ??= { numbers: [], to: from }).numbers.unshift(number);
    this.#expire();
    take();
  }

  /** Rejects all that has had no outcome. */
  close() {
    for (const { done } of this.#pending.splice(0)) done(failure("ended"));
  }

  /**
   * Tells a relay whom the pending messages are for, how old they are, and which of the others' it need not send again.
   * @param {Uplink} owner
   */
  #resume(owner) {
    const has = [...this.#received.values()].flatMap(({ from, client, seq, at }) => (this.#clock() - at < LIFETIME_MS ? [from, client, seq] : []));
    if (this.#pending.length === 0) this.#audience = new Uint8Array();
    const done = (this.#epoch === 0 || owner.send(write(RESUME, this.#audience, ...has))) &&
      (!this.#again || this.#seq === 0 || owner.send(this.#ages()));
    this.#again ||= done;
    return done;
  }

  /** Of very many messages, those that were sent close together share the age of the last. */
  #ages() {
    const step = (/** @type {number} */ i) => (this.#pending.length > LIFETIME_MS / AGE_STEP_MS ? Math.floor(this.#pending[i]?.expires / AGE_STEP_MS) : i);
    const age = (/** @type {number} */ expires) => Math.max(0, Math.floor(this.#clock() + LIFETIME_MS - expires));
    return write(AGES, ...this.#pending.flatMap(({ seq, expires }, i) => (step(i) === step(i + 1) ? [] : [seq, age(expires)])));
  }

  /**
   * @param {number} kind
   * @param {string} from
   * @param {number} number
   * @param {Reader} reader
   * @returns {(() => void) | undefined} what the value asks for
   */
  #read(kind, from, number, reader) {
    switch (kind) {
      case DELIVERY: {
        const [client, seq, topic] = [reader.number(), reader.number(), reader.text()];
        const data = reader.number() ? reader.text() : reader.bytes();
        return () => {
          const stream = `${from}/${client}`;
          if (seq <= (this.#received.get(stream)?.seq ?? 0)) return;
          this.#received.set(stream, { from, client, seq, at: this.#clock() });
          this.#deliver({ from, topic, data });
        };
      }
      case OUTCOME: {
        const [seq, code, members] = [reader.number(), reader.text(), reader.list()];
        if (seq === 0) return () => this.#receipt && (this.#receipt.nudge = number);
        return () => this.#settle(seq, code ? failure(code, members) : undefined);
      }
      case REPOST:
        if (reader.hasMore && reader.number() === 1) return () => (this.#resumed = false); // the relay has the posts, and wants their ages
        return () => ([this.#posted, this.#resumed] = [0, false]);
      case AUDIENCE: {
        const audience = reader.bytes();
        return () => (this.#audience = audience);
      }
    }
  }

  #expire() {
    while (this.#pending[0]?.expires <= this.#clock()) this.#settle(this.#pending[0].seq, failure("timeout"));
  }

  /**
   * @param {number} seq
   * @param {LessonError} [error]
   */
  #settle(seq, error) {
    const index = this.#pending.findIndex((pending) => pending.seq === seq);
    if (index < 0) return;
    const [{ size, done }] = this.#pending.splice(index, 1);
    this.#pendingBytes -= size;
    done(error);
  }
}

/**
 * @param {string} code
 * @param {string[]} [members]
 */
function failure(code, members) {
  if (code === "undelivered") return new LessonError(code, `the message may not have reached ${members?.join(", ")}`, { members });
  return new LessonError(code, REASONS[code] ?? "the relay refused the message");
}

/**
 * The page may use its buffer again at once.
 * @param {MessageData} data
 */
function copyOf(data) {
  let bytes;
  if (isText(data)) bytes = toBytes(data.slice(0, MAX_DATA + 1));
  else if (ArrayBuffer.isView(data)) bytes = new Uint8Array(data.buffer, data.byteOffset, data.byteLength);
  else if (data instanceof ArrayBuffer) bytes = new Uint8Array(data);
  else throw new LessonError("invalid", "a message is well-formed text, an ArrayBuffer or a view of one: use JSON.stringify for anything else");
  if (bytes.length > MAX_DATA) throw failure("too_large");
  return bytes.slice();
}

/**
 * A misspelt or misplaced `to` must not send a private message to the whole room.
 * @param {SendOptions} options
 */
function checked(options) {
  const isName = (/** @type {unknown} */ name) => isText(name) && toBytes(name).length <= MAX_NAME;
  if (Object.prototype.toString.call(options) !== "[object Object]" || Object.keys(options).some((key) => key !== "to" && key !== "topic")) {
    throw new LessonError("invalid", "a message's options are {to, topic}");
  }
  const [to, topic] = [options.to === undefined ? undefined : [options.to].flat(), options.topic ?? ""];
  if (!isName(topic)) throw new LessonError("invalid", `a topic is text of at most ${MAX_NAME} bytes`);
  if (to && (to.length > MAX_RECIPIENTS || !to.every(isName))) throw new LessonError("invalid", `\`to\` lists the ids of at most ${MAX_RECIPIENTS} members`);
  return { to, topic };
}

/**
 * Half a surrogate pair has no UTF-8, and would arrive changed.
 * @param {unknown} value
 * @returns {value is string}
 */
function isText(value) {
  return typeof value === "string" && !/\p{Surrogate}/u.test(value);
}
