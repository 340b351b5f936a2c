import { LessonError } from "./errors.js";

/**
 * Where audio or video comes from: `true` for the device last used, or else the
 * default; a device id; a track of your own, which the SDK never stops; `false` for off.
 * @typedef {boolean | string | MediaStreamTrack} Source
 */

/** 720p at 30 frames a second is what 1.5 Mbit/s of VP8 carries well. */
const VIDEO = { width: { ideal: 1280 }, height: { ideal: 720 }, frameRate: { ideal: 30 } };

/** @type {Record<string, string>} */
const PROBLEMS = {
  NotAllowedError: "denied",
  SecurityError: "denied",
  NotFoundError: "missing",
  OverconstrainedError: "missing",
};

/** The microphone, the camera or the screen. */
export class Device {
  /** @type {MediaStreamTrack | null} what to publish */
  track = null;

  /** @type {string | MediaStreamTrack | undefined} */
  #choice;
  /** @type {MediaStreamTrack | undefined} the track that we opened */
  #opened;
  #request = 0;
  #kind;
  #onChange;

  /**
   * @param {"microphone" | "camera" | "screen"} kind
   * @param {(lost?: LessonError) => void} onChange
   */
  constructor(kind, onChange) {
    this.#kind = kind;
    this.#onChange = onChange;
  }

  /**
   * The latest call wins, so a slow permission prompt cannot undo a mute.
   * @param {Source} source
   */
  async set(source) {
    const request = ++this.#request;
    if (source === false) {
      // An open microphone unmutes without clipping the first word. A camera's light must go out.
      if (this.#kind !== "microphone") this.#stop();
      return this.#use(null);
    }
    const choice = source === true ? this.#choice : source;
    if (typeof choice === "object") {
      this.#stop();
    } else if (choice !== this.#choice || !this.#opened) {
      this.#stop(); // phones cannot open two cameras at once
      this.#use(null);
      const track = await this.#open(choice, source !== true);
      if (request !== this.#request) return track.stop();
      this.#opened = track;
      track.addEventListener("ended", () => this.#ended(track));
    }
    if (this.#kind !== "screen") this.#choice = choice; // a screen is picked anew each time
    this.#use(typeof choice === "object" ? choice : (this.#opened ?? null));
  }

  release() {
    this.#request++;
    this.#stop();
    this.track = null;
  }

  /**
   * @param {string | undefined} id
   * @param {boolean} exact false if another device will do, should that one be gone
   */
  async #open(id, exact) {
    const devices = navigator.mediaDevices;
    if (!devices || (this.#kind === "screen" && !devices.getDisplayMedia)) {
      throw new LessonError(`${this.#kind}_unsupported`, `no ${this.#kind} here: it needs https and a browser that has one`);
    }
    const chosen = id ? { deviceId: exact ? { exact: id } : id } : {};
    try {
      const stream = await (this.#kind === "screen"
        ? devices.getDisplayMedia({ video: { height: { max: 1080 } } })
        : devices.getUserMedia(this.#kind === "camera" ? { video: { ...VIDEO, ...chosen } } : { audio: chosen }));
      const [track] = stream.getTracks();
      if (this.#kind === "screen") track.contentHint = "detail";
      return track;
    } catch (cause) {
      const problem = PROBLEMS[/** @type {Error} */ (cause).name] ?? "busy";
      throw new LessonError(`${this.#kind}_${problem}`, `cannot open the ${this.#kind}: ${cause}`, { cause });
    }
  }

  /** @param {MediaStreamTrack} track */
  #ended(track) {
    if (track !== this.#opened) return;
    const unplugged = this.track && this.#kind !== "screen";
    this.#opened = undefined;
    this.track = null;
    this.#onChange(unplugged ? new LessonError(`${this.#kind}_missing`, `the ${this.#kind} stopped`) : undefined);
  }

  /** @param {MediaStreamTrack | null} track */
  #use(track) {
    if (track === this.track) return;
    this.track = track;
    this.#onChange();
  }

  #stop() {
    this.#opened?.stop();
    this.#opened = undefined;
  }
}
