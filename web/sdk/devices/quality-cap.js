// A browser spends whatever rate it is allowed, also on a still face. This holds a camera to the rate at which its
// quantizer meets a goal. See journal/quality-cap.md.

/** @import { VideoSetting } from "../protocol.js" */
/** @typedef {{timestamp: number, framesEncoded?: number, keyFramesEncoded?: number, qpSum?: number}} Encoded an encoder's statistics */

/** How often the rate must double to bring a quantizer down to the goal of `balanced`. @type {Record<string, (quantizer: number) => number>} */
const DOUBLINGS = {
  "video/AV1": (quantizer) => (quantizer - 107) / 45,
  "video/VP8": (quantizer) => 1.1 * Math.log2(quantizer / 29),
};
/** `slack` loosens the goal, in doublings. The floor keeps the first frames of a movement sharp. */
const SETTINGS = {
  balanced: { slack: 0, floorBps: 600_000 },
  thrifty: { slack: 0.42, floorBps: 450_000 },
};
/** The same, for a camera that every viewer shows at half its size or less, which hides what is lost. */
const HALF_SIZE = { slack: 0.5, floorShare: 2 / 3 };
/** Each doubling of the rate above the floor loosens the goal by so much, since a busy picture's last decibel is the dearest. */
const SLACK_PER_DOUBLING = 0.25;
/** The cap rises faster than it falls. */
const GAIN = { up: 0.8, down: 0.35 };
const STEP = { ms: 1000, leastFrames: 5, leastChange: 0.03 };
/** A step is taken early for a picture that lacks so many doublings. */
const URGENT = 0.35;

export class QualityCap {
  /** Infinity while it holds nothing back. */
  bps = Infinity;
  /** @type {Required<Encoded> | undefined} */
  #last;
  #ceilingBps;

  /** @param {number} ceilingBps */
  constructor(ceilingBps) {
    this.#ceilingBps = ceilingBps;
  }

  lift() {
    [this.bps, this.#last] = [Infinity, undefined];
  }

  /**
   * Takes a reading of an encoder that is at work. One that reports no quantizer is never capped.
   * @param {Encoded} encoded
   * @param {{codec?: string, setting?: VideoSetting, halfSize?: boolean}} wanted
   */
  observe({ timestamp, framesEncoded = 0, keyFramesEncoded = 0, qpSum = 0 }, { codec = "", setting = "balanced", halfSize }) {
    if (setting === "best" || !DOUBLINGS[codec]) return this.lift();
    // What follows a keyframe sharpens the background, which then stays sharp for little.
    if (keyFramesEncoded !== this.#last?.keyFramesEncoded) this.lift();
    const now = { timestamp, framesEncoded, keyFramesEncoded, qpSum };
    const last = (this.#last ??= now);
    const frames = framesEncoded - last.framesEncoded;
    if (frames < STEP.leastFrames) return;
    if (qpSum <= last.qpSum) return this.lift();

    const { slack, floorBps } = SETTINGS[setting] ?? SETTINGS.balanced;
    const bps = Math.min(this.bps, this.#ceilingBps);
    const allowed = slack + (halfSize ? HALF_SIZE.slack : 0) + SLACK_PER_DOUBLING * Math.log2(bps / floorBps);
    const lacking = DOUBLINGS[codec]((qpSum - last.qpSum) / frames) - allowed;
    if (timestamp - last.timestamp < STEP.ms && lacking < URGENT) return;
    this.#last = now;
    const next = Math.max(floorBps * (halfSize ? HALF_SIZE.floorShare : 1), bps * 2 ** (lacking * (lacking > 0 ? GAIN.up : GAIN.down)));
    if (next >= this.#ceilingBps) this.bps = Infinity;
    else if (Math.abs(next / bps - 1) > STEP.leastChange) this.bps = Math.round(next);
  }
}
