// The delay from mouth to ear, found by matching how loud the microphone and the played track were over time.

/** @import { Level, Run } from "./record.js" */

const STEP_MS = 5;
/** Each second is matched by itself, since a listener's buffer grows and shrinks. */
const WINDOW = 1000 / STEP_MS;
const LONGEST_LAG = 5000 / STEP_MS;
/** A second that is mostly concealed or silent correlates less than this at every lag, and is left out. */
const LEAST_CORRELATION = 0.8;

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
 * For each measured second that the listener heard of the speaker, how many milliseconds earlier it was said.
 * @param {Run} run
 * @param {number} listener
 * @param {number} speaker
 */
export function soundDelays({ from, to, seats }, listener, speaker) {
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
    if (best > LEAST_CORRELATION) delays.push(STEP_MS * scores.indexOf(best));
  }
  return delays;
}
