/** @import { Person } from "../sdk/index.js" */

/** Each change of the large tile costs a keyframe, and a cough is not worth one. */
const SPEAKS_FOR_MS = 1000;
const HOLDS_FOR_MS = 3000;

/** Chooses whom to show large: whoever last spoke for a while, and at first the tutor. */
export class Speaker {
  /** @type {Person | undefined} */
  #shown;
  #shownAt = -Infinity;
  /** @type {WeakMap<Person, number>} */
  #speakingSince = new WeakMap();

  /**
   * @param {Person[]} people the others who have a tile
   * @param {number} now
   */
  choose(people, now) {
    for (const person of people) {
      if (!person.speaking || person.role === "assistant") this.#speakingSince.delete(person); // it has no picture to enlarge
      else if (!this.#speakingSince.has(person)) this.#speakingSince.set(person, now);
    }
    if (this.#shown && !people.includes(this.#shown)) [this.#shown, this.#shownAt] = [undefined, -Infinity];
    const next = people.find((person) => now - (this.#speakingSince.get(person) ?? now) >= SPEAKS_FOR_MS);
    if (next && !this.#shown?.speaking && now - this.#shownAt >= HOLDS_FOR_MS) [this.#shown, this.#shownAt] = [next, now];
    return this.#shown ?? people.find(({ role }) => role === "tutor");
  }
}
