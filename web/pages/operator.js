// The operator's page. The API key stays in memory, and the fragment names the room and the period on show.

import { clock } from "./chart.js";
import { element, find, setText } from "./dom.js";
import { memberSection, showStandings } from "./report.js";
import { drawTimeline } from "./timeline.js";

/** @import { LessonStats } from "../sdk/server/api.js" */
/** @import { Period, Report } from "../sdk/server/report.js" */
/**
 * @typedef {{name: string, zone: string, region?: string, alive: boolean, draining: boolean, store_leader: boolean, rooms: number,
 *   standby_rooms: number, people: number, streams: number, capacity: number, reserved: number, limit: number, unfit?: string}} Relay
 * @typedef {{id: string, members: {id: string, name: string}[] | null, owner: string, standby: string, epoch: number,
 *   budget: {ratio: number, burst_bytes: number, max_age_ms: number}, opens?: string, closes?: string, needs_tutor?: boolean, record?: boolean, video?: string}} Room
 */

const REFRESH_MS = 2000;
/** Figures that are older than this, and a refresh, are not on show. */
const ANSWER_WITHIN_MS = 4000;
const ROOMS_PER_PAGE = 25;
/** A report waits for relays and an archive that do not answer. */
const REPORT_WITHIN_MS = 12_000;
/** A moment is shown with this much before and after it. */
const ZOOM_MS = 90_000;
/** As in the example alert. */
const NEARLY_FULL = 0.85;

let key = "";
let after = "";
let next = "";
let latestRefresh = 0;
/** @type {Period | undefined} the whole of the lesson on show */
let lesson;
/** @type {ReturnType<typeof setTimeout> | undefined} */
let timer;
/** @type {{askedAt: number, people: LessonStats["people"]}} the room on show, as it is now */
let live = { askedAt: 0, people: [] };
/** When the report on show arrived. */
let shownAt = 0;

class Unanswered extends Error {}

/** @param {string} path */
async function get(path, withinMs = ANSWER_WITHIN_MS) {
  const unanswered = () => Promise.reject(new Unanswered("This node does not answer. Try another node's page."));
  // No key has a character that a header cannot carry.
  const response = /^[ -~]+$/.test(key)
    && (await fetch(`v1/${path}`, { headers: { Authorization: `Bearer ${key}` }, signal: AbortSignal.timeout(withinMs) }).catch(unanswered));
  if (!response || response.status === 401) {
    key = "";
    throw new Error("That API key was not accepted.");
  }
  const body = await response.json().catch(unanswered);
  if (!response.ok) throw new Error(body.field ? `The ${body.field} ${body.message}.` : body.message);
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
function rulesOf({ opens, closes, needs_tutor, record, video = "balanced" }) {
  const time = (/** @type {string} */ at) => new Date(at).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
  return [opens && `opens ${time(opens)}`, closes && `closes ${time(closes)}`, needs_tutor && "needs a tutor", record && "recorded", video !== "balanced" && `${video} video`].filter(Boolean).join("; ");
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

/** @param {Room} room */
function factsOf(room) {
  const { ratio, burst_bytes, max_age_ms } = room.budget;
  return (room.owner ? `On ${room.owner} (epoch ${room.epoch}), standby ${room.standby || "none"}. ` : "Not on any relay. ") +
    (rulesOf(room) && `Rules: ${rulesOf(room)}. `) +
    `Repair budget: ratio ${ratio}, burst ${Math.round(burst_bytes / 1024)} KiB, age limit ${max_age_ms} ms.`;
}

/** @param {Report} report */
function offerLessons({ lessons, from = "", until = "" }) {
  const middle = (Date.parse(from) + Date.parse(until)) / 2;
  lesson = lessons.findLast((one) => Date.parse(one.from) - ZOOM_MS <= middle) ?? lessons[0];
  const options = lessons.toReversed().map((one) => {
    const [start, end] = [Date.parse(one.from), Date.parse(one.until)];
    const label = `${new Date(start).toLocaleDateString([], { dateStyle: "medium" })}, ${clock(start, false)}–${clock(end, false)}`;
    return element("option", { value: one === lessons.at(-1) && !periodOnShow() ? "" : String(new URLSearchParams(one)), defaultSelected: one === lesson }, label);
  });
  const [list, fresh] = [find("#lessons", HTMLSelectElement), element("select", { id: "lessons" }, ...options)];
  if (!fresh.isEqualNode(list)) list.replaceChildren(...options); // or a refresh would close it
  find("#period", HTMLElement).hidden = !lesson;
  find("#whole", HTMLElement).hidden = !periodOnShow() || (Date.parse(from) === Date.parse(lesson?.from) && Date.parse(until) === Date.parse(lesson?.until));
  find("#latest", HTMLElement).hidden = !periodOnShow();
}

/** A refresh would take away the text that the operator is about to copy. */
function isHeld() {
  const selection = getSelection();
  return Boolean(selection && !selection.isCollapsed && find("#people", HTMLElement).contains(selection.anchorNode));
}

function showAge() {
  const isOld = find("#people", HTMLElement).hasChildNodes() && Date.now() - shownAt > REFRESH_MS + ANSWER_WITHIN_MS;
  const text = isHeld() ? "The figures below stand still while text is selected in them." : isOld ? `The figures below are from ${clock(shownAt)}.` : "";
  setText(find("#held", HTMLElement), text);
  find("#held", HTMLElement).hidden = !text;
}

/** Who is connected does not wait for the report, which may be slow. */
async function renewLive() {
  const askedAt = performance.now();
  const stats = await get(`rooms/${encodeURIComponent(roomOnShow())}/stats`).catch(() => undefined);
  if (askedAt < live.askedAt) return;
  live = { askedAt, people: stats?.people ?? [] };
  showStandings(live.people);
}

/** The report outlives the room and needs no store, so it is shown without them too. */
async function showLesson() {
  const [shown, path] = [location.hash, `rooms/${encodeURIComponent(roomOnShow())}`];
  /** @type {[Report, string, void]} */
  const [report, facts] = await Promise.all([
    get(`${path}/report?${periodOnShow()}`, REPORT_WITHIN_MS),
    get(path).then(factsOf, (error) => (error instanceof Unanswered ? "" : `Only the report is shown: ${error.message}.`)),
    renewLive(),
  ]);
  if (shown !== location.hash) return;
  const missing = report.missing ? ` No answer from ${report.missing.join(", ")}, so something may be missing.` : "";
  const empty = periodOnShow() && report.members.length === 0 ? " Nobody was in the room at that time." : "";
  setText(find("#lesson-facts", HTMLElement), `${facts} Times are in ${Intl.DateTimeFormat().resolvedOptions().timeZone}.${empty}${missing}`);
  offerLessons(report);
  if (isHeld()) return;
  const focused = document.activeElement?.closest("summary")?.id ?? "";
  const [people, span] = [live.people, { from: Date.parse(report.from ?? ""), to: Date.parse(report.until ?? "") }];
  const absent = people.filter(({ id }) => !report.members.some((member) => member.id === id)).map(({ id }) => ({ id }));
  find("#timeline", HTMLElement).replaceChildren(...(report.members.length > 0 ? drawTimeline(report.members, span, zoomTo) : []));
  find("#people", HTMLElement).replaceChildren(
    ...[...report.members, ...absent].map((member) => memberSection(member, people.find(({ id }) => id === member.id), span)),
  );
  document.getElementById(focused)?.focus({ preventScroll: true });
  shownAt = Date.now();
  showStandings(people);
  showAge();
}

const fragment = () => new URLSearchParams(location.hash.slice(1));
const roomOnShow = () => fragment().get("room") ?? "";
const periodOnShow = () => String(new URLSearchParams([...fragment()].filter(([name]) => name === "from" || name === "until")));

/** @param {Period | string} period empty for the latest lesson */
function showPeriod(period) {
  location.hash = String(new URLSearchParams([["room", roomOnShow()], ...new URLSearchParams(period)]));
}

/** @param {number} time */
function zoomTo(time) {
  showPeriod({ from: new Date(time - ZOOM_MS).toISOString(), until: new Date(time + ZOOM_MS).toISOString() });
}

async function refresh() {
  clearTimeout(timer);
  const mine = ++latestRefresh;
  const [room, began] = [roomOnShow(), performance.now()];
  find("#cluster", HTMLElement).hidden = Boolean(room);
  find("#lesson", HTMLElement).hidden = !room;
  find("#lesson-title", HTMLElement).textContent = room;
  const problem = await (room ? showLesson().catch(clearing("#lesson-facts", "#timeline", "#people")) : showCluster()).then(() => "", (error) => error.message);
  if (mine !== latestRefresh) return;
  Object.assign(find("#problem", HTMLElement), { hidden: !problem, textContent: problem });
  find("#sign-in", HTMLElement).hidden = Boolean(key);
  find("main", HTMLElement).hidden = !key;
  // A long report takes the node a while, which must not be most of its time.
  if (key) timer = setTimeout(refresh, Math.max(REFRESH_MS, room && !problem ? 5 * (performance.now() - began) : 0));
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
find("#lessons", HTMLSelectElement).addEventListener("change", () => showPeriod(find("#lessons", HTMLSelectElement).value));
find("#whole", HTMLElement).addEventListener("click", () => showPeriod(lesson ?? ""));
find("#latest", HTMLElement).addEventListener("click", () => showPeriod(""));
find("#period", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  const [hours, minutes] = find("#moment", HTMLInputElement).value.split(":").map(Number);
  // A lesson may pass midnight.
  const [first, last] = [lesson?.from, lesson?.until].map((day) => new Date(day ?? 0).setHours(hours, minutes, 30, 0));
  zoomTo(first < Date.parse(lesson?.from ?? "") - ZOOM_MS ? last : first);
});
find("#more", HTMLElement).addEventListener("click", () => {
  after = next;
  refresh();
});
setInterval(() => {
  if (!key || !roomOnShow()) return;
  showAge();
  renewLive();
}, REFRESH_MS);
addEventListener("hashchange", () => {
  live = { askedAt: performance.now(), people: [] };
  for (const selector of ["#lesson-facts", "#lessons", "#timeline", "#people", "#relays", "#rooms"]) find(selector, HTMLElement).replaceChildren();
  if (key) refresh();
});
