// Raised hands: messages with the topic "hand", whose data is "up", "down", or a tutor's "lower".

import { find } from "./dom.js";

/** @import { Lesson } from "../sdk/index.js" */

/** A raised hand is repeated, and lapses unless it is. So it comes right after a reload, a wait or a change of device too. */
const [REPEAT_MS, LAPSE_MS] = [2000, 20_000];

/** It fires `change` when one goes up or down. */
export class Hands extends EventTarget {
  /** @type {Map<string, number>} when each was last said to be up, by id, in the order in which they went up */
  raised = new Map();
  #lesson;
  #button = find("#hand", HTMLButtonElement);

  /** @param {Lesson} lesson */
  constructor(lesson) {
    super();
    this.#lesson = lesson;
    this.#button.addEventListener("click", () => this.#setOwn(!this.raised.has(lesson.me.id)));
    lesson.on("message", ({ from, topic, data }) => {
      if (topic !== "hand") return;
      if (data !== "lower") this.#set(from, data === "up");
      else if (lesson.people.some(({ id, role }) => id === from && role === "tutor")) this.#setOwn(false);
    });
    lesson.on("joined", () => this.#repeat());
    lesson.on("left", ({ id }) => this.#set(id, false));
    lesson.on("changed", ({ id, waiting }) => {
      this.#button.hidden = lesson.me.role !== "student" || lesson.me.waiting || !lesson.me.id;
      if (waiting) this.#set(id, false);
      if (this.#button.hidden) this.#set(lesson.me.id, false);
    });
    setInterval(() => this.#repeat(), REPEAT_MS);
  }

  /** @param {string} id for a tutor: whose to take down */
  lower(id) {
    this.#send("lower", [id]);
  }

  #repeat() {
    if (this.raised.has(this.#lesson.me.id)) this.#setOwn(true);
    for (const [id, at] of this.raised) if (performance.now() - at > LAPSE_MS) this.#set(id, false);
  }

  /** @param {boolean} up */
  #setOwn(up) {
    this.#set(this.#lesson.me.id, up);
    this.#send(up ? "up" : "down");
  }

  /**
   * @param {string} id
   * @param {boolean} up
   */
  #set(id, up) {
    const changed = this.raised.has(id) !== up;
    if (up) this.raised.set(id, performance.now());
    else this.raised.delete(id);
    if (!changed) return;
    this.#button.ariaPressed = String(this.#button.classList.toggle("is-on", this.raised.has(this.#lesson.me.id)));
    this.dispatchEvent(new Event("change"));
  }

  /**
   * @param {string} data
   * @param {string[]} [to]
   */
  #send(data, to) {
    this.#lesson.send(data, { topic: "hand", to }).catch(() => {}); // a repeat or a lapse makes up for it
  }
}
