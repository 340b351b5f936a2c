// The classroom. Its settings are in the link's fragment, which no server or proxy sees:
// token or invite, any number of url, and overlay.

import { Lesson, LessonError } from "../sdk/index.js";
import { baseURL } from "../sdk/protocol.js";
import { setUpControls } from "./controls.js";
import { find } from "./dom.js";
import { ending } from "./messages.js";
import { load, save } from "./saved.js";
import { Grid, Tile } from "./tiles.js";

/** A warm failover is over before anyone could read why the picture hitched. */
const RECONNECTING_SHOWN_MS = 1200;

const link = new URLSearchParams(location.hash.slice(1));
const lesson = new Lesson();
const grid = new Grid(find("#grid", HTMLElement));
const myTile = new Tile(lesson.me);
const sound = find("#sound", HTMLButtonElement);
let reconnectingUntil = 0;
let poorLink = false;

/** @param {string} code */
function showEnding(code) {
  const { title, advice, retry } = ending(code);
  find("#ended-title", HTMLElement).textContent = title;
  find("#ended-advice", HTMLElement).textContent = advice;
  find("#rejoin", HTMLElement).hidden = !retry;
  find("#settings", HTMLDialogElement).close();
  document.body.dataset.view = "ended";
  find("#ended-title", HTMLElement).focus();
}

function showStatus() {
  const reconnecting = lesson.state === "reconnecting" || performance.now() < reconnectingUntil;
  let text = "";
  if (reconnecting) text = "Reconnecting… Stay on this page.";
  else if (lesson.state === "connecting") text = "Joining your lesson…";
  else if (lesson.state === "connected" && lesson.people.length === 0) text = "You're the first one here.";
  else if (poorLink) text = "Your connection is weak.";
  const status = find("#status", HTMLElement);
  status.classList.toggle("reconnecting", reconnecting);
  status.hidden = !text;
  if (status.textContent !== text) status.textContent = text; // or screen readers repeat it
}

/** Trades the invitation that `brightrelay dev` prints for a member of this tab's own. */
async function acceptInvite() {
  const body = JSON.stringify({ invite: link.get("invite"), name: find("#name", HTMLInputElement).value.trim() });
  const response = await fetch("dev/join", { method: "POST", body, headers: { "Content-Type": "application/json" } });
  if (response.status === 409) throw new LessonError("room_full", "the room is full");
  if (!response.ok) throw new LessonError(response.status < 500 ? "bad_token" : "unreachable", await response.text());
  return response.json();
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

async function join() {
  document.body.dataset.view = "lesson";
  grid.add(myTile);
  find("#grid", HTMLElement).focus();
  try {
    const { token, urls } = link.has("invite") ? await acceptInvite() : linkedMember();
    await lesson.join({ url: urls, token });
  } catch (error) {
    lesson.leave();
    const code = error instanceof LessonError ? (error.reason ?? error.code) : "unreachable";
    showEnding(code === "ended" ? "left" : code);
  }
}

lesson.on("joined", (person) => grid.add(new Tile(person)));
lesson.on("left", (person) => grid.remove(person));
lesson.on("changed", (person) => (person.self && !grid.tiles.has(person) ? myTile.update() : grid.update(person)));
lesson.on("token", (token) => save("token", { of: link.get("token"), token }));
lesson.on("soundblocked", () => (sound.hidden = false));
lesson.on("ended", ({ code }) => showEnding(code));
lesson.on("quality", ({ level }) => (poorLink = level === "poor"));
lesson.on("state", (state) => {
  if (state !== "reconnecting") return;
  reconnectingUntil = performance.now() + RECONNECTING_SHOWN_MS;
  setTimeout(showStatus, RECONNECTING_SHOWN_MS + 1);
});
for (const event of /** @type {const} */ (["state", "joined", "left", "quality"])) lesson.on(event, showStatus);

find("#lobby", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  join();
});
find("#leave", HTMLElement).addEventListener("click", () => {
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
  find("#preview", HTMLElement).append(myTile.root);
  myTile.follow(setUpControls(lesson, link.has("overlay")));
} else {
  showEnding("no_link");
}
