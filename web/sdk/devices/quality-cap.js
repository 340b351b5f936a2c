// A browser spends whatever rate it is allowed, also on a still face. This holds a camera to the rate at which its
// quantizer meets a goal. See journal/quality-cap.md.

/** @import { VideoSetting } from "../protocol.js" */
/** @typedef {{timestamp: number, framesEncoded?: number, keyFramesEncoded?: number, qpSum?: number}} Encoded an encoder's statistics */

/** How often the rate must double to bring a quantizer down to the goal of `balanced`. @type {Record<string, (quantizer: number) => number>} */
const DOUBLINGS = {
  "video/AV1": (quantizer) => (quantizer - 120) / 45,
  "video/VP8": (quantizer) => 1.1 * Math.log2(quantizer / 36),
};
/** `slack` loosens the goal, in doublings. The least rate keeps the first frames of a movement sharp. */
const SETTINGS = {
  balanced: { slack: 0, leastBps: 600_000, mostBps: 1_320_000 },
  thrifty: { slack: 0.36, leastBps: 450_000, mostBps: 1_100_000 },
};
/** For a camera that every viewer shows at half its size or less, which hides what is lost. */
const HALF_SIZE = { slack: 0.5, shareOfRates: 2 / 3 };
/** The seconds after a keyframe get the full rate. They sharpen the background, which then stays sharp for little. */
const RICH_MS = 6000;
/** The cap rises faster than it falls. */
const GAIN = { up: 0.6, down: 0.25 };
const STEP_MS = 1000;
/** After any change of its limit, Chromium's encoder takes a sixth less for a second or two. So small ones are saved up. */
const LEAST_CHANGE = 0.1;
/** So many frames that lack so many doublings begin a movement, and get the rate at once. The quantizer wavers by less. */
const MOVEMENT = { frames: 4, doublings: 0.6 };

export class QualityCap {
  /** Infinity while it holds nothing back. */
  bps = Infinity;
  #wantedBps = Infinity;
  /** The readings at the last step, and at the last look for a movement. @type {Record<"step" | "look", Required<Encoded>> | undefined} */
  #last;

  lift() {
    [this.bps, this.#wantedBps, this.#last] = [Infinity, Infinity, undefined];
  }

  /**
   * Takes a reading of an encoder that is at work. One that reports no quantizer is never capped.
   * @param {Encoded} encoded
   * @param {{codec?: string, setting?: VideoSetting, halfSize?: boolean}} wanted
   */
  observe({ timestamp, framesEncoded = 0, keyFramesEncoded = 0, qpSum = 0 }, { codec = "", setting = "balanced", halfSize }) {
    if (setting === "best" || !DOUBLINGS[codec]) return this.lift();
    if (keyFramesEncoded !== this.#last?.step.keyFramesEncoded) this.lift();
    const now = { timestamp, framesEncoded, keyFramesEncoded, qpSum };
    const { step, look } = (this.#last ??= { step: now, look: now });
    if (framesEncoded - look.framesEncoded < MOVEMENT.frames) return;
    if (qpSum <= look.qpSum) return this.lift();
    this.#last.look = now;

    const { slack, leastBps, mostBps } = SETTINGS[setting] ?? SETTINGS.balanced;
    const lackSince = (/** @type {Required<Encoded>} */ then) =>
      DOUBLINGS[codec]((qpSum - then.qpSum) / (framesEncoded - then.framesEncoded)) - slack - (halfSize ? HALF_SIZE.slack : 0);
    const [rich, lack] = [this.bps === Infinity, lackSince(step)];
    const moves = !rich && lackSince(look) > MOVEMENT.doublings;
    if (!moves && timestamp - step.timestamp < (rich ? RICH_MS : STEP_MS)) return;
    this.#last.step = now;
    const factor = 2 ** (moves ? lackSince(look) : lack * (lack > 0 ? GAIN.up : GAIN.down));
    const [least, most] = [leastBps, mostBps].map((bps) => Math.round(bps * (halfSize ? HALF_SIZE.shareOfRates : 1)));
    const wanted = (this.#wantedBps = Math.min(most, Math.max(least, Math.round(this.#wantedBps * factor))));
    if (wanted === least || wanted === most || Math.abs(wanted / this.bps - 1) > LEAST_CHANGE) this.bps = wanted;
  }
}
