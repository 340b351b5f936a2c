// One member's section of the operator's page.

import { SOURCES } from "../sdk/protocol.js";
import { clock, drawChart } from "./chart.js";
import { element, percent, rate, setText } from "./dom.js";

/** @import { Chart, Span } from "./chart.js" */
/** @import { LessonStats } from "../sdk/server/api.js" */
/** @import { Incident, MemberReport, ReportEvent, SentBytes } from "../sdk/server/report.js" */

/** So many of the latest lines are never folded, and so many of the gravest. */
const [LATEST_SHOWN, GRAVEST_SHOWN] = [8, 3];
/** A connection ends up to so long after its last sample. */
const UNSAMPLED_MS = 2000;
const OUTAGES = ["silent", "other_silent", "microphone", "camera", "sound"];

/** @type {Record<string, string>} */
const ENDS = {
  no_room: "the room was deleted", closed: "the room closed", removed: "they were removed", replaced: "they joined again",
  reconnect: "their connection had to be made again", unavailable: "the relay stopped",
};

/** @type {Record<string, string>} */
const CAUSES = { camera: "large cameras", thumbnail: "thumbnails", cover: "covers", screen: "screens", audio: "sound", resend: "resends", probe: "probes" };

/** @type {Chart[]} */
const CHARTS = [
  {
    title: "Their playback", least: 100, most: 1000, perSecond: true, format: (ms) => percent(ms / 1000),
    lines: { frozen_ms: "picture frozen", concealed_ms: "sound filled in" },
  },
  { title: "Loss", least: 0.05, format: percent, lines: { loss: "to them", uplink_loss: "from them" } },
  {
    title: "Repair, a second", least: 5, perSecond: true, format: (count) => count.toFixed(1),
    lines: { resends: "resent", refusals: "refused", keyframe_requests: "keyframes" },
  },
  {
    title: "Estimate", least: 2e6, format: rate,
    lines: { estimate_bps: "to them", uplink_estimate_bps: "from them", media_bps: "media sent" },
  },
  {
    title: "Delay", least: 100, format: (ms) => `${Math.round(ms)} ms`,
    lines: { rtt_ms: "round trip", queue_delay_ms: "link queue", pacer_delay_ms: "pacer" },
  },
];

/** @param {SentBytes} sent */
function billOf(sent = {}) {
  const total = Object.values(sent).reduce((sum, bytes) => sum + bytes, 0);
  const shares = Object.entries(sent).filter(([, bytes]) => bytes >= total / 100).map(([cause, bytes]) => `${CAUSES[cause] ?? cause} ${Math.round((100 * bytes) / total)}%`);
  return total ? [`They were sent ${(total / 1e6).toFixed(1)} MB: ${shares.join(", ")}.`] : [];
}

/** @param {LessonStats["people"][number]} person */
function standingOf({ role, waiting, may_publish: allowed = [...SOURCES], connected, samples }) {
  const last = samples?.at(-1);
  // A connection outlasts its client by many seconds.
  const presence = !connected ? "not connected" : last && last.silent_ms > 0.9 * last.duration_ms ? "not heard" : "connected";
  const limited = role !== "observer" && allowed.length < (role === "assistant" ? 1 : SOURCES.length);
  return [role, presence, waiting && "not let in yet", limited && `may publish ${allowed.join(" and ") || "nothing"}`].filter(Boolean).join(", ");
}

/**
 * Says in each member's section how they are now, or only their role if that is not known.
 * @param {LessonStats["people"]} people
 */
export function showStandings(people) {
  for (const label of document.querySelectorAll("small")) {
    const live = people.find(({ id }) => id === label.dataset.member);
    setText(label, live ? standingOf(live) : label.dataset.role ?? "");
  }
}

const seconds = (/** @type {number} */ ms) => `${(ms / 1000).toFixed(1)}\u00a0s`;

/** @param {Incident} incident */
function incidentLine({ from, until, cause, text, frozen_ms, concealed_ms }) {
  const [start, end] = [from, until].map((time) => clock(Date.parse(time)));
  const harm = [frozen_ms > 0 && `frozen ${seconds(frozen_ms)}`, concealed_ms >= 50 && `sound filled in ${seconds(concealed_ms)}`].filter(Boolean).join(", ");
  return {
    at: Date.parse(from),
    lostMs: Math.max(frozen_ms, concealed_ms, OUTAGES.includes(cause) ? Date.parse(until) - Date.parse(from) : 0),
    item: element("li", { className: "incident" }, element("time", {}, start === end ? start : `${start}–${end}`), text, " ", element("b", {}, harm)),
  };
}

/**
 * @param {ReportEvent} event
 * @param {Incident[]} incidents
 */
function eventLine({ time, type, relay, reason }, incidents) {
  const at = Date.parse(time);
  const cutOff = incidents.some(({ cause, from, until }) => cause === "silent" && Date.parse(from) <= at && at <= Date.parse(until) + UNSAMPLED_MS);
  const text = type === "joined" ? `Joined on ${relay}.` : reason ? `Left: ${ENDS[reason] ?? reason}.` : cutOff ? "Lost the connection." : "Left.";
  return { at, lostMs: 0, item: element("li", {}, element("time", {}, clock(at)), text) };
}

/**
 * @param {MemberReport} member
 * @param {LessonStats["people"][number] | undefined} live as they are now, if the room still has them
 * @param {Span} span
 */
export function memberSection(member, live, span) {
  const { samples = [], incidents = [], events = [] } = member;
  const lines = [...incidents.map(incidentLine), ...events.filter(({ type }) => type === "joined" || type === "left").map((event) => eventLine(event, incidents))];
  const gravest = lines.filter(({ lostMs }) => lostMs > 0).sort((a, b) => b.lostMs - a.lostMs).slice(0, GRAVEST_SHOWN);
  const items = lines.sort((a, b) => b.at - a.at).filter((line, i) => i < LATEST_SHOWN || gravest.includes(line)).map(({ item }) => item);
  const [id, earlier] = [`earlier-${member.id}`, lines.map(({ item }) => item).filter((item) => !items.includes(item))];
  if (earlier.length > 0) {
    items.push(element("li", {}, element("details", { id, open: document.getElementById(id)?.hasAttribute("open") },
      element("summary", { id: `unfold-${member.id}` }, `…and ${earlier.length} earlier.`), element("ul", {}, ...earlier))));
  }
  const standing = element("small", {});
  Object.assign(standing.dataset, { member: member.id, role: member.role ?? "" });
  return element("article", {},
    element("h2", {}, element("bdi", {}, member.name || live?.name || member.id), standing),
    element("p", {}, member.diagnosis ?? "They were not there."),
    ...billOf(member.totals?.sent_bytes).map((text) => element("div", {}, text)),
    element("ul", {}, ...items),
    element("div", { className: "charts" }, ...(samples.length > 0 ? CHARTS : []).map((chart) => drawChart(chart, samples, incidents, span))),
  );
}
