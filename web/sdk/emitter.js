import { reportUncaught } from "./portable.js";

/**
 * Typed events. A listener that throws is reported, and disturbs nothing else.
 * @template Events
 */
export class Emitter {
  /** @type {Set<{name: string, listener: (detail: any) => void}>} */
  #listeners = new Set();

  /**
   * @template {keyof Events & string} Name
   * @param {Name} name
   * @param {(detail: Events[Name]) => void} listener
   * @returns {() => void} removes the listener
   */
  on(name, listener) {
    const entry = { name, listener };
    this.#listeners.add(entry);
    return () => void this.#listeners.delete(entry);
  }

  /**
   * @protected
   * @template {keyof Events & string} Name
   * @param {Name} name
   * @param {Events[Name]} detail
   */
  emit(name, detail) {
    for (const entry of [...this.#listeners]) {
      try {
        if (entry.name === name && this.#listeners.has(entry)) entry.listener(detail);
      } catch (error) {
        reportUncaught(error);
      }
    }
  }
}
