// The classroom. Its settings are in the link's fragment, which no server or proxy sees:
// token or invite, any number of url, and overlay.

import { Lesson, LessonError } from "../sdk/index.js";
import { baseURL } from "../sdk/protocol.js";
import { setUpChat } from "./chat.js";
import { setUpCheck } from "./check.js";
import { keepDoubleClicksInOneDialog } from "./clicks.js";
import { setUpControls } from "./controls.js";
import { find, setText } from "./dom.js";
import { keepFocus } from "./focus.js";
import { Hands } from "./hands.js";
import { describeLesson } from "./lobby.js";
import { ending } from "./messages.js";
import { setUpPeople } from "./people.js";
import { load, save } from "./saved.js";
import { Grid, Tile } from "./tiles.js";

/** @import { Person } from "../sdk/index.js" */

/** A warm failover is over before anyone could read why the picture hitched. */
const RECONNECTING_SHOWN_MS = 1200;

const link = new URLSearchParams(location.hash.slice(1));
const lesson = new Lesson();
const grid = new Grid(find("#grid", HTMLElement));
const hands = new Hands(lesson);
const myTile = new Tile(lesson.me);
const sound = find("#sound", HTMLButtonElement);
let reconnectingUntil = 0;
let poorLink = false;
let hadCompany = false;

/**
 * @param {string} code
 * @param {Date} [at]
 */
function showEnding(code, at) {
  const { title, advice, retry } = ending(code, at);
  find("#ended-title", HTMLElement).textContent = title;
  find("#ended-advice", HTMLElement).textContent = advice;
  find("#rejoin", HTMLElement).hidden = !retry;
  for (const dialog of document.querySelectorAll("dialog")) dialog.close();
  document.body.dataset.view = "ended";
  find("#ended-title", HTMLElement).focus();
}

function showStatus() {
  const reconnecting = lesson.state === "reconnecting" || performance.now() < reconnectingUntil;
  const [{ waiting, role }, alone] = [lesson.me, lesson.people.every((person) => person.waiting)];
  hadCompany ||= !alone;
  let text = "";
  if (reconnecting) text = "Reconnecting… Stay on this page.";
  else if (lesson.state === "connecting") text = "Joining your lesson…";
  else if (waiting) text = "";
  else if (lesson.awaitsTutor && role === "student") text = "You'll see and hear the other students when your tutor is here.";
  else if (lesson.state === "connected" && lesson.people.length === 0) text = hadCompany ? "Everyone else has left." : "You're the first one here.";
  else if (poorLink) text = "Your connection is weak.";
  const status = find("#status", HTMLElement);
  status.classList.toggle("reconnecting", reconnecting);
  status.hidden = !text;
  setText(status, text);
}

/**
 * An observer has a sign in place of a tile, and someone else who waits has neither.
 * @param {Person} person
 */
function showPerson(person) {
  if (person.self) find("#waiting", HTMLElement).hidden = !person.waiting;
  if (document.body.dataset.view === "lobby") myTile.update();
  else if (person.role === "observer" || (person.waiting && !person.self)) grid.remove(person);
  else if (grid.tiles.has(person)) grid.update(person);
  else grid.add(person.self ? myTile : new Tile(person));
  showHands();
}

function showHands() {
  for (const [{ id }, { root }] of grid.tiles) root.classList.toggle("raised", hands.raised.has(id));
}

/** Trades the invitation that `brightrelay dev` prints for a member of this tab's own. */
async function acceptInvite(check = false) {
  const name = find("#name", HTMLInputElement).value.trim();
  save("name", name);
  const body = JSON.stringify({ invite: link.get("invite"), name, check, former: load("guest", "") });
  const response = await fetch("dev/join", { method: "POST", body, headers: { "Content-Type": "application/json" } });
  if (response.status === 409) throw new LessonError("room_full", "the room is full");
  if (!response.ok) throw new LessonError(response.status < 500 ? "bad_token" : "unreachable", await response.text());
  const guest = await response.json();
  save("guest", guest.token); // a reload gives up its seat
  return guest;
}

/**
 * A link may have been cut short, or have taken in the end of a sentence. A page on https can reach no node on http.
 * @param {string} url
 */
function isUsable(url) {
  try {
    return baseURL(url).startsWith("wss:") || location.protocol !== "https:";
  } catch {
    return false;
  }
}

/** The link's own token may have expired since it was renewed. */
function linkedMember() {
  const renewed = load("token", { of: "", token: "" });
  const urls = link.getAll("url").map((url) => url.replace(/[\s.,;:!?)>'"]+$/, "")).filter(isUsable);
  const token = (renewed.of === link.get("token") && renewed.token) || link.get("token");
  // A lone URL may have been cut in the middle.
  return { token, urls: urls.length > 1 ? urls : [...urls, new URL(".", location.href).href] };
}

/**
 * A short hash of a token's member and room, which leaves no name on a shared computer.
 * @param {string | null} token
 */
function holderOf(token) {
  try {
    const { room, sub } = JSON.parse(atob((token ?? "").split(".")[1].replaceAll("-", "+").replaceAll("_", "/")));
    return String([...`${room}/${sub}`].reduce((hash, letter) => Math.imul(hash ^ letter.charCodeAt(0), 0x1000193) >>> 0, 0x811c9dc5));
  } catch {
    return "guest"; // of an invitation, or the join says what is wrong with the link
  }
}

async function member(check = false) {
  return link.has("invite") ? acceptInvite(check) : linkedMember();
}

function prepare() {
  const { token, urls } = linkedMember();
  lesson.prepare({ url: urls, token: token ?? "" }).catch(() => {}); // the join says what is wrong with the link
}

async function join() {
  document.body.dataset.view = "lesson";
  grid.add(myTile);
  find("#grid", HTMLElement).focus();
  try {
    const { token, urls } = await member();
    await lesson.join({ url: urls, token });
  } catch (error) {
    lesson.leave();
    const code = error instanceof LessonError ? (error.reason ?? error.code) : "unreachable";
    showEnding(code === "ended" ? "left" : code, error instanceof LessonError ? error.at : undefined);
  }
}

lesson.on("joined", showPerson);
lesson.on("left", (person) => grid.remove(person));
lesson.on("changed", showPerson);
lesson.on("token", (token) => save("token", { of: link.get("token"), token }));
lesson.on("soundblocked", () => (sound.hidden = false));
lesson.on("ended", ({ code, at }) => showEnding(code, at));
lesson.on("quality", ({ level }) => (poorLink = level === "poor"));
lesson.on("state", (state) => {
  if (state !== "reconnecting") return;
  reconnectingUntil = performance.now() + RECONNECTING_SHOWN_MS;
  setTimeout(showStatus, RECONNECTING_SHOWN_MS + 1);
});
for (const event of /** @type {const} */ (["state", "joined", "left", "changed", "quality", "awaitstutor"])) lesson.on(event, showStatus);
hands.addEventListener("change", showHands);
setUpPeople(lesson, hands);
setUpChat(lesson);
keepFocus();
keepDoubleClicksInOneDialog();

find("#lobby", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  join();
});
find("#leave", HTMLElement).addEventListener("click", () => {
  hands.forget();
  lesson.leave();
  showEnding("left");
});
sound.addEventListener("click", () => {
  sound.hidden = true;
  lesson.playSound();
});
find("#rejoin", HTMLElement).addEventListener("click", () => location.reload());
addEventListener("hashchange", () => location.reload());

if (link.has("token") || link.has("invite")) {
  find("#name-field", HTMLElement).hidden = !link.has("invite");
  find("#name", HTMLInputElement).value = load("name", "");
  find("#preview", HTMLElement).append(myTile.root);
  const unneeded = link.has("invite") ? Promise.resolve(false) : describeLesson(linkedMember());
  const choices = setUpControls(lesson, link.has("overlay"), unneeded, holderOf(link.get("token")));
  myTile.follow(choices);
  setUpCheck(lesson, choices, () => member(true));
  if (!link.has("invite")) prepare();
} else {
  showEnding("no_link");
}
