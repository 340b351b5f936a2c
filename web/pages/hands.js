// Raised hands: messages with the topic "hand", whose data is "up", "down", or a tutor's "lower".
// Before each "up", one with the topic "hand-age" has the milliseconds for which it has been up, so that all agree on the order.

import { find } from "./dom.js";
import { load, save } from "./saved.js";

/** @import { Lesson } from "../sdk/index.js" */

/** A raised hand is repeated, and lapses unless it is. So it comes right after a reload, a wait or a change of device too. */
const [REPEAT_MS, LAPSE_MS] = [2000, 20_000];
/** Another link in this tab is another lesson. */
const SAVED = `hand ${location.hash}`;

/** It fires `change` when one goes up or down. */
export class Hands extends EventTarget {
  /** @type {Map<string, {since: number, age: number, heard: number}>} by id: when it went up, its age as last told, and when that was */
  raised = new Map();
  /** When our own went up, by the wall clock, which outlasts a reload. It is 0 while down. */
  #since = load(SAVED, 0);
  #lesson;
  #button = find("#hand", HTMLButtonElement);

  /** @param {Lesson} lesson */
  constructor(lesson) {
    super();
    this.#lesson = lesson;
    this.#button.addEventListener("click", () => this.#setOwn(!this.raised.has(lesson.me.id)));
    lesson.on("message", ({ from, topic, data }) => {
      if (topic === "hand-age" && /^\d{1,9}$/.test(String(data))) this.#set(from, true, Number(data));
      if (topic !== "hand") return;
      if (data !== "lower") this.#set(from, data === "up");
      else if (lesson.people.some(({ id, role }) => id === from && role === "tutor")) this.#setOwn(false);
    });
    lesson.on("joined", () => this.#repeat());
    lesson.on("left", ({ id }) => this.#set(id, false));
    lesson.on("changed", ({ id, waiting }) => {
      this.#button.hidden = lesson.me.role !== "student" || lesson.me.waiting || !lesson.me.id;
      if (waiting) this.#set(id, false);
      if (!lesson.me.id || !this.#since) return;
      if (this.#button.hidden || !this.raised.has(lesson.me.id)) this.#setOwn(!this.#button.hidden);
    });
    lesson.on("ended", ({ code }) => code === "page_hidden" || this.forget());
    setInterval(() => this.#repeat(), REPEAT_MS);
  }

  /** The ids, in the order in which their hands went up. */
  get queue() {
    return [...this.raised].sort(([, a], [, b]) => a.since - b.since).map(([id]) => id);
  }

  /** Keeps our own hand from going up again at the next join. */
  forget() {
    save(SAVED, (this.#since = 0));
  }

  /** @param {string} id for a tutor: whose to take down */
  lower(id) {
    this.#send("lower", { to: [id] });
  }

  #repeat() {
    if (this.raised.has(this.#lesson.me.id)) this.#setOwn(this.#since > 0);
    for (const [id, { heard }] of this.raised) if (performance.now() - heard > LAPSE_MS) this.#set(id, false);
  }

  /** @param {boolean} up */
  #setOwn(up) {
    save(SAVED, (this.#since = up ? this.#since || Date.now() : 0));
    const age = Math.max(0, Date.now() - this.#since);
    this.#set(this.#lesson.me.id, up, age);
    if (up) this.#send(String(age), { topic: "hand-age" });
    this.#send(up ? "up" : "down");
  }

  /**
   * @param {string} id
   * @param {boolean} up
   * @param {number} [age]
   */
  #set(id, up, age) {
    const [before, known, heard] = [this.queue.join(), this.raised.get(id), performance.now()];
    if (!up) this.raised.delete(id);
    else if (age === undefined) this.raised.set(id, { since: heard, age: 0, ...known, heard });
    // The least delayed message dates it best. An age that falls is of a hand that went up anew.
    else this.raised.set(id, { since: Math.min(heard - age, known && age >= known.age ? known.since : Infinity), age, heard });
    if (this.queue.join() === before) return;
    this.#button.ariaPressed = String(this.#button.classList.toggle("is-on", this.raised.has(this.#lesson.me.id)));
    this.dispatchEvent(new Event("change"));
  }

  /**
   * @param {string} data
   * @param {{topic?: string, to?: string[]}} [options]
   */
  #send(data, options) {
    this.#lesson.send(data, { topic: "hand", ...options }).catch(() => {}); // a repeat or a lapse makes up for it
  }
}
