import { LessonError } from "./errors.js";

/**
 * Where audio or video comes from: `true` for the device last used, or else the
 * default; a track of your own, which the SDK never stops; `false` for off; or a device id,
 * which chooses the device and leaves it on or off.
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
  /** @type {boolean | undefined} whether it is on or opening; unknown until the page says so, or joins */
  #on;
  #request = 0;
  #kind;
  #onChange;
  #onEnded = () => this.noticeEnd();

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
    if (typeof source === "object" && source.readyState === "ended") {
      throw new LessonError(`${this.#kind}_missing`, `the ${this.#kind}'s track has ended`);
    }
    const request = ++this.#request;
    if (source === false) {
      this.#on = false;
      // An open microphone unmutes without clipping the first word. A camera's light must go out.
      if (this.#kind !== "microphone") this.#stop();
      return this.#use(null);
    }
    if (typeof source === "string" && this.#on === false) {
      if (source !== this.#choice) this.#stop();
      this.#choice = source;
      return;
    }
    const [wasOn, before] = [this.#on, this.track];
    this.#on = true;
    try {
      await this.#start(source === true ? this.#choice : source, source !== true, request);
    } catch (error) {
      // A switch that fails goes back to the device that worked. A screen cannot be opened again unasked.
      const back = before?.readyState === "live" ? before : this.#kind !== "screen" && this.#choice;
      if (before && back !== false && request === this.#request) await this.#start(back, false, request).catch(() => {});
      if (!this.track && request === this.#request) this.#on = wasOn === undefined && source !== true ? undefined : false;
      throw error;
    }
  }

  /** From now on others would see and hear, so naming a device no longer switches it on. */
  joining() {
    this.#on ??= false;
  }

  /** Switches off if the track has ended. Call it now and then, as a track that the page stops fires no event. */
  noticeEnd() {
    if (this.track?.readyState !== "ended") return;
    this.#on = false;
    this.#stop();
    this.#use(null, this.#kind === "screen" ? undefined : new LessonError(`${this.#kind}_missing`, `the ${this.#kind} stopped`));
  }

  release() {
    this.#request++;
    this.#stop();
    this.track?.removeEventListener("ended", this.#onEnded);
    this.track = null;
  }

  /**
   * @param {string | MediaStreamTrack | undefined} choice
   * @param {boolean} exact false if another device will do, should that one be gone
   * @param {number} request
   */
  async #start(choice, exact, request) {
    if (typeof choice === "object" && choice.readyState === "ended") choice = undefined;
    if (typeof choice === "object") {
      if (choice !== this.#opened) this.#stop();
    } else if (choice !== this.#choice || this.#opened?.readyState !== "live") {
      this.#stop(); // phones cannot open two cameras at once
      this.#use(null);
      // Chromium ignores an id that is merely preferred.
      const track = await this.#open(choice).catch((error) => {
        if (exact || !choice || !error.code.endsWith("_missing") || request !== this.#request) throw error;
        return this.#open(undefined);
      });
      if (request !== this.#request) return track.stop();
      this.#opened = track;
    }
    const track = typeof choice === "object" ? choice : this.#opened;
    if (this.#kind !== "screen") this.#choice = choice; // a screen is picked anew each time
    else if (track) track.contentHint ||= "detail";
    this.#use(track ?? null);
  }

  /** @param {string | undefined} id */
  async #open(id) {
    const devices = navigator.mediaDevices;
    if (!devices || (this.#kind === "screen" && !devices.getDisplayMedia)) {
      throw new LessonError(`${this.#kind}_unsupported`, `no ${this.#kind} here: it needs https and a browser that has one`);
    }
    const chosen = id ? { deviceId: { exact: id } } : {};
    try {
      const stream = await (this.#kind === "screen"
        ? devices.getDisplayMedia({ video: { height: { max: 1080 } } })
        : devices.getUserMedia(this.#kind === "camera" ? { video: { ...VIDEO, ...chosen } } : { audio: chosen }));
      return stream.getTracks()[0];
    } catch (cause) {
      const problem = PROBLEMS[/** @type {Error} */ (cause).name] ?? "busy";
      throw new LessonError(`${this.#kind}_${problem}`, `cannot open the ${this.#kind}: ${cause}`, { cause });
    }
  }

  /**
   * @param {MediaStreamTrack | null} track
   * @param {LessonError} [lost]
   */
  #use(track, lost) {
    if (track === this.track) return;
    this.track?.removeEventListener("ended", this.#onEnded);
    this.track = track;
    track?.addEventListener("ended", this.#onEnded);
    this.#onChange(lost);
  }

  #stop() {
    this.#opened?.stop();
    this.#opened = undefined;
  }
}
