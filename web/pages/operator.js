// The operator's page. The API key stays in memory, and the fragment names the lesson on show.

import { SOURCES } from "../sdk/protocol.js";
import { clock, drawChart } from "./chart.js";
import { diagnose, presence, startOf, timeOf } from "./diagnosis.js";
import { element, find, percent, rate, setText } from "./dom.js";

/** @import { Chart, Span } from "./chart.js" */
/** @import { Incident, PersonStats } from "./diagnosis.js" */
/**
 * @typedef {{name: string, zone: string, region?: string, alive: boolean, draining: boolean, store_leader: boolean, rooms: number,
 *   standby_rooms: number, people: number, streams: number, capacity: number, reserved: number, limit: number, unfit?: string}} Relay
 * @typedef {{id: string, members: {id: string, name: string}[] | null, owner: string, standby: string, epoch: number,
 *   budget: {ratio: number, burst_bytes: number, max_age_ms: number}, opens?: string, closes?: string, needs_tutor?: boolean, record?: boolean}} Room
 */

const REFRESH_MS = 2000;
/** Figures that are older than this, and a refresh, are not on show. */
const ANSWER_WITHIN_MS = 4000;
const ROOMS_PER_PAGE = 25;
const INCIDENTS_SHOWN = 6;
/** As in the example alert. */
const NEARLY_FULL = 0.85;

/** @type {Chart[]} */
const CHARTS = [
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
    title: "Delay", least: 100, format: (ms) => `${ms} ms`,
    lines: { rtt_ms: "round trip", queue_delay_ms: "link queue", pacer_delay_ms: "pacer" },
  },
];

let key = "";
let after = "";
let next = "";
let latestRefresh = 0;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;

class Unanswered extends Error {}

/** @param {string} path */
async function get(path) {
  const unanswered = () => Promise.reject(new Unanswered("This node does not answer. Try another node's page."));
  // No key has a character that a header cannot carry.
  const response = /^[ -~]+$/.test(key)
    && (await fetch(`v1/${path}`, { headers: { Authorization: `Bearer ${key}` }, signal: AbortSignal.timeout(ANSWER_WITHIN_MS) }).catch(unanswered));
  if (!response || response.status === 401) {
    key = "";
    throw new Error("That API key was not accepted.");
  }
  const body = await response.json().catch(unanswered);
  if (!response.ok) throw new Error(body.message);
  return body;
}

/**
 * For a failed refresh: takes away the figures that it would have replaced. If the node has stopped answering, those from its last answer are old too.
 * @param {string[]} selectors
 */
function clearing(...selectors) {
  const mine = latestRefresh;
  return (/** @type {Error} */ error) => {
    const old = error instanceof Unanswered ? [...selectors, "#relays", "#rooms"] : selectors;
    if (mine === latestRefresh) for (const selector of old) find(selector, HTMLElement).replaceChildren();
    throw error;
  };
}

/**
 * @param {string} selector
 * @param {string[]} headings
 * @param {(Node | string | number)[][]} rows
 */
function fillTable(selector, headings, rows) {
  const cell = (/** @type {Node | string | number} */ value) =>
    element("td", {}, typeof value === "number" ? value.toLocaleString() : value);
  const table = find(selector, HTMLTableElement);
  const fresh = element("table", { id: table.id },
    element("tr", {}, ...headings.map((heading) => element("th", {}, heading))),
    ...rows.map((row) => element("tr", {}, ...row.map(cell))),
  );
  if (!fresh.isEqualNode(table)) table.replaceWith(fresh); // or a refresh would steal focus and clicks
}

/**
 * @param {number} value
 * @param {number} max
 */
function gauge(value, max) {
  return element("span", {}, element("meter", { max, high: max * NEARLY_FULL, value }), ` ${value.toLocaleString()} of ${max.toLocaleString()}`);
}

/**
 * @param {Relay} relay
 * @param {boolean} stale the node is out of touch, so it may be the one that has failed
 */
function relayRow(relay, stale) {
  if (stale) return [relay.name, relay.zone, "unknown", "", "", "", "", ""];
  const state = relay.alive ? (relay.unfit ? "unfit" : relay.draining ? "draining" : "up") : "down";
  return [
    relay.name + (relay.store_leader ? " (store leader)" : ""), [relay.region, relay.zone].filter(Boolean).join("/"),
    element("span", { className: state, title: relay.unfit ?? "" }, state),
    relay.rooms, relay.standby_rooms, relay.people, gauge(relay.streams, relay.capacity), gauge(relay.reserved, relay.limit),
  ];
}

/** @param {Room} room */
function rulesOf({ opens, closes, needs_tutor, record }) {
  const time = (/** @type {string} */ at) => new Date(at).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
  return [opens && `opens ${time(opens)}`, closes && `closes ${time(closes)}`, needs_tutor && "needs a tutor", record && "recorded"].filter(Boolean).join("; ");
}

/** @param {PersonStats} person */
function standingOf(person) {
  const { role, waiting, may_publish: allowed = SOURCES } = person;
  const limited = role !== "observer" && allowed.length < SOURCES.length;
  return [role, presence(person), waiting && "not let in yet", limited && `may publish ${allowed.join(" and ") || "nothing"}`].filter(Boolean).join(", ");
}

/** @param {Room} room */
function roomRow(room) {
  const link = element("a", { href: `#${new URLSearchParams({ room: room.id })}` }, room.id);
  return [link, (room.members ?? []).map(({ id, name }) => name || id).join(", "), room.owner, room.standby, rulesOf(room)];
}

/** Each table fills by itself: the relays are worth seeing when the store is down. */
async function showCluster() {
  const results = await Promise.allSettled([
    get("relays").then(({ relays, stale = false }) => {
      const headings = ["Relay", "Zone", "State", "Rooms", "Standing by", "People", "Video streams", "Reserved"];
      fillTable("#relays", headings, (relays ?? []).map((/** @type {Relay} */ relay) => relayRow(relay, stale)));
      return stale;
    }).catch(clearing("#relays")).then((stale) => {
      if (stale) throw new Error("This node cannot reach the cluster's store, so its list of relays is old. Try another node's page.");
    }),
    get(`rooms?${new URLSearchParams({ after, limit: String(ROOMS_PER_PAGE) })}`).then((page) => {
      fillTable("#rooms", ["Room", "Members", "Relay", "Standby", "Rules"], (page.rooms ?? []).map(roomRow));
      next = page.next ?? "";
      Object.assign(find("#more", HTMLElement), { hidden: !next && !after, textContent: next ? "Next page" : "First page" });
    }).catch(clearing("#rooms")),
  ]);
  for (const result of results) if (result.status === "rejected") throw result.reason;
}

/** @param {Incident} incident */
function incidentItem({ from, to, text }) {
  return element("li", {}, element("time", {}, `${clock(from)}–${clock(to)}`), text);
}

/**
 * @param {string} member
 * @param {Incident[]} incidents
 */
function earlierIncidents(member, incidents) {
  const id = `earlier-${member}`;
  return element("details", { id, open: document.getElementById(id)?.hasAttribute("open") },
    element("summary", {}, `…and ${incidents.length} earlier.`), element("ul", {}, ...incidents.map(incidentItem)));
}

/**
 * @param {PersonStats} person
 * @param {Incident[]} incidents
 * @param {Span} span
 */
function personSection(person, incidents, span) {
  const samples = person.samples ?? [];
  const section = element("article", {},
    element("h2", {}, element("bdi", {}, person.name || person.id), element("small", {}, standingOf(person))),
  );
  if (samples.length === 0) return section;
  const items = incidents.slice(0, INCIDENTS_SHOWN).map(incidentItem);
  if (incidents.length > INCIDENTS_SHOWN) items.push(element("li", {}, earlierIncidents(person.id, incidents.slice(INCIDENTS_SHOWN))));
  const period = `From ${clock(startOf(samples[0]))} to ${clock(timeOf(samples[samples.length - 1]))}`;
  const nothing = element("p", { className: "up" }, `${period}, this relay saw nothing that would freeze this person's picture.`);
  section.append(
    items.length > 0 ? element("ul", {}, ...items) : nothing,
    element("div", { className: "charts" }, ...CHARTS.map((chart) => drawChart(chart, samples, incidents, span))),
  );
  return section;
}

/** @param {string} id */
async function showLesson(id) {
  const path = `rooms/${encodeURIComponent(id)}`;
  /** @type {[Room, {people: PersonStats[] | null}]} */
  const [room, stats] = await Promise.all([get(path), get(`${path}/stats`)]);
  if (id !== roomOnShow()) return;
  const { ratio, burst_bytes, max_age_ms } = room.budget;
  setText(find("#lesson-facts", HTMLElement),
    (room.owner ? `On ${room.owner} (epoch ${room.epoch}), standby ${room.standby || "none"}. ` : "Not on any relay. ") +
    (rulesOf(room) && `Rules: ${rulesOf(room)}. `) +
    `Repair budget: ratio ${ratio}, burst ${Math.round(burst_bytes / 1024)} KiB, age limit ${max_age_ms} ms. ` +
    "A lesson's history starts again when it moves to another relay.");
  // A refresh would take away the text that the operator is about to copy.
  const selection = getSelection();
  const held = Boolean(selection && !selection.isCollapsed && find("#people", HTMLElement).contains(selection.anchorNode));
  find("#held", HTMLElement).hidden = !held;
  if (held) return;
  const people = stats.people ?? [];
  const times = people.flatMap((person) => (person.samples ?? []).map(timeOf));
  const span = { from: Math.min(...times), to: Math.max(...times) };
  find("#people", HTMLElement).replaceChildren(
    ...people.map((person) => personSection(person, diagnose(person, people, max_age_ms), span)),
  );
}

const roomOnShow = () => new URLSearchParams(location.hash.slice(1)).get("room") ?? "";

async function refresh() {
  clearTimeout(timer);
  const mine = ++latestRefresh;
  const room = roomOnShow();
  find("#cluster", HTMLElement).hidden = Boolean(room);
  find("#lesson", HTMLElement).hidden = !room;
  find("#lesson-title", HTMLElement).textContent = room;
  const problem = await (room ? showLesson(room).catch(clearing("#lesson-facts", "#people")) : showCluster()).then(() => "", (error) => error.message);
  if (mine !== latestRefresh) return;
  Object.assign(find("#problem", HTMLElement), { hidden: !problem, textContent: problem });
  find("#sign-in", HTMLElement).hidden = Boolean(key);
  find("main", HTMLElement).hidden = !key;
  if (key) timer = setTimeout(refresh, REFRESH_MS);
}

find("#sign-in", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  key = find("#key", HTMLInputElement).value.trim();
  refresh();
});
find("#find", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  location.hash = String(new URLSearchParams({ room: find("#room", HTMLInputElement).value.trim() }));
});
find("#more", HTMLElement).addEventListener("click", () => {
  after = next;
  refresh();
});
addEventListener("hashchange", () => {
  for (const selector of ["#lesson-facts", "#people", "#relays", "#rooms"]) find(selector, HTMLElement).replaceChildren();
  if (key) refresh();
});
