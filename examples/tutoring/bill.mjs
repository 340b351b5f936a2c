// What the students of one booking owe.

import { peopleOf } from "./booking.mjs";

/** @import { Attendance, WebhookEvent } from "@brightbay/brightrelay/server" */
/** @import { Booking } from "./booking.mjs" */
/** @typedef {{from: number, until: number, estimated?: boolean}} Span in seconds from 1970 */

const CENTS_AN_HOUR = 3600;

const sum = (/** @type {number[]} */ numbers) => numbers.reduce((a, b) => a + b, 0);

/** For a shell. */
const quoted = (/** @type {string} */ text) => `'${text.replaceAll("'", "'\\''")}'`;

/** @type {(a: Span, b: Span) => number} */
const overlap = (a, b) => Math.max(0, Math.min(a.until, b.until) - Math.max(a.from, b.from));

/** @type {(attendance: Attendance | undefined, member: string) => Span[]} */
const spansOf = (attendance, member) => (attendance?.members.find(({ id }) => id === member)?.stays ?? [])
  .map(({ from, until, estimated, ongoing }) => ({ from: Date.parse(from) / 1000, until: Date.parse(until) / 1000, estimated: estimated || ongoing }));

/** A bill depends only on the set of its events, so neither their order nor a repeat can change it. */
export class Bill {
  #booking;
  /** @type {Map<string, WebhookEvent>} */
  #events = new Map();
  /** @type {Attendance[]} as last read from each earlier cluster */
  #lastRead = [];

  /** @param {Booking} booking */
  constructor(booking) {
    this.#booking = booking;
  }

  /** @param {WebhookEvent} event */
  has({ id }) {
    return this.#events.has(id);
  }

  /** @param {Attendance} attendance */
  covers({ members }) {
    return members.every(({ id, stays }) => stays.every((stay) => this.#stays(id).some(({ from }) => from === Date.parse(stay.from) / 1000)));
  }

  /**
   * Bills the stays for which a cluster that was lost sent no event.
   * @param {Attendance} attendance
   */
  addLastRead(attendance) {
    this.#lastRead.push(attendance);
  }

  /** Whether a lesson began of which no stay is known. */
  get lacksALesson() {
    const stays = peopleOf(this.#booking).flatMap(({ id }) => this.#stays(id));
    const starts = [...this.#events.values()].filter(({ type }) => type === "lesson.started");
    return starts.some(({ timestamp }) => !stays.some(({ from }) => from === Date.parse(timestamp) / 1000));
  }

  /**
   * @param {WebhookEvent} event
   * @returns {boolean} whether there is a new bill to print
   */
  add(event) {
    const before = this.text();
    if (!this.has(event)) this.#events.set(event.id, event);
    return this.text() !== before;
  }

  /** Each student pays for their time with the tutor. It is empty until a lesson has ended. */
  text() {
    if (this.#data("lesson.ended").length + this.#lastRead.length === 0) return "";
    const { room, subject, tutor, students } = this.#booking;
    const taught = this.#stays(tutor.id);
    const lines = [`Bill for ${subject} (${room})`, `  Tutor ${tutor.name}: ${Math.round(sum(taught.map(({ from, until }) => until - from)))} s`];
    for (const { id, name } of students) {
      const seconds = Math.round(sum(this.#stays(id).flatMap((stay) => taught.map((span) => overlap(stay, span)))));
      const cents = Math.round((seconds * CENTS_AN_HOUR) / 3600);
      lines.push(`  Student ${name}: ${seconds} s, $${(cents / 100).toFixed(2)}`);
    }
    const location = this.#data("recording.ready")[0]?.location;
    lines.push(`  Recording: ${location ?? "not announced"}`);
    const [archive, rest] = location?.split(`/rooms/${room}`) ?? [];
    // A booking has several lessons if all left and came back, or the cluster was started again.
    const lessons = [...new Set([...this.#events.values()].flatMap(({ data }) => data.lesson ?? []))].sort();
    for (const [i, lesson] of rest === undefined ? [] : (lessons.length > 0 ? lessons : [""]).entries()) {
      // A parent's video has only their child and the tutor.
      for (const { id, name } of students.filter(({ id }) => this.#stays(id).length > 0)) {
        const options = `--archive ${quoted(archive)}${lesson && ` --lesson ${lesson}`} --member ${id}`;
        lines.push(`  Export for ${name}: bin/brightrelay recordings export ${options} ${room} ${room}-${id}${i ? `-${i + 1}` : ""}.mp4`);
      }
    }
    if (peopleOf(this.#booking).some(({ id }) => this.#stays(id).some(({ estimated }) => estimated))) lines.push("  Some of this time is estimated.");
    return lines.join("\n");
  }

  /** @param {string} type */
  #data(type) {
    return [...this.#events.values()].filter((event) => event.type === type).map(({ data }) => data);
  }

  /**
   * A booking can have several lessons, and a lesson a further `lesson.ended`. Each stay is in exactly one, so they add up.
   * @param {string} member
   * @returns {Span[]}
   */
  #stays(member) {
    const billed = this.#data("lesson.ended").flatMap(({ attendance }) => spansOf(attendance, member));
    const read = this.#lastRead.flatMap((attendance) => spansOf(attendance, member));
    return [...billed, ...read.filter((span) => !billed.some(({ from }) => from === span.from))];
  }
}
