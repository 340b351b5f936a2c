// The bookings and their bills, which outlast a restart.

import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { Bill } from "./bill.mjs";
import { fingerprint, isOver, peopleOf, roomFor } from "./booking.mjs";
import { Records } from "./records.mjs";

/** @import { API, Attendance, WebhookEvent } from "@brightbay/brightrelay/server" */
/** @import { Booking } from "./booking.mjs" */

const LOOK_EVERY_MS = 100;

export class School {
  /** @type {Map<string, {booking: Booking, member: string}>} by secret, which stands in for a login */
  invitations = new Map();
  /** @type {Map<string, Promise<Booking>>} by fingerprint */
  #booked = new Map();
  /** @type {Map<string, Bill>} by room */
  #bills = new Map();
  /** @type {Set<string>} those that the cluster has */
  #rooms = new Set();
  /** @type {Records<Booking>} */
  #bookings;
  /** @type {Records<WebhookEvent>} */
  #events;
  /** @type {Records<{room: string, attendance: Attendance}>} the last that was read of each room in each cluster */
  #attendance;
  #opened = Date.now();
  #api;
  #print;

  /** @param {{api: Pick<API, "putRoom" | "attendance" | "deleteRoom">, directory: string, print: (bill: string) => void}} options */
  constructor({ api, directory, print }) {
    this.#api = api;
    this.#print = print;
    this.#bookings = new Records(join(directory, "bookings"));
    this.#events = new Records(join(directory, "events"));
    this.#attendance = new Records(join(directory, "attendance"));
  }

  /** Prints the earlier bills. A `dev` cluster starts empty, so this also makes the rooms that are still needed. */
  async open() {
    for (const booking of await this.#bookings.load()) {
      this.#booked.set(fingerprint(booking), Promise.resolve(booking));
      this.#enter(booking);
      if (isOver(booking)) continue;
      await this.#api.putRoom(booking.room, roomFor(booking));
      this.#rooms.add(booking.room);
    }
    for (const event of await this.#events.load()) this.#bills.get(event.data.room)?.add(event);
    for (const { room, attendance } of await this.#attendance.load()) this.#bills.get(room)?.addLastRead(attendance);
    for (const [room, bill] of this.#bills) {
      if (bill.text()) this.#print(bill.text());
      if (bill.lacksALesson) this.#print(`A lesson in ${room} is not billed, since its cluster was lost just as it began.`);
    }
  }

  /** A `dev` cluster that is killed takes its attendance along. A real one keeps it, and needs none of this. */
  async saveAttendance() {
    for (const room of this.#rooms) {
      const attendance = await this.#attendanceOf(room);
      if (attendance && !this.#bills.get(room)?.covers(attendance)) await this.#attendance.add({ room, attendance }, `${this.#opened}-${room}`);
    }
  }

  /** Ends the running lessons and waits for their bills, which would go with a `dev` cluster. */
  async close() {
    const ended = [];
    for (const room of this.#rooms) {
      const attendance = await this.#attendanceOf(room);
      if (!attendance) continue;
      ended.push({ room, attendance });
      await this.#api.deleteRoom(room);
    }
    while (!ended.every(({ room, attendance }) => this.#bills.get(room)?.covers(attendance))) await sleep(LOOK_EVERY_MS);
  }

  /**
   * The same lesson is booked once, whether a button is pressed twice or an answer is lost.
   * @param {Booking} booking
   */
  book(booking) {
    const key = fingerprint(booking);
    const booked = this.#booked.get(key) ?? this.#bookAnew(booking).catch((error) => {
      this.#booked.delete(key);
      throw error;
    });
    this.#booked.set(key, booked);
    return booked;
  }

  /** @param {WebhookEvent} event */
  async receive(event) {
    const bill = this.#bills.get(event.data.room);
    if (!bill || bill.has(event)) return;
    await this.#events.add(event);
    if (bill.add(event)) this.#print(bill.text());
  }

  /**
   * There is none if the room has been deleted, or has expired.
   * @param {string} room
   */
  #attendanceOf(room) {
    return this.#api.attendance(room).catch((error) => (error.code === "not_found" ? undefined : Promise.reject(error)));
  }

  /** @param {Booking} booking */
  async #bookAnew(booking) {
    await this.#api.putRoom(booking.room, roomFor(booking));
    await this.#bookings.add(booking);
    this.#enter(booking);
    this.#rooms.add(booking.room);
    return booking;
  }

  /** @param {Booking} booking */
  #enter(booking) {
    this.#bills.set(booking.room, new Bill(booking));
    for (const { id, secret } of peopleOf(booking)) this.invitations.set(secret, { booking, member: id });
  }
}
