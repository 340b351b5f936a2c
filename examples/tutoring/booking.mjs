// A scheduled lesson, and the room that holds it.

import { randomUUID } from "node:crypto";
import { HTTPError } from "./http.mjs";

/** @typedef {{id: string, name: string, role: "tutor" | "student", secret: string}} Person */
/** @typedef {{room: string, subject: string, starts: string, ends: string, tutor: Person, students: Person[]}} Booking */

const MINUTE_MS = 60_000;
const OPENS_EARLY_MS = 10 * MINUTE_MS;
const MAX_MINUTES = 240;
/** A room has eight seats. */
const MAX_STUDENTS = 7;

/**
 * @param {string} what
 * @param {unknown} value
 */
function line(what, value) {
  const text = typeof value === "string" ? value.normalize().replace(/[\t\p{Zs}]+/gu, " ").trim() : ""; // a name from a spreadsheet has tabs
  // Control characters could rewrite the terminal that shows the bill.
  if (!/^[^\p{Cc}\p{Cs}]{0,100}$/u.test(text)) throw new HTTPError(400, `${what} must be one line of 1 to 100 characters.`);
  if (!/[^\s\p{Default_Ignorable_Code_Point}\u2800]/u.test(text)) throw new HTTPError(400, `${what} must have a visible character.`);
  return text;
}

/**
 * Checks what the form sent. Names are only shown: ids are the application's own.
 * @param {Record<string, unknown>} form
 * @returns {Booking}
 */
export function parseBooking({ subject, starts, minutes, tutor, students }) {
  const from = typeof starts === "string" && /T.*(Z|[+-]\d\d:\d\d)$/.test(starts) ? Date.parse(starts) : NaN;
  if (Number.isNaN(from)) throw new HTTPError(400, "The start must be a time such as 2030-01-01T16:00:00Z.");
  if (typeof minutes !== "number" || minutes < 1 || minutes > MAX_MINUTES) throw new HTTPError(400, `A lesson takes 1 to ${MAX_MINUTES} minutes.`);
  const until = from + minutes * MINUTE_MS;
  if (until <= Date.now()) throw new HTTPError(400, "That lesson would already be over.");
  if (!Array.isArray(students) || students.length < 1 || students.length > MAX_STUDENTS) {
    throw new HTTPError(400, `A lesson has 1 to ${MAX_STUDENTS} students.`);
  }
  const names = students.map((name) => line("A student's name", name));
  const twice = names.find((name, i) => names.indexOf(name) < i);
  if (twice) throw new HTTPError(400, `${twice} is listed twice. If they are two students, add an initial.`);
  return {
    room: `lesson-${randomUUID()}`,
    subject: line("The subject", subject),
    starts: new Date(from).toJSON(),
    ends: new Date(until).toJSON(),
    tutor: { id: "tutor", name: line("The tutor's name", tutor), role: "tutor", secret: randomUUID() },
    students: names.map((name, i) => ({ id: `student-${i + 1}`, name, role: "student", secret: randomUUID() })),
  };
}

export const peopleOf = (/** @type {Booking} */ { tutor, students }) => [tutor, ...students];

export const isOver = (/** @type {Booking} */ { ends }) => Date.parse(ends) <= Date.now();

/**
 * It is equal for two bookings of the same lesson.
 * @param {Booking} booking
 */
export function fingerprint({ subject, starts, ends, tutor, students }) {
  return JSON.stringify([subject, starts, ends, tutor.name, students.map(({ name }) => name).sort()]);
}

/**
 * The relays enforce all of this, whatever a page does.
 * @param {Booking} booking
 * @returns {import("@brightbay/brightrelay/server").RoomChange}
 */
export function roomFor(booking) {
  return {
    opens: new Date(Date.parse(booking.starts) - OPENS_EARLY_MS),
    closes: booking.ends,
    needs_tutor: true,
    record: true,
    members: peopleOf(booking).map(({ id, name, role }) => ({ id, name, role, waiting: role === "student" })),
  };
}
