// What the students of one booking owe.

/** @import { WebhookEvent } from "@brightbay/brightrelay/server" */
/** @import { Booking } from "./booking.mjs" */
/** @typedef {{from: number, until: number}} Span in seconds from 1970 */

const CENTS_AN_HOUR = 3600;

const sum = (/** @type {number[]} */ numbers) => numbers.reduce((a, b) => a + b, 0);

/** @type {(a: Span, b: Span) => number} */
const overlap = (a, b) => Math.max(0, Math.min(a.until, b.until) - Math.max(a.from, b.from));

/** A bill depends only on the set of its events, so neither their order nor a repeat can change it. */
export class Bill {
  #booking;
  /** @type {Map<string, WebhookEvent>} */
  #events = new Map();

  /** @param {Booking} booking */
  constructor(booking) {
    this.#booking = booking;
  }

  /**
   * @param {WebhookEvent} event
   * @returns {boolean} whether there is a new bill to print
   */
  add(event) {
    const before = this.text();
    this.#events.set(event.id, event);
    return this.text() !== before;
  }

  /** Each student pays for their time with the tutor. It is empty until a lesson has ended. */
  text() {
    if (this.#data("lesson.ended").length === 0) return "";
    const { room, subject, tutor, students } = this.#booking;
    const taught = this.#stays(tutor.id);
    const lines = [`Bill for ${subject} (${room})`, `  Tutor ${tutor.name}: ${Math.round(sum(taught.map(({ from, until }) => until - from)))} s`];
    for (const { id, name } of students) {
      const seconds = Math.round(sum(this.#stays(id).flatMap((stay) => taught.map((span) => overlap(stay, span)))));
      const cents = Math.round((seconds * CENTS_AN_HOUR) / 3600);
      lines.push(`  Student ${name}: ${seconds} s, $${(cents / 100).toFixed(2)}`);
    }
    lines.push(`  Recording: ${this.#data("recording.ready")[0]?.location ?? "not ready yet"}`);
    return lines.join("\n");
  }

  /** @param {string} type */
  #data(type) {
    return [...this.#events.values()].filter((event) => event.type === type).map(({ data }) => data);
  }

  /**
   * If all leave and come back, the room has another `lesson.ended`. Each stay is in exactly one.
   * @param {string} member
   * @returns {Span[]}
   */
  #stays(member) {
    return this.#data("lesson.ended")
      .flatMap(({ attendance }) => attendance?.members.find(({ id }) => id === member)?.stays ?? [])
      .map(({ from, until }) => ({ from: Date.parse(from) / 1000, until: Date.parse(until) / 1000 }));
  }
}
