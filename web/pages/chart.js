import { element } from "./dom.js";

/** @import { Sample } from "../sdk/server/api.js" */
/** @import { Incident } from "../sdk/server/report.js" */
/** @typedef {Exclude<keyof Sample, "time" | "sends_video" | "sent_bytes" | "waiting" | "faults" | "unmeasured" | "loss_unknown" | "not_sent_to" | "relay" | "transport">} Field */
/**
 * @typedef {object} Chart
 * @property {string} title
 * @property {number} least keeps the scale from magnifying noise
 * @property {number} [most] what is reported late may seem higher
 * @property {boolean} [perSecond] for counts, since samples differ in length
 * @property {(value: number) => string} format
 * @property {Partial<Record<Field, string>>} lines
 */
/** @typedef {{from: number, to: number}} Span */

/** More than goes unsampled between two samples of one connection. */
const GAP_MS = 1500;

/** @param {number} time */
export const clock = (time, seconds = true) => new Date(time).toLocaleTimeString(undefined, { hourCycle: "h23", timeStyle: seconds ? "medium" : "short" });

/** @param {Sample} sample */
export const timeOf = (sample) => Date.parse(sample.time);

/** @param {Sample} sample */
export const startOf = (sample) => timeOf(sample) - sample.duration_ms;

/**
 * Groups samples into unbroken stretches on one relay and one transport.
 * @param {Sample[]} samples
 */
export function runsOf(samples) {
  /** @type {Sample[][]} */
  const runs = [];
  samples.forEach((sample, i) => {
    const last = samples[i - 1];
    if (!last || last.relay !== sample.relay || last.transport !== sample.transport || startOf(sample) - timeOf(last) > GAP_MS) runs.push([]);
    runs[runs.length - 1].push(sample);
  });
  return runs;
}

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 */
export function shape(tag, attributes) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, String(value));
  return made;
}

/**
 * Lines over time, with the incidents shaded and the means in the legend.
 * @param {Chart} chart
 * @param {Sample[]} samples at least one
 * @param {Incident[]} incidents
 * @param {Span} span
 */
export function drawChart({ title, least, most = Infinity, perSecond, format, lines }, samples, incidents, span) {
  const fields = /** @type {Field[]} */ (Object.keys(lines));
  const value = (/** @type {Sample} */ sample, /** @type {Field} */ field) =>
    perSecond ? (1000 * sample[field]) / Math.max(1, sample.duration_ms) : sample[field];
  const top = Math.min(most, Math.max(least, ...samples.flatMap((sample) => fields.map((field) => value(sample, field)))));
  const x = (/** @type {number} */ time) => (100 * (time - span.from)) / Math.max(1, span.to - span.from);

  const plot = shape("svg", { viewBox: "0 -3 100 106", preserveAspectRatio: "none", role: "img", "aria-label": title });
  for (const incident of incidents) {
    const [from, to] = [Date.parse(incident.from), Date.parse(incident.until)];
    plot.append(shape("rect", { x: x(from), width: Math.max(0.5, x(to) - x(from)), y: -3, height: 106 }));
  }
  const legend = fields.map((field, i) => {
    const known = samples.filter((sample) => field !== "loss" || !sample.loss_unknown);
    const sum = (/** @type {(sample: Sample) => number} */ of) => known.reduce((total, sample) => total + of(sample), 0);
    const point = (/** @type {Sample} */ sample, time = timeOf(sample)) => `${x(time)},${100 - (100 * value(sample, field)) / top}`;
    for (const run of runsOf(known)) {
      plot.append(shape("polyline", { class: `line${i}`, points: [point(run[0], startOf(run[0])), ...run.map((sample) => point(sample))].join(" ") }));
    }
    const mean = sum((sample) => value(sample, field) * sample.duration_ms) / Math.max(1, sum((sample) => sample.duration_ms));
    return element("span", { className: `line${i}` }, `${lines[field]} ${known.length > 0 ? format(mean) : "unknown"}`);
  });
  return element("figure", {},
    element("figcaption", {}, element("b", {}, title), element("span", {}, `0 to ${format(top)}`)),
    plot,
    element("div", { className: "axis" }, element("span", {}, clock(span.from)), element("span", {}, clock(span.to))),
    element("div", { className: "legend" }, "mean", ...legend),
  );
}
