import { comesBack } from "./comeback.js";
import { LessonError } from "../errors.js";
import { Mask } from "./mask.js";
import { platform } from "../platform.js";

/**
 * Where audio or video comes from: `true` for the device last chosen, or else the
 * default; a track of your own, which the SDK never stops; `false` or `null` for off; or a device id,
 * which chooses the device and leaves it on or off.
 * @template [MediaTrack=MediaStreamTrack]
 * @typedef {boolean | null | string | MediaTrack} Source
 */
/** @typedef {{id: string, own?: MediaStreamTrack, sound?: boolean | MediaStreamTrack}} Choice a device, or "" for the default, the page's track in its place, and a screen's sound */

/** 720p at 30 frames a second is what 1.5 Mbit/s of VP8 carries well. */
const VIDEO = { width: { ideal: 1280 }, height: { ideal: 720 }, frameRate: { ideal: 30 } };
/** A screen's sound is no speech, and must not bring the lesson's own voices back. */
const SCREEN_SOUND = { echoCancellation: false, noiseSuppression: false, autoGainControl: false, restrictOwnAudio: true };

/** @type {Record<string, string>} */
const PROBLEMS = {
  NotAllowedError: "denied",
  SecurityError: "denied",
  NotFoundError: "missing",
  OverconstrainedError: "missing",
};
/** React Native gives the name as the message, and aborts when it finds no device. @type {Record<string, string>} */
const NATIVE_PROBLEMS = { ...PROBLEMS, AbortError: "missing" };

/** The microphone, the camera or the screen, and the only record of its user's wish. Each call notes that at once, and what is open follows it. */
export class Device {
  /** @type {MediaStreamTrack | null} what to publish */
  track = null;
  /** @type {boolean | undefined} a wish that has yet to be acted on, unless a call or a lock comes first */
  deferred;
  /** @type {number | undefined} when its user last switched it on, as a mark of the stay's clock */
  askedAt;

  /** It is on, or opening. */
  #on = false;
  /** Until the page says on or off, or joins, an id switches it on. */
  #unset = true;
  /** @type {Choice} */
  #choice = { id: "" };
  /** @type {Choice & {sourceLost?: boolean} | undefined} what has worked since it was switched on, to go back to unless the device under it has closed */
  #working;
  /** @type {Mask | undefined} until something else is on the air */
  #mask;
  /** @type {{id: string, track: MediaStreamTrack, settings: MediaTrackSettings, sound?: MediaStreamTrack} | undefined} the device that we opened, and what it was */
  #opened;
  /** @type {MediaStreamTrack | undefined} the page's sound, if the microphone under it has closed with a stay. Nothing would show that it is silent. */
  #orphan;
  #released = Promise.resolve();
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

  /** Whether its user wants it on, if they have said. A lock or a failure says no for them, and the end of a stay says nothing. */
  get wish() {
    return this.deferred ?? (this.#on || (this.#unset ? undefined : false));
  }

  /** What to publish beside a screen. */
  get sound() {
    const wanted = this.track && this.#working?.sound;
    const sound = wanted === true ? this.track === this.#opened?.track && this.#opened.sound : wanted;
    return sound && sound.readyState === "live" ? sound : null;
  }

  /**
   * The latest call wins, so a slow permission prompt cannot undo a mute.
   * @param {Source} source
   * @param {Choice["sound"]} [sound]
   */
  async set(source, sound = false) {
    this.#check(source);
    if (typeof sound !== "boolean" && sound?.kind !== "audio") throw new LessonError("screen_unsupported", "a screen's audio is true, false or a track of audio");
    const [request, before] = [++this.#request, this.#choice];
    if (typeof source === "string") this.#choice = { id: source };
    else [this.#unset, this.deferred] = [false, undefined];
    if (source === false || source === null) return this.#switchOff();
    if (typeof source === "object") [this.#choice, this.#orphan] = [{ id: before.id, own: source, sound }, undefined];
    if (typeof source === "string" && !this.#on && !this.#unset) {
      if (source !== this.#opened?.id) this.#stop();
      return;
    }
    if (source === true && this.#kind === "screen") this.#choice = { id: "", sound }; // it is picked anew each time
    else if (source === true && this.track?.readyState === "live") return;
    else if (source === true && (!this.#on || before.own)) this.#keepMask();
    const choice = this.#choice;
    this.#on = true;
    try {
      if (source === true && choice.own?.readyState === "live" && this.#mask?.doubted) {
        const moves = await this.#mask.moves();
        if (request !== this.#request) return;
        if (!moves) throw maskLost("camera");
      }
      await this.#start(choice, source !== true || Boolean(this.#working), request);
    } catch (error) {
      if (this.#choice === choice) this.#choice = before;
      if (request === this.#request) await this.#goBack(request);
      throw error;
    }
  }

  /**
   * Takes an earlier stay's choice, as after a mute, unless the page has made another here.
   * @param {Device} former
   */
  inherit(former) {
    if (this.#request > 0) return;
    [this.#choice, this.#mask, this.#orphan] = [former.#choice, former.#mask, former.#orphan];
  }

  /** Acts on the deferred wish. That was for the chosen source, so no device opens in place of the page's track. */
  async resume() {
    if (!this.deferred || this.#choice.own?.readyState !== "ended") return this.set(Boolean(this.deferred));
    this.set(false);
    throw new LessonError(`${this.#kind}_missing`, `the ${this.#kind}'s track has ended`);
  }

  /** From now on others would see and hear, so naming a device no longer switches it on. */
  joining() {
    this.#unset = false;
  }

  /** Switches off if the track has ended. Call it now and then, as a track that the page stops fires no event. */
  noticeEnd() {
    if (this.track?.readyState === "ended") this.#lose();
  }

  /** Switches off and closes the device. But a microphone stays open under the page's track, as in a mute, since that may be made from it. */
  forbid() {
    this.set(false);
    if (this.#kind !== "microphone" || this.#choice.own?.readyState !== "live") this.release();
  }

  /** Goes on with the picture alone. */
  dropSound() {
    this.#working &&= { ...this.#working, sound: false };
    this.#opened?.sound?.stop();
  }

  /** @param {LessonError} error why nothing can be made of its track */
  fail(error) {
    this.#switchOff(error);
  }

  release() {
    this.#request++;
    this.#stop();
    this.track?.removeEventListener("ended", this.#onEnded);
    this.track = null;
  }

  /** Releases it for good. */
  close() {
    if (this.#kind === "microphone" && this.#opened) this.#orphan = this.#choice.own;
    this.release();
    this.#mask?.close();
  }

  /** @param {Source} source */
  #check(source) {
    if (typeof source === "boolean" || source === null || (typeof source === "string" && this.#kind !== "screen")) return;
    const kind = this.#kind === "microphone" ? "audio" : "video";
    if (typeof source !== "object" || source.kind !== kind || !source.readyState) {
      throw new LessonError(`${this.#kind}_unsupported`, `the ${this.#kind} takes true, false${this.#kind === "screen" ? "" : ", a device id"} or a track of ${kind}`);
    }
    if (source.readyState === "ended") throw new LessonError(`${this.#kind}_missing`, `the ${this.#kind}'s track has ended`);
  }

  /** An unmute never sends the bare device in place of the page's track, whatever has become of that. */
  #keepMask() {
    if (this.#orphan === this.#choice.own && this.#orphan?.readyState === "live") throw maskLost("microphone");
    if (!this.#mask || this.#mask.dropped) return;
    const own = this.#mask.track;
    if (own.readyState === "ended") throw maskLost("camera");
    this.#choice = { id: this.#choice.id, own };
  }

  #lose() {
    if (this.#kind !== "screen" && this.track && this.track === this.#opened?.track) this.#reopen(this.#kind, this.#opened.settings);
    this.#stop();
    this.#switchOff(this.#kind === "screen" ? undefined : new LessonError(`${this.#kind}_missing`, `the ${this.#kind} stopped`));
  }

  /**
   * Puts a device that dropped out back on the air, unless a call or a lock comes first.
   * @param {"microphone" | "camera"} kind
   * @param {MediaTrackSettings} lost
   */
  async #reopen(kind, lost) {
    const request = this.#request;
    if (!(await comesBack(kind, lost, () => request === this.#request))) return;
    if (kind === "camera") this.#choice = { id: lost.deviceId ?? "" };
    await this.set(true).catch(() => {}); // the page knows that it is off
  }

  /** @param {Mask | undefined} mask */
  #setMask(mask) {
    this.#mask?.close();
    this.#mask = mask;
  }

  /** The device that we opened was unplugged. A track that the page makes from it may not end, but has nothing more to show. */
  #unplugged() {
    if (this.#kind === "microphone") this.#choice = { id: this.#choice.id }; // an unmute must not send silence
    if (this.track) this.#lose();
    else if (this.#working?.own) this.#working.sourceLost = true;
  }

  /** @param {LessonError} [lost] */
  #switchOff(lost) {
    [this.#on, this.#working, this.deferred] = [false, undefined, undefined];
    // An open microphone unmutes without clipping the first word. A camera's light must go out.
    if (this.#kind !== "microphone") this.#stop();
    this.#use(null, lost);
  }

  /**
   * After a switch that failed. Only what was on the air goes on, and never another device in its place.
   * @param {number} request
   */
  async #goBack(request) {
    const back = this.#working;
    if (back) this.#choice = back;
    if (back && !this.track && !back.sourceLost && back.own?.readyState !== "ended") await this.#start(back, true, request).catch(() => {});
    if (this.track || request !== this.#request) return;
    if (back) this.#lose();
    else this.#switchOff();
  }

  /**
   * @param {Choice} choice
   * @param {boolean} exact false if the default will do, should that device be gone
   * @param {number} request
   */
  async #start({ id, own, sound }, exact, request) {
    if (own?.readyState === "live") {
      // The page may make its track from ours, as a blur does. One that is a capture itself needs no other.
      const { groupId, displaySurface } = own.getSettings();
      const [isOurs, isCapture] = [own === this.#opened?.track, Boolean(groupId || displaySurface)];
      if (!isOurs && (isCapture || this.#kind === "screen")) this.#stop(sound); // a screen's pick ends with its share
      if (own !== this.#mask?.track) this.#setMask(this.#kind === "camera" && !isOurs && !isCapture ? new Mask(own, Boolean(this.#opened)) : undefined);
      return this.#air(own, { id, own, sound });
    }
    let opened = this.#opened;
    if (this.#kind === "screen" || opened?.id !== id || opened.track.readyState !== "live") {
      if (this.#kind !== "screen") {
        // Phones cannot open two cameras at once. But a track that the page has made from ours cannot be made again, should the other fail.
        if (own || !this.#working?.own) this.#stop();
        this.#use(null);
      }
      opened = await this.#open(id, sound === true).catch((error) => this.#openAfter(error, id, exact, request));
      if (request !== this.#request) return this.#shut([opened.track, opened.sound]);
      this.#stop();
      this.#opened = opened;
      if (this.#kind !== "screen") opened.track.addEventListener("ended", ({ target }) => target === this.#opened?.track && this.#unplugged());
    }
    this.#setMask(undefined);
    this.#air(opened.track, { id: opened.id, sound });
  }

  /**
   * The second try, if there is one to make.
   * @param {LessonError} error of the first
   * @param {string} id
   * @param {boolean} exact
   * @param {number} request
   */
  #openAfter(error, id, exact, request) {
    if (request !== this.#request) throw error;
    // Chromium ignores an id that is merely preferred.
    if (!exact && id && error.code.endsWith("_missing")) return this.#open("");
    // On a phone or a tablet, it may be our own that keeps the other busy.
    if (error.code !== "camera_busy" || !this.#opened || !this.#working || !(platform.native || navigator.maxTouchPoints)) throw error;
    this.#working.sourceLost = true;
    this.#stop();
    return this.#open(id);
  }

  /**
   * @param {MediaStreamTrack} track
   * @param {Choice} working
   */
  #air(track, working) {
    [this.#on, this.#working] = [true, working];
    if (this.#kind === "screen") track.contentHint ||= "detail";
    if (this.sound) this.sound.contentHint ||= "music";
    if (track === this.track) this.#onChange(); // its sound may be another
    else this.#use(track);
  }

  /** @param {string} id */
  async #open(id, withSound = false) {
    const devices = platform.mediaDevices();
    if (!devices || (this.#kind === "screen" && !devices.getDisplayMedia)) {
      throw new LessonError(`${this.#kind}_unsupported`, `no ${this.#kind} here: it needs https and a browser that has one`);
    }
    if (platform.native) await this.#released;
    const chosen = id ? { deviceId: { exact: id } } : {};
    try {
      const stream = await (this.#kind === "screen"
        ? devices.getDisplayMedia({ video: { height: { max: 1080 } }, ...(withSound && { audio: SCREEN_SOUND }) })
        : devices.getUserMedia(this.#kind === "camera" ? { video: { ...VIDEO, ...chosen } } : { audio: chosen }));
      const [track, sound] = [...stream.getTracks()].sort((a, b) => b.kind.localeCompare(a.kind)); // the picture first
      return { id, track, settings: track.getSettings(), sound };
    } catch (cause) {
      const { name, message } = /** @type {Error} */ (cause);
      const problem = PROBLEMS[name] ?? NATIVE_PROBLEMS[message] ?? "busy";
      throw new LessonError(`${this.#kind}_${problem}`, `cannot open the ${this.#kind}: ${name}: ${message}`, { cause });
    }
  }

  /**
   * @param {MediaStreamTrack | null} track
   * @param {LessonError} [lost]
   */
  #use(track, lost) {
    if (track === this.track && !lost) return;
    this.track?.removeEventListener("ended", this.#onEnded);
    this.track = track;
    track?.addEventListener("ended", this.#onEnded);
    this.#onChange(lost);
  }

  /** @param {Choice["sound"]} [kept] */
  #stop(kept) {
    const opened = this.#opened;
    if (!opened) return;
    this.#mask?.cameraClosed();
    this.#shut([opened.track, opened.sound === kept ? undefined : opened.sound]);
    this.#opened = opened.sound && opened.sound === kept ? opened : undefined;
  }

  /** @param {(MediaStreamTrack | undefined)[]} tracks that we opened */
  #shut(tracks) {
    for (const track of tracks) track?.stop();
    // React Native holds a device until its track is released. Android crashes if the preview's stream still has it, as it does until this change is told.
    this.#released = Promise.resolve().then(() => tracks.forEach((track) => track && Reflect.get(track, "release")?.call(track)));
  }
}

/** @param {"microphone" | "camera"} kind */
function maskLost(kind) {
  return new LessonError(`${kind}_missing`, `your track for the ${kind} stopped with the ${kind}: use setEffect, give another, or call its stop() to open the bare ${kind}`);
}
