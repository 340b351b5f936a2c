// One lane of the control channel: values in order, repeated until they are confirmed.
// It is the twin of lane.go, outbox.go and inbox.go in internal/dataplane/channel, which give the frame's layout and each limit's reason.

export const LANE_BITS = 0x0f;
const WANTS_ANSWER = 0x80;
const [CONTINUES, WITHDRAWN] = [1, 2];
const [FRAME_HEADER, FRAGMENT_HEADER, MAX_FRAME] = [8, 5, 1024];
const [WINDOW_FRAGMENTS, WINDOW_BYTES] = [256, 64 << 10];
const MAX_FRAGMENT = MAX_FRAME - FRAME_HEADER - WINDOW_FRAGMENTS / 8 - FRAGMENT_HEADER;
const [MAX_VALUE, MAX_BACKLOG, FRAGMENT_COST] = [64 << 10, 256 << 10, 64];
const [MAX_UNANSWERED, MAX_FLIGHT, MAX_URGENT_SENDS] = [12, 7000, 8];
const [REPEAT_OVER_UDP_MS, REPEAT_OVER_TCP_MS, PROBE_MS] = [40, 500, 250];
const [LONG_UNANSWERED, LATE_PROBE_MS] = [80, 400];

/** @typedef {{flags: number, data: Uint8Array}} Piece */
/** @typedef {Piece & {key: string, size: number, offset: number, sends: number, begins: boolean, confirmed: boolean}} Fragment */

/** How far one 16-bit number is ahead of another. */
const ahead = (/** @type {number} */ number, /** @type {number} */ of) => ((number - of) << 16) >> 16;

/** The least time between repeats, after so many with no answer. */
const probeMs = (/** @type {number} */ unanswered) => (unanswered < MAX_UNANSWERED ? 0 : unanswered < LONG_UNANSWERED ? PROBE_MS : LATE_PROBE_MS);

/** A frame that is being written. */
class Frame {
  bytes = new Uint8Array(MAX_FRAME);
  size = 0;

  /** @param {ArrayLike<number>} bytes each is cut to its low eight bits */
  append(bytes) {
    this.bytes.set(bytes, this.size);
    this.size += bytes.length;
  }

  /**
   * @param {number} number
   * @param {Piece} piece
   * @returns {boolean} whether it fitted
   */
  appendFragment(number, { flags, data }) {
    if (this.size + FRAGMENT_HEADER + data.length > MAX_FRAME) return false;
    this.append([flags, number >> 8, number, data.length >> 8, data.length]);
    this.append(data);
    return true;
  }
}

/** Holds values until the relay has confirmed them. */
class Outbox {
  /** @type {Fragment[]} from the first that is unconfirmed */
  queue = [];
  sent = 0;
  /** All bytes that have left. */
  offset = 0;
  #echoed = 0;
  #first = 0;
  #turn = 0;
  #sentBytes = 0;
  backlog = 0;

  /**
   * @param {string} key
   * @param {Uint8Array} value
   */
  add(key, value) {
    if (!(value instanceof Uint8Array)) throw new TypeError("the control channel takes a Uint8Array");
    if (value.length > MAX_VALUE) throw new RangeError("a value on the control channel has at most 64 KiB");
    const count = Math.max(1, Math.ceil(value.length / MAX_FRAGMENT));
    const [from, to] = this.#unsent(key);
    const freed = this.queue.slice(from, to).reduce((sum, { size }) => sum + size + FRAGMENT_COST, 0);
    const backlog = this.backlog + value.length + count * FRAGMENT_COST - freed;
    if (backlog > MAX_BACKLOG) throw new RangeError("256 KiB wait on the control channel");
    this.backlog = backlog;
    for (const earlier of this.queue.slice(0, this.sent)) {
      if (key && earlier.key === key && earlier.begins && !earlier.flags) Object.assign(earlier, { flags: WITHDRAWN, data: new Uint8Array() });
    }
    this.queue.splice(from, to - from, ...Array.from({ length: count }, (_, i) => {
      const data = new Uint8Array(value.subarray(i * MAX_FRAGMENT, (i + 1) * MAX_FRAGMENT));
      return { key, data, flags: i < count - 1 ? CONTINUES : 0, size: data.length, offset: 0, sends: 0, begins: i === 0, confirmed: false };
    }));
  }

  /**
   * Finds the key's value that has not begun to leave, or else the end of the queue.
   * @param {string} key
   */
  #unsent(key) {
    const from = key ? this.queue.findIndex((fragment, i) => i >= this.sent && fragment.key === key && fragment.begins) : -1;
    if (from < 0) return [this.queue.length, this.queue.length];
    return [from, 1 + this.queue.findIndex(({ flags }, i) => i >= from && !(flags & CONTINUES))];
  }

  get hasNew() {
    return this.sent < Math.min(this.queue.length, WINDOW_FRAGMENTS) && this.#sentBytes + this.queue[this.sent].size <= WINDOW_BYTES;
  }

  get flight() {
    return this.offset - this.#echoed;
  }

  /** @param {Fragment} fragment */
  #isLost = ({ confirmed, offset, sends }) => !confirmed && offset <= this.#echoed && sends < MAX_URGENT_SENDS;

  get hasUrgent() {
    return this.hasNew || this.queue.slice(0, this.sent).some(this.#isLost);
  }

  /**
   * Appends the lost fragments, then the new, and then any repeats.
   * @param {Frame} frame
   * @param {boolean} repeats
   */
  appendFragments(frame, repeats) {
    const before = this.offset;
    const put = (/** @type {number} */ i) => {
      const fragment = this.queue[i];
      if (!frame.appendFragment(this.#first + i, fragment)) return false;
      fragment.offset = this.offset += FRAGMENT_HEADER + fragment.data.length;
      fragment.sends++;
      return true;
    };
    for (let i = 0; i < this.sent; i++) {
      if (this.#isLost(this.queue[i]) && !put(i)) return;
    }
    while (this.hasNew && put(this.sent)) this.#sentBytes += this.queue[this.sent++].size;
    for (let i = 0; repeats && i < this.sent; i++, this.#turn++) {
      this.#turn %= this.sent;
      const { confirmed, offset } = this.queue[this.#turn];
      if (!confirmed && offset <= before && !put(this.#turn)) return;
    }
  }

  /**
   * @param {number} echo
   * @param {number} next
   * @param {Uint8Array} bitmap
   */
  confirm(echo, next, bitmap) {
    const done = ahead(next, this.#first);
    if (done < 0) return; // a later receipt has overtaken it
    const seen = (echo - this.#echoed) & 0xffff;
    if (seen <= this.flight) this.#echoed += seen;
    for (const { size } of this.queue.splice(0, done)) {
      this.#sentBytes -= size;
      this.backlog -= size + FRAGMENT_COST;
    }
    [this.#first, this.sent, this.#turn] = [next, this.sent - done, Math.max(0, this.#turn - done)];
    for (let bit = 0; bit < Math.min(8 * bitmap.length, this.sent - 1); bit++) {
      if (bitmap[bit >> 3] & (1 << (bit & 7))) this.queue[1 + bit].confirmed = true;
    }
  }
}

/** Puts fragments in order, and joins them into values. It trusts the relay to keep the limits. */
class Inbox {
  #next = 0;
  /** @type {Map<number, Piece>} */
  #early = new Map();
  /** @type {Uint8Array[]} */
  #parts = [];

  /** @param {Frame} frame */
  appendReceipt(frame) {
    const bits = [...this.#early.keys()].map((number) => ahead(number, this.#next) - 1);
    const bitmap = new Uint8Array((Math.max(-1, ...bits) >> 3) + 1);
    for (const bit of bits) bitmap[bit >> 3] |= 1 << (bit & 7);
    frame.append([this.#next >> 8, this.#next, bitmap.length]);
    frame.append(bitmap);
  }

  /**
   * @param {number} number
   * @param {Piece} arrived
   * @param {Uint8Array[]} values takes those that are now whole
   */
  add(number, arrived, values) {
    if (ahead(number, this.#next) >= 0 && !this.#early.has(number)) this.#early.set(number, arrived);
    for (let piece; (piece = this.#early.get(this.#next)); this.#next = (this.#next + 1) & 0xffff) {
      this.#early.delete(this.#next);
      if (piece.flags & WITHDRAWN) continue;
      this.#parts.push(piece.data);
      if (piece.flags & CONTINUES) continue;
      const value = new Uint8Array(this.#parts.reduce((sum, part) => sum + part.length, 0));
      this.#parts.splice(0).reduce((at, part) => (value.set(part, at), at + part.length), 0);
      values.push(value);
    }
  }
}

/** Has no clock or timer: its times are arguments, in milliseconds. */
export class Lane {
  /** Whether the path is TURN over TCP, which repairs nearly every loss by itself. */
  overTcp = false;
  #id;
  #out = new Outbox();
  #in = new Inbox();
  #owesAnswer = false;
  #unanswered = 0;
  #repeatAt = 0;
  #peersOffset = 0;

  /** @param {number} id */
  constructor(id) {
    this.#id = id;
  }

  /**
   * Queues a value, or throws a RangeError past a limit.
   * @param {Uint8Array} value
   * @param {string} [key] makes it state, which replaces the key's earlier values
   */
  send(value, key = "") {
    this.#out.add(key, value);
  }

  /** About how many bytes are unconfirmed. */
  get backlog() {
    return this.#out.backlog;
  }

  /** How many bytes have left, and how many of them the peer's last answer accounts for. */
  get progress() {
    return { sent: this.#out.offset, echoed: this.#out.offset - this.#out.flight };
  }

  /** Whether fragments may leave. Otherwise a repeat is only a probe. */
  get #hasRoom() {
    return this.#unanswered < MAX_UNANSWERED && this.#out.flight < MAX_FLIGHT;
  }

  /** When `poll` next has a frame. It may be Infinity. */
  get due() {
    if (this.#owesAnswer || (this.#hasRoom && this.#out.hasUrgent)) return 0;
    return this.#out.queue.length ? this.#repeatAt : Infinity;
  }

  /**
   * @param {number} now
   * @returns {Uint8Array<ArrayBuffer> | undefined} the next frame, if one is due
   */
  poll(now) {
    if (this.due > now) return undefined;
    const [frame, out, offset] = [new Frame(), this.#out, this.#out.offset];
    frame.append([this.#id, 0, 0, this.#peersOffset >> 8, this.#peersOffset]);
    this.#in.appendReceipt(frame);
    const repeats = out.queue.length > 0 && (this.#repeatAt <= now || (this.#hasRoom && !out.sent));
    if (this.#hasRoom) out.appendFragments(frame, repeats);
    if (repeats) this.#repeatAt = now + Math.max(this.overTcp ? REPEAT_OVER_TCP_MS : REPEAT_OVER_UDP_MS, probeMs(++this.#unanswered));
    if (repeats || out.offset > offset) frame.bytes[0] |= WANTS_ANSWER;
    frame.bytes.set([out.offset >> 8, out.offset], 1);
    this.#owesAnswer = false;
    return frame.bytes.subarray(0, frame.size);
  }

  /**
   * @param {Uint8Array} frame
   * @returns {Uint8Array[]} the values that it completes
   */
  receive(frame) {
    const word = (/** @type {number} */ at) => (frame[at] << 8) | frame[at + 1];
    let at = FRAME_HEADER + frame[7];
    this.#out.confirm(word(3), word(5), frame.subarray(FRAME_HEADER, at));
    if (this.#unanswered >= MAX_UNANSWERED) this.#repeatAt = 0;
    [this.#peersOffset, this.#unanswered] = [word(1), 0];
    this.#owesAnswer ||= Boolean(frame[0] & WANTS_ANSWER);
    /** @type {Uint8Array[]} */
    const values = [];
    while (at < frame.length) {
      const end = at + FRAGMENT_HEADER + word(at + 3);
      this.#in.add(word(at + 1), { flags: frame[at], data: frame.subarray(at + FRAGMENT_HEADER, end) }, values);
      at = end;
    }
    return values;
  }
}
