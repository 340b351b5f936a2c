import { timeOf } from "./diagnosis.js";
import { element } from "./dom.js";

/** @import { Incident, Sample } from "./diagnosis.js" */
/** @typedef {Exclude<keyof Sample, "time" | "sends_video">} Field */
/**
 * @typedef {object} Chart
 * @property {string} title
 * @property {number} least keeps the scale from magnifying noise
 * @property {boolean} [perSecond] for counts, since samples differ in length
 * @property {(value: number) => string} format
 * @property {Partial<Record<Field, string>>} lines
 */
/** @typedef {{from: number, to: number}} Span */

/** @param {number} time */
export const clock = (time) => new Date(time).toLocaleTimeString(undefined, { hour12: false });

/**
 * @param {string} tag
 * @param {Record<string, string | number>} attributes
 */
function shape(tag, attributes) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, String(value));
  return made;
}

/**
 * Lines over time, with the incidents shaded and the latest values in the legend.
 * @param {Chart} chart
 * @param {Sample[]} samples at least one
 * @param {Incident[]} incidents
 * @param {Span} span
 */
export function drawChart({ title, least, perSecond, format, lines }, samples, incidents, span) {
  const fields = /** @type {Field[]} */ (Object.keys(lines));
  const value = (/** @type {Sample} */ sample, /** @type {Field} */ field) =>
    perSecond ? (1000 * sample[field]) / Math.max(1, sample.duration_ms) : sample[field];
  const top = Math.max(least, ...samples.flatMap((sample) => fields.map((field) => value(sample, field))));
  const x = (/** @type {number} */ time) => (100 * (time - span.from)) / Math.max(1, span.to - span.from);

  const plot = shape("svg", { viewBox: "0 -3 100 106", preserveAspectRatio: "none", role: "img", "aria-label": title });
  for (const { from, to } of incidents) {
    plot.append(shape("rect", { x: x(from), width: Math.max(1, x(to) - x(from)), y: -3, height: 106 }));
  }
  const legend = fields.map((field, i) => {
    const points = samples.map((sample) => `${x(timeOf(sample))},${100 - (100 * value(sample, field)) / top}`);
    plot.append(shape("polyline", { class: `line${i}`, points: points.join(" ") }));
    return element("span", { className: `line${i}` }, `${lines[field]} ${format(value(samples[samples.length - 1], field))}`);
  });
  return element("figure", {},
    element("figcaption", {}, element("b", {}, title), element("span", {}, `0 to ${format(top)}`)),
    plot,
    element("div", { className: "axis" }, element("span", {}, clock(span.from)), element("span", {}, clock(span.to))),
    element("div", { className: "legend" }, ...legend),
  );
}
