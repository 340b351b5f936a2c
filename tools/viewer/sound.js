// The delay from mouth to ear. Matching how loud the microphone and the played track were finds it for each second that is
// played at its own pace. Those seconds date the speaker's timestamps, and so every frame, hurried or not.

/** @import { Level, Run, Seat } from "./record.js" */

const STEP_MS = 5;
/** Each second is matched by itself, since a listener's buffer grows and shrinks. */
const WINDOW = 1000 / STEP_MS;
const LONGEST_LAG = 5000 / STEP_MS;
/** A second that is mostly concealed or silent correlates less than this at every lag, and is left out. */
const LEAST_CORRELATION = 0.8;
/** A frame is dated by so many matched seconds near it, since a speaker's timestamps fall behind whenever their machine stalls. */
const NEAREST = 3;
const TICKS_PER_MS = 48;

/** @type {(values: number[], q: number) => number} */
export const quantile = (values, q) => values.toSorted((a, b) => a - b)[Math.floor(q * (values.length - 1))] ?? NaN;

/**
 * The level at each step from `start` to `end`.
 * @param {Level[]} levels
 * @param {number} start
 * @param {number} end
 */
function resample(levels, start, end) {
  let i = 0;
  return Array.from({ length: (end - start) / STEP_MS }, (_, step) => {
    while (levels[i]?.[0] < start + step * STEP_MS) i++;
    return levels[i]?.[1] ?? 0;
  });
}

/**
 * Pearson's, of two series of one length.
 * @param {number[]} xs
 * @param {number[]} ys
 */
function correlation(xs, ys) {
  let [x, y, xx, yy, xy] = [0, 0, 0, 0, 0];
  const n = xs.length;
  for (let i = 0; i < n; i++) {
    x += xs[i];
    y += ys[i];
    xx += xs[i] * xs[i];
    yy += ys[i] * ys[i];
    xy += xs[i] * ys[i];
  }
  return (n * xy - x * y) / Math.sqrt((n * xx - x * x) * (n * yy - y * y)) || 0;
}

/**
 * For each measured second that the listener heard of the speaker, when it began, and how many milliseconds earlier it was said.
 * @param {Run} run
 * @param {number} listener
 * @param {number} speaker
 */
export function matchedSeconds({ from, to, seats }, listener, speaker) {
  const levels = (/** @type {Level[]} */ recorded = []) => resample(recorded, from.at - LONGEST_LAG * STEP_MS, to.at);
  const said = levels(seats[speaker].levels?.microphone);
  // Each connection has a track of its own for the speaker.
  const tracks = new Set(seats[listener].samples.flatMap(({ stats }) => stats.filter((s) => s.kind === "audio" && s.who === speaker).map((s) => s.trackIdentifier)));
  const played = [...tracks].map((id) => levels(seats[listener].levels?.[id]));
  const heard = said.map((_, step) => played.reduce((total, track) => total + track[step], 0));

  const delays = [];
  for (let at = LONGEST_LAG; at + WINDOW <= heard.length; at += WINDOW) {
    const second = heard.slice(at, at + WINDOW);
    const scores = Array.from({ length: LONGEST_LAG }, (_, lag) => correlation(second, said.slice(at - lag, at - lag + WINDOW)));
    const best = Math.max(...scores);
    if (best > LEAST_CORRELATION) delays.push({ at: from.at + STEP_MS * (at - LONGEST_LAG), delay: STEP_MS * scores.indexOf(best) });
  }
  return delays;
}

/**
 * When each frame of one source was played, and its delay but for a constant. It waits as long as the browser's buffer did on average then.
 * A speaker who reconnects has a new `clock`, with another constant.
 * @param {Seat} seat
 * @param {number} ssrc
 */
function playedFrames({ samples, sound = [] }, ssrc) {
  const totals = samples.map(({ at, stats }) => {
    const total = (/** @type {string} */ field) => stats.reduce((sum, s) => sum + (s.type === "inbound-rtp" && s.ssrc === ssrc ? s[field] ?? 0 : 0), 0);
    return { at, waited: total("jitterBufferDelay"), emitted: total("jitterBufferEmittedCount") };
  });
  const waits = totals.slice(1).flatMap(({ at, waited, emitted }, i) =>
    (emitted > totals[i].emitted ? { until: at, ms: (1000 * (waited - totals[i].waited)) / (emitted - totals[i].emitted) } : []));
  const frames = sound.filter((frame) => frame.ssrc === ssrc);
  let clock = 0;
  return frames.flatMap(({ timestamp, cameAt, passedAt = NaN }, i) => {
    const before = frames[i - 1] ?? frames[0];
    if (Math.abs(cameAt - before.cameAt - ((timestamp - before.timestamp) | 0) / TICKS_PER_MS) > LONGEST_LAG * STEP_MS) clock++;
    const wait = waits.find(({ until, ms }) => passedAt + ms <= until);
    return wait ? { clock, at: passedAt + wait.ms, delay: passedAt + wait.ms - ((timestamp - frames[0].timestamp) | 0) / TICKS_PER_MS } : [];
  });
}

/**
 * The delay of each frame that the listener heard of the speaker in the measured time. With no record of frames, it is that of each matched second.
 * @param {Run} run
 * @param {number} listener
 * @param {number} speaker
 * @param {ReturnType<typeof matchedSeconds>} matched
 */
export function soundDelays({ from, to, seats }, listener, speaker, matched) {
  const seat = seats[listener];
  if (!seat.sound?.length) return matched.map(({ delay }) => delay);
  const sources = new Set(seat.samples.flatMap(({ stats }) => stats.filter((s) => s.kind === "audio" && s.who === speaker).map((s) => s.ssrc)));
  const byClock = [...sources].map((ssrc) => playedFrames(seat, ssrc))
    .flatMap((frames) => [...new Set(frames.map(({ clock }) => clock))].map((clock) => frames.filter((frame) => frame.clock === clock)));
  return byClock.flatMap((played) => {
    const between = (/** @type {number} */ start, /** @type {number} */ end) => played.filter(({ at }) => at >= start && at < end);
    const offsets = matched.map(({ at, delay }) => ({ at, ms: delay - quantile(between(at, at + WINDOW * STEP_MS).map(({ delay }) => delay), 0.5) }))
      .filter(({ ms }) => Number.isFinite(ms));
    const offsetAt = (/** @type {number} */ at) =>
      quantile(offsets.toSorted((a, b) => Math.abs(a.at - at) - Math.abs(b.at - at)).slice(0, NEAREST).map(({ ms }) => ms), 0.5);
    return offsets.length > 0 ? between(from.at, to.at).map(({ at, delay }) => delay + offsetAt(at)) : [];
  });
}
