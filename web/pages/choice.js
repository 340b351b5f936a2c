import { load, save } from "./saved.js";

/** @import { Lesson } from "../sdk/index.js" */

/** What the person has chosen for a device. The buttons, the lists and the next load of the page go by this, and not by what is open. */
export class Choice extends EventTarget {
  /** It is on, or starting. */
  on = false;
  /** The device that they picked, or "" for the default. */
  id = "";
  #calls = 0;
  #lesson;
  #device;
  #report;

  /**
   * @param {Lesson} lesson
   * @param {"microphone" | "camera" | "screen"} device
   * @param {(error: unknown) => void} report
   */
  constructor(lesson, device, report) {
    super();
    this.#lesson = lesson;
    this.#device = device;
    this.#report = report;
    lesson.on("changed", ({ self }) => self && this.#settle());
  }

  get starting() {
    return this.on && !this.#lesson.devices[this.#device];
  }

  /**
   * Does what they chose before a reload. A first visit starts with the device on.
   * @param {Promise<unknown>} ready until then it is only shown as starting
   */
  async resume(ready) {
    const { on, id } = load(this.#device, { on: true, id: "" }, { on: false, id: "" });
    this.#ask(false); // or the id would switch it on
    this.pick(id);
    if (!on) return;
    this.on = true;
    this.#calls++;
    this.#tell();
    await ready;
    this.#calls--;
    this.switch(this.on);
  }

  /** @param {boolean} on */
  switch(on) {
    this.on = on;
    this.#ask(on);
  }

  /** @param {string} id */
  pick(id) {
    const before = this.id;
    this.id = id;
    this.#ask(id, () => this.id === id && (this.id = before));
  }

  /**
   * @param {boolean | string} source
   * @param {() => void} [undo]
   */
  async #ask(source, undo) {
    const lesson = this.#lesson;
    this.#calls++;
    const asked = this.#device === "screen" ? lesson.setScreen(Boolean(source), { audio: true }) : lesson[this.#device === "camera" ? "setCamera" : "setMicrophone"](source);
    this.#tell();
    try {
      await asked;
    } catch (error) {
      undo?.();
      if (this.on) this.#report(error);
    } finally {
      this.#calls--;
      this.#settle();
    }
  }

  /** A device that failed or was unplugged is off, and stays so until they press its button. */
  #settle() {
    if (this.#lesson.state === "ended") return; // that releases the devices, and is no choice
    if (this.#calls === 0) this.on = Boolean(this.#lesson.devices[this.#device]);
    this.#tell();
  }

  #tell() {
    save(this.#device, { on: this.on, id: this.id });
    this.dispatchEvent(new Event("change"));
  }
}
