import { LessonError } from "../errors.js";

/** @import { TrackSource } from "../protocol.js" */

/**
 * Makes the track to send from a device's. Both tracks are stopped, and `signal` aborts, when that is no longer sent.
 * @typedef {(track: MediaStreamTrack, signal: AbortSignal) => MediaStreamTrack | Promise<MediaStreamTrack>} Effect
 */

/** Stands between a device and all that is sent or shown of it. While an effect is set, only its result gets past. */
export class EffectStage {
  /** @type {MediaStreamTrack | null} */
  track = null;
  /** @type {Effect | null} */
  #effect = null;
  /** @type {MediaStreamTrack | null} */
  #input = null;
  /** @type {MediaStreamTrack | undefined} the effect's copy of the input */
  #clone;
  /** The input's `enabled`, as last seen. */
  #enabled = true;
  #run = new AbortController();
  #applied = Promise.resolve();
  /** @type {LessonError | undefined} the latest */
  #failure;
  #kind;
  #onReady;
  #onFailure;

  /**
   * @param {TrackSource} kind
   * @param {() => void} onReady `track` has come
   * @param {(error: LessonError) => void} onFailure it must switch the device off
   */
  constructor(kind, onReady, onFailure) {
    this.#kind = kind;
    this.#onReady = onReady;
    this.#onFailure = onFailure;
  }

  get input() {
    return this.#input;
  }

  get effect() {
    return this.#effect;
  }

  /** @param {Effect | null} effect */
  set(effect) {
    if (effect !== null && typeof effect !== "function") throw new TypeError(`an effect is a function or null, not ${effect}`);
    if (effect === this.#effect) return;
    this.#effect = effect;
    this.#restart();
  }

  /** @param {MediaStreamTrack | null} input the device's track */
  follow(input) {
    if (input === this.#input) return;
    this.#input = input;
    this.#restart();
  }

  /**
   * Makes a change, and waits until `track` has followed. It rejects if the effect fails meanwhile.
   * @param {() => unknown} change
   */
  async after(change) {
    const before = this.#failure;
    await change();
    for (let awaited; awaited !== this.#applied; ) await (awaited = this.#applied);
    if (this.#failure !== before && !this.track) throw this.#failure;
  }

  /** Call it now and then, as a track that the page stops or disables fires no event. */
  look() {
    this.#followEnabled();
    if (this.#effect && this.track?.readyState === "ended" && this.#input?.readyState === "live") this.#fail(new Error("its track has ended"));
  }

  /** Only a change is passed on, since the page may have disabled the result itself. */
  #followEnabled() {
    if (!this.#input || !this.#clone || this.#input.enabled === this.#enabled) return;
    this.#enabled = this.#clone.enabled = this.#input.enabled;
    if (this.track) this.track.enabled = this.#enabled;
  }

  #restart() {
    const [effect, input, former] = [this.#effect, this.#input, this.#run];
    const { signal } = (this.#run = new AbortController());
    [this.track, this.#clone] = [effect ? null : input, undefined];
    former.abort();
    if (!effect || !input) return;
    this.#applied = new Promise((resolve) => {
      signal.addEventListener("abort", () => resolve()); // a slow effect holds up no call that a later one has undone
      this.#apply(effect, input, signal).then(resolve, (cause) => signal.aborted || this.#fail(cause));
    });
  }

  /**
   * @param {Effect} effect
   * @param {MediaStreamTrack} input
   * @param {AbortSignal} signal
   */
  async #apply(effect, input, signal) {
    // A clone ends whatever is piped from it, and leaves the device open for the next effect.
    [this.#clone, this.#enabled] = [stoppedAt(signal, input.clone()), input.enabled];
    const made = effect(this.#clone, signal);
    const waits = "then" in Object(made); // any kind of promise. Without one, the others see no moment of a mute.
    const track = waits ? await made : /** @type {MediaStreamTrack} */ (made);
    if (track?.kind !== input.kind || track.readyState !== "live") throw new TypeError(`it must return a new, live track of ${input.kind}`);
    stoppedAt(signal, track);
    if (signal.aborted) return;
    track.contentHint ||= input.contentHint;
    this.#followEnabled();
    track.enabled &&= this.#enabled;
    this.track = track;
    if (waits) this.#onReady();
  }

  /** @param {unknown} cause */
  #fail(cause) {
    this.#failure = new LessonError(`${this.#kind}_effect`, `the ${this.#kind}'s effect failed: ${cause}`, { cause });
    this.#onFailure(this.#failure);
  }
}

/**
 * @param {AbortSignal} signal
 * @param {MediaStreamTrack} track
 */
function stoppedAt(signal, track) {
  if (signal.aborted) track.stop();
  else signal.addEventListener("abort", () => track.stop());
  return track;
}
