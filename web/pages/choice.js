import { LOCAL } from "../sdk/devices/local.js";
import { load, loadShared, save, saveShared } from "./saved.js";

/** @import { Lesson } from "../sdk/index.js" */

/** Stands for the press of someone who has made none in this browser. It is before any lock, however wrong the device's clock is. */
const NEVER = Date.UTC(2000, 0);

/** What the person has chosen for a device. The buttons, the lists and the next load of the page go by this, and not by what is open. */
export class Choice extends EventTarget {
  /** The device that they picked, or "" for the default. */
  id = "";
  /** When they last switched it on, by the time of day. A lock that has ended since keeps it off in the next page too. */
  #at = 0;
  /** Whose choice it is, once it has been resumed. */
  #of = "";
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
    lesson.on("changed", ({ self }) => self && this.#tell());
    lesson.on("deviceerror", () => this.#tell());
  }

  /** It is on, or starting. A device that failed or was unplugged is off. */
  get on() {
    return this.#lesson[LOCAL].wants(this.#device);
  }

  get starting() {
    return this.on && !this.#lesson.devices[this.#device];
  }

  /**
   * Does what they chose before a reload. A new tab starts with the device on, as of the last time that they switched it on in this browser.
   * @param {string} whose names the member and the room, since a press answers only their locks
   * @param {Promise<unknown>} ready until then it is only shown as starting
   */
  async resume(whose, ready) {
    const local = this.#lesson[LOCAL];
    const { on, id, at, of } = load(this.#device, /** @type {{on: boolean, id: string, at?: number, of?: string}} */ ({ on: true, id: "" }), { on: false, id: "" });
    this.#of = whose;
    this.#at = (of === whose && at) || loadShared(this.#sharedKey, NEVER);
    this.#ask(false); // or the id would switch it on
    this.pick(id);
    local.defer(this.#device, on, Math.max(0, Date.now() - this.#at));
    this.#tell();
    await ready;
    if (this.#lesson.state !== "ended") this.#follow(local.resume(this.#device));
  }

  /** @param {boolean} on */
  switch(on) {
    if (on) this.#at = Date.now();
    if (on && this.#of) saveShared(this.#sharedKey, this.#at);
    this.#ask(on);
  }

  /** @param {string} id */
  pick(id) {
    const before = this.id;
    this.id = id;
    this.#ask(id, () => this.id === id && (this.id = before));
  }

  get #sharedKey() {
    return `brightrelay-${this.#device}-on-at-${this.#of}`;
  }

  /**
   * @param {boolean | string} source
   * @param {() => void} [undo]
   */
  #ask(source, undo) {
    const lesson = this.#lesson;
    this.#follow(this.#device === "screen" ? lesson.setScreen(Boolean(source), { audio: true }) : lesson[this.#device === "camera" ? "setCamera" : "setMicrophone"](source), undo);
  }

  /**
   * @param {Promise<void>} call
   * @param {() => void} [undo]
   */
  async #follow(call, undo) {
    const request = ++this.#calls;
    this.#tell();
    await call.catch((error) => {
      undo?.();
      if (this.on || request === this.#calls) this.#report(error); // they may have switched it off meanwhile
    });
    this.#tell();
  }

  #tell() {
    if (this.#lesson.state === "ended") return;
    save(this.#device, { on: this.on, id: this.id, at: this.#at, of: this.#of });
    this.dispatchEvent(new Event("change"));
  }
}
