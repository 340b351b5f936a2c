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

/** Our own sources: each one's device, its effect, and whether the room allows it. */
export class LocalDevices {
  faults = new DeviceFaults();
  #devices = /** @type {Record<Permission, Device>} */ (Object.fromEntries(SOURCES.map((kind) => [kind, new Device(kind, (lost) => this.#changed(lost))])));
  #effects = bySource((kind) => new EffectStage(kind, () => this.#changed(), (error) => this.#devices[kind === "screen_audio" ? "screen" : kind].fail(error)));
  /** @type {Map<TrackSource, number>} when the application last switched each on, by the relay's clock */
  #askedAt = new Map();
  /** @type {readonly Permission[]} as the devices last followed it */
  #mayPublish = SOURCES;
  /** @type {number[] | undefined} likewise */
  #denials;
  /** @type {TrackSource[]} likewise */
  #unavailable = [];
  #wasIn = false;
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

  /** What is sent, after any effect. */
  get tracks() {
    return bySource((kind) => this.#effects[kind].track);
  }

  /**
   * @param {Permission} kind
   * @param {Source} source
   * @param {readonly Permission[]} allowed
   * @param {boolean | MediaStreamTrack} [sound] a screen's
   */
  async set(kind, source, allowed, sound) {
    if (source && typeof source !== "string" && !allowed.includes(kind)) throw forbidden(kind);
    if (source && (typeof source !== "string" || !this.#askedAt.has(kind))) this.#askedAt.set(kind, this.#clock.mark());
    await this.#effects[kind].after(() => this.#devices[kind].set(source, sound)).catch((error) => {
      this.faults.note(error);
      throw error;
    });
    this.#noticeSound();
    this.#dropUnavailable();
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

  noticeEnd() {
    for (const each of [...Object.values(this.#devices), ...Object.values(this.#effects)]) each.noticeEnd();
    this.#noticeSound();
  }

  /**
   * A device that is no longer allowed is switched off, so that only its owner can switch it on again.
   * @param {{me: {waiting: boolean, mayPublish: readonly Permission[]}, denials?: number[], unlocked: number[], unavailable: TrackSource[]}} roster its word on us
   * @returns {number[] | undefined} the denials to confirm, if there are new ones
   */
  followPermissions({ me, denials: counts, unlocked, unavailable: uncarried }) {
    if (!counts) return undefined;
    this.#unavailable = uncarried;
    this.#dropUnavailable();
    if (me.waiting && this.#wasIn) this.#devices.screen.set(false); // it would return by itself, large for the whole class
    this.#wasIn = !me.waiting;
    const [before, heeded] = [this.#mayPublish, this.#denials];
    const denials = SOURCES.map((_, i) => Math.max(counts[i] ?? 0, heeded?.[i] ?? 0));
    [this.#mayPublish, this.#denials] = [me.mayPublish, denials];
    for (const [i, kind] of SOURCES.entries()) {
      // The counts show a denial that has come and gone. The first are from before this stay, so there its date decides.
      const missed = heeded ? denials[i] > heeded[i] : unlocked[i] > Number(this.#clock.timeAt(this.#askedAt.get(kind) ?? Infinity));
      if ((this.#mayPublish.includes(kind) && !missed) || !before.includes(kind)) continue;
      const wasOn = this.#devices[kind].track;
      this.#devices[kind].forbid();
      if (wasOn) this.#onError(forbidden(kind));
    }
    return denials.some((count, i) => count > (heeded?.[i] ?? 0)) ? denials : undefined;
  }

  /** Releases the devices for good, and tells nobody. */
  close() {
    for (const kind of SOURCES) this.#devices[kind].close();
    for (const kind of PUBLISHABLE) this.#effects[kind].follow(null);
    this.faults.follow(this.tracks);
  }

  /** A screen carries on without a sound that would reach nobody, and the page is told. */
  #dropUnavailable() {
    if (!this.#unavailable.includes("screen_audio") || !this.#devices.screen.sound) return;
    this.#devices.screen.dropSound();
    this.#changed();
    this.#onError(new LessonError("screen_audio_unavailable", "this lesson's relay cannot carry a screen's sound until the cluster's upgrade is finished"));
  }

  /** A screen's sound may come or go under the same picture. */
  #noticeSound() {
    if (this.#devices.screen.sound !== this.#effects.screen_audio.input) this.#changed();
  }

  /** @param {LessonError} [lost] */
  #changed(lost) {
    for (const kind of SOURCES) this.#effects[kind].follow(this.#devices[kind].track);
    this.#effects.screen_audio.follow(this.#devices.screen.sound);
    this.#onChange();
    this.faults.follow(this.tracks);
    if (!lost) return;
    this.faults.note(lost);
    this.#onError(lost);
  }
}

/** @param {TrackSource} kind */
function forbidden(kind) {
  return new LessonError(`${kind}_forbidden`, `this member may not publish a ${kind}`);
}
