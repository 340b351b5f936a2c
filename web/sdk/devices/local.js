import { Device } from "./devices.js";
import { EffectStage } from "./effect.js";
import { LessonError } from "../errors.js";
import { DeviceFaults } from "./faults.js";
import { SOURCES } from "../protocol.js";
import { bySource, PUBLISHABLE } from "../sources.js";

/** @import { RelayClock } from "../connections/clock.js" */
/** @import { Source } from "./devices.js" */
/** @import { Effect } from "./effect.js" */
/** @import { Permission, TrackSource } from "../protocol.js" */

/** The key under which a Lesson gives its LocalDevices to React's hooks and the classroom, so that they keep no copy of a wish. */
export const LOCAL = Symbol("local devices");

/** Our own sources: each one's device, its effect, and whether the room allows it. See journal/one-wish-for-each-device.md. */
export class LocalDevices {
  faults = new DeviceFaults();
  #devices = /** @type {Record<Permission, Device>} */ (Object.fromEntries(SOURCES.map((kind) => [kind, new Device(kind, (lost) => this.#changed(lost))])));
  #effects = bySource((kind) => new EffectStage(kind, () => this.#changed(), (error) => this.#devices[kind === "screen_audio" ? "screen" : kind].fail(error)));
  /** @type {readonly Permission[]} the latest that is known. A page hears of a change, and may call, before the devices have followed it. */
  #allowed = SOURCES;
  /** @type {readonly Permission[]} as the devices last followed it */
  #mayPublish = SOURCES;
  /** @type {number[] | undefined} likewise */
  #denials;
  /** @type {TrackSource[]} likewise */
  #unavailable = [];
  #wasIn = false;
  /** The microphone has been locked at some time since the screen was last asked for. */
  #hushed = false;
  #clock;
  #onChange;
  #onError;

  /**
   * @param {RelayClock} clock
   * @param {() => void} onChange `tracks` may differ
   * @param {(error: LessonError) => void} onError a device that was in use stopped, or is no longer allowed
   */
  constructor(clock, onChange, onError) {
    this.#clock = clock;
    this.#onChange = onChange;
    this.#onError = onError;
  }

  /** What is sent: each device that is on and allowed, after its effect. A screen's sound goes only with its picture. */
  get tracks() {
    const sent = (/** @type {Permission} */ kind) => (this.#allowed.includes(kind) ? this.#effects[kind].track : null);
    return bySource((kind) => (kind === "screen_audio" ? sent("screen") && this.#effects[kind].track : sent(kind)));
  }

  /**
   * Whether its user wants a device on, also while it starts and after the stay.
   * @param {Permission} kind
   */
  wants(kind) {
    return Boolean(this.#devices[kind].wish);
  }

  /**
   * @param {Permission} kind
   * @param {Source} source
   * @param {readonly Permission[]} allowed
   * @param {boolean | MediaStreamTrack} [sound] a screen's
   */
  async set(kind, source, allowed, sound) {
    const device = this.#devices[kind];
    this.#allowed = allowed;
    if (source && typeof source !== "string" && !allowed.includes(kind)) throw forbidden(kind);
    if (source && (typeof source !== "string" || device.askedAt === undefined)) device.askedAt = this.#clock.mark();
    if (kind === "screen") this.#hushed = !allowed.includes("microphone");
    await this.#change(kind, () => device.set(source, sound));
  }

  /**
   * Notes a wish for `resume`. Any lock that ended after it was made undoes it.
   * @param {Permission} kind
   * @param {boolean | undefined} on
   * @param {number} [agoMs] how old it is
   */
  defer(kind, on, agoMs = 0) {
    Object.assign(this.#devices[kind], { deferred: on, askedAt: this.#clock.mark() - agoMs });
  }

  /**
   * Acts on a deferred wish, if it still stands.
   * @param {Permission} kind
   */
  async resume(kind) {
    const device = this.#devices[kind];
    if (device.deferred === undefined) return;
    if (!device.deferred || this.#allowed.includes(kind)) return this.#change(kind, () => device.resume());
    device.forbid();
    throw forbidden(kind);
  }

  /**
   * Defers the last wishes of an earlier stay.
   * @param {LocalDevices} former
   */
  keepWishes(former) {
    for (const kind of /** @type {const} */ (["microphone", "camera"])) {
      const { wish, askedAt } = former.#devices[kind];
      if (wish !== undefined) this.defer(kind, wish, former.#clock.mark() - (askedAt ?? 0));
    }
  }

  /**
   * @param {TrackSource} kind
   * @param {Effect | null} effect
   */
  async setEffect(kind, effect) {
    if (!PUBLISHABLE.includes(kind)) throw new TypeError(`a source is one of ${PUBLISHABLE.join(", ")}, not ${kind}`);
    await this.#effects[kind].after(() => {
      this.#effects[kind].set(effect);
      this.#changed();
    });
  }

  /** @param {LocalDevices} former */
  inherit(former) {
    for (const kind of PUBLISHABLE) this.#effects[kind].set(former.#effects[kind].effect ?? this.#effects[kind].effect);
    this.#devices.camera.inherit(former.#devices.camera);
    this.#devices.microphone.inherit(former.#devices.microphone);
    this.#changed();
  }

  joining() {
    for (const kind of SOURCES) this.#devices[kind].joining();
    this.faults.notePermission();
  }

  /** Call it now and then, as a track that the page stops or disables fires no event. */
  look() {
    for (const device of Object.values(this.#devices)) device.noticeEnd();
    for (const effect of Object.values(this.#effects)) effect.look();
    if (this.#devices.screen.sound !== this.#effects.screen_audio.input) this.#changed();
  }

  /**
   * A device that is no longer allowed is switched off, so that only its owner can switch it on again.
   * @param {{me: {waiting: boolean, mayPublish: readonly Permission[]}, denials?: number[], unlocked: number[], unavailable: TrackSource[]}} roster its word on us
   * @returns {number[] | undefined} the denials to confirm, if there are new ones
   */
  followPermissions({ me, denials: counts, unlocked, unavailable: uncarried }) {
    if (!counts) return undefined;
    const [before, heeded] = [this.#mayPublish, this.#denials];
    const denials = SOURCES.map((_, i) => Math.max(counts[i] ?? 0, heeded?.[i] ?? 0));
    [this.#allowed, this.#mayPublish, this.#denials, this.#unavailable] = [me.mayPublish, me.mayPublish, denials, uncarried];
    /** @type {(permission: Permission, device: Device) => boolean} */
    const lost = (permission, { askedAt = Infinity }) => {
      const i = SOURCES.indexOf(permission);
      // The counts show a denial that has come and gone. The first are from before this stay, so there its date decides.
      const missed = heeded ? denials[i] > heeded[i] : unlocked[i] > Number(this.#clock.timeAt(askedAt));
      return before.includes(permission) && (missed || !me.mayPublish.includes(permission));
    };
    const { screen } = this.#devices;
    this.#hushed ||= lost("microphone", screen);
    if (me.waiting && this.#wasIn) screen.set(false); // it would return by itself, large for the whole class
    this.#wasIn = !me.waiting;
    const errors = SOURCES.filter((kind) => lost(kind, this.#devices[kind])).flatMap((kind) => {
      const wanted = this.wants(kind);
      this.#devices[kind].forbid();
      return wanted ? forbidden(kind) : [];
    });
    if (screen.sound && this.#soundRefusal) this.#changed();
    for (const error of errors) this.#onError(error);
    return denials.some((count, i) => count > (heeded?.[i] ?? 0)) ? denials : undefined;
  }

  /** Releases the devices for good, and tells nobody. */
  close() {
    for (const kind of SOURCES) this.#devices[kind].close();
    for (const kind of PUBLISHABLE) this.#effects[kind].follow(null);
    this.faults.follow(this.tracks);
  }

  /**
   * @param {Permission} kind
   * @param {() => Promise<void>} change
   */
  async #change(kind, change) {
    await this.#effects[kind].after(change).catch((error) => {
      this.faults.note(error);
      throw error;
    });
  }

  /** Why a screen must go without its sound. Someone whose microphone is locked is not to be heard in any way. */
  get #soundRefusal() {
    if (this.#hushed) return forbidden("screen_audio");
    if (!this.#unavailable.includes("screen_audio")) return undefined;
    return new LessonError("screen_audio_unavailable", "this lesson's relay cannot carry a screen's sound until the cluster's upgrade is finished");
  }

  /** @param {LessonError} [lost] */
  #changed(lost) {
    const refusal = this.#devices.screen.sound && this.#soundRefusal;
    if (refusal) this.#devices.screen.dropSound();
    for (const kind of SOURCES) this.#effects[kind].follow(this.#devices[kind].track);
    this.#effects.screen_audio.follow(this.#devices.screen.sound);
    this.#onChange();
    this.faults.follow(this.tracks);
    if (lost) this.faults.note(lost);
    for (const error of [lost, refusal]) if (error) this.#onError(error);
  }
}

/** @param {TrackSource} kind */
function forbidden(kind) {
  return new LessonError(`${kind}_forbidden`, `this member may not publish a ${kind}`);
}
