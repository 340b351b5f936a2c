// A report's overview: one row for each member, on one time axis.

import { clock, runsOf, shape, startOf, timeOf } from "./chart.js";
import { element } from "./dom.js";

/** @import { Span } from "./chart.js" */
/** @import { MemberReport } from "../sdk/server/report.js" */

const TICK_STEPS_S = [5, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 14_400];
/** The axis has what the margins and the names, at up to a fifth, leave of the page. */
const [TICK_WIDTH_PX, MARGINS_PX] = [90, 80];
const KEYS = { connected: "connected", trouble: "trouble", frozen: "picture froze", concealed: "sound filled in", moved: "moved", barred: "could not join" };

/**
 * @param {MemberReport} member
 * @param {(time: number) => number} x
 */
function row({ samples = [], incidents = [] }, x) {
  const plot = shape("svg", { viewBox: "0 0 100 30", preserveAspectRatio: "none" });
  /** @type {(kind: keyof typeof KEYS, from: number, to: number, y: number, height: number, text: string) => void} */
  const bar = (kind, from, to, y, height, text) => {
    const rect = shape("rect", { class: kind, x: Math.min(x(from), 99.7), width: Math.max(0.3, x(to) - x(from)), y, height });
    rect.appendChild(shape("title", {})).textContent = `${clock(from)} ${text}`;
    plot.append(rect);
  };
  for (const run of runsOf(samples)) {
    bar("connected", startOf(run[0]), timeOf(run[run.length - 1]), 18, 10, `On ${run[0].relay}, over ${run[0].transport?.toUpperCase()}`);
  }
  for (const sample of samples) {
    // The square root keeps a short stall in sight beside a long one.
    const [frozen, concealed] = [sample.frozen_ms, sample.concealed_ms].map((ms) => 15 * Math.sqrt(Math.min(1, ms / Math.max(1, sample.duration_ms))));
    if (frozen) bar("frozen", startOf(sample), timeOf(sample), 17 - frozen, frozen, `Frozen for ${sample.frozen_ms} ms`);
    if (concealed) bar("concealed", startOf(sample), timeOf(sample), 17 - concealed, concealed, `${sample.concealed_ms} ms of sound filled in`);
  }
  const instants = incidents.filter(({ cause }) => ["moved", "refused", "failed"].includes(cause));
  for (const incident of [...incidents.filter((one) => one.cause !== "away" && !instants.includes(one)), ...instants]) {
    const [from, to] = [Date.parse(incident.from), Date.parse(incident.until)];
    if (instants.includes(incident)) bar(incident.cause === "moved" ? "moved" : "barred", from, to, 0, 30, incident.text);
    else bar("trouble", from, to, 18, 10, incident.text);
  }
  return plot;
}

/**
 * @param {MemberReport[]} members
 * @param {Span} span
 * @param {(time: number) => void} zoom
 */
export function drawTimeline(members, { from, to }, zoom) {
  const x = (/** @type {number} */ time) => (100 * (time - from)) / Math.max(1, to - from);
  const most = (0.8 * Math.min(innerWidth, 1280) - MARGINS_PX) / TICK_WIDTH_PX;
  const step = 1000 * (TICK_STEPS_S.find((seconds) => (to - from) / (1000 * seconds) < most) ?? 21_600);
  const ticks = element("div", { className: "ticks" });
  for (let time = Math.ceil(from / step) * step; x(time) < 97; time += step) {
    ticks.appendChild(element("span", {}, clock(time, step < 60_000))).style.left = `${x(time)}%`;
  }
  const rows = members.flatMap((member) => {
    const plot = row(member, x);
    plot.addEventListener("pointerdown", (event) => {
      const { left, width } = plot.getBoundingClientRect();
      if (event.pointerType === "mouse" && event.button === 0) zoom(from + ((to - from) * (event.clientX - left)) / width);
    });
    return [element("bdi", {}, member.name || member.id), plot];
  });
  const legend = Object.entries(KEYS).map(([kind, text]) => element("span", { className: kind }, text));
  return [...rows, ticks, element("div", { className: "legend" }, ...legend)];
}
