import { Lesson } from "@brightbay/brightrelay";
import { startDevices } from "./devices.js";
import { $, action, element, post, showError } from "./page.js";

/** @import { Person } from "@brightbay/brightrelay" */

const STATES = { idle: "Joining…", connecting: "Joining…", reconnecting: "Reconnecting…", ended: "You are not in the lesson." };

const ASK_EVERY_MS = 3000;
const secret = location.hash.slice(1);

// Another link differs only in its fragment, so the browser would keep this page and its lesson.
addEventListener("hashchange", () => location.reload());
// Browsers play sound only after a click.
Object.assign($("#join"), { onclick: action(join), disabled: false }); // an earlier press would have been lost

/** A Lesson is one stay, so each join makes a new one. */
async function join() {
  const lesson = new Lesson();
  showControls(lesson);
  showPeople(lesson);
  showChat(lesson);
  try {
    const { subject, token, urls } = await post("/join", { secret });
    $("h1").textContent = subject;
    await startDevices(lesson);
    await lesson.join({ url: urls, token });
    followRestarts(lesson, urls).catch(showError);
  } catch (error) {
    lesson.leave();
    throw error;
  }
}

/**
 * A `dev` cluster that is started again has other addresses and keys. A real one keeps them, and needs none of this.
 * @param {Lesson} lesson
 * @param {string[]} urls
 */
async function followRestarts(lesson, urls) {
  for (; lesson.state !== "ended"; await new Promise((later) => setTimeout(later, ASK_EVERY_MS))) {
    /** @type {{urls: string[]} | undefined} */
    const latest = lesson.state === "reconnecting" ? await post("/join", { secret }).catch(() => undefined) : undefined;
    if (!latest || lesson.state !== "reconnecting" || latest.urls.some((url) => urls.includes(url))) continue;
    lesson.leave();
    return join();
  }
}

/** @param {Lesson} lesson */
function status({ state, me, awaitsTutor }) {
  if (state !== "connected") return STATES[state];
  if (me.waiting) return "You are in the waiting room. Your tutor will let you in.";
  return awaitsTutor ? "Your tutor is not here." : "You are in the lesson.";
}

/** @param {Lesson} lesson */
function showControls(lesson) {
  function update() {
    const { state, me, devices, recording } = lesson;
    $("#status").textContent = status(lesson);
    $("#recording").hidden = !recording || state === "ended";
    $("#recording").textContent = state === "reconnecting" ? "● This lesson is recorded whenever it can be reached." : "● This lesson is being recorded.";
    $("#join").hidden = state !== "ended";
    $("main").hidden = state === "ended";
    $("#chat").hidden = me.waiting;
    for (const source of /** @type {const} */ (["microphone", "camera"])) {
      $(`#${source}`).ariaPressed = String(devices[source] !== null);
      $(`#${source}`).toggleAttribute("disabled", !me.mayPublish.includes(source));
    }
  }
  update();
  for (const event of /** @type {const} */ (["state", "changed", "recording", "awaitstutor"])) lesson.on(event, update);
  lesson.on("ended", showError);
  // A tutor's mute already shows as a disabled button, for just as long as it lasts.
  lesson.on("deviceerror", (error) => error.code.endsWith("_forbidden") || showError(error));
  lesson.on("soundblocked", () => ($("#sound").hidden = false));

  $("#microphone").onclick = action(() => lesson.setMicrophone(!lesson.devices.microphone));
  $("#camera").onclick = action(() => lesson.setCamera(!lesson.devices.camera));
  $("#leave").onclick = () => lesson.leave();
  $("#sound").onclick = action(async () => {
    await lesson.playSound();
    $("#sound").hidden = true;
  });
}

/** @param {Lesson} lesson */
function showPeople(lesson) {
  /** @type {Map<Person, HTMLElement>} */
  const tiles = new Map();

  /** @param {Person} person */
  function add(person) {
    const tile = $("figure", document.importNode(/** @type {HTMLTemplateElement} */ ($("#tile")).content, true));
    tile.prepend(person.video);
    $(".admit", tile).onclick = action(() => lesson.admit(person.id));
    $(".mute", tile).onclick = action(() => {
      const others = person.mayPublish.filter((source) => source !== "microphone");
      return lesson.allow(person.id, person.mayPublish.includes("microphone") ? others : [...others, "microphone"], { only: "microphone" });
    });
    tiles.set(person, tile);
    $("#tiles").append(tile);
    update();
  }

  // Hiding the buttons is a courtesy: the relay refuses these calls from a student.
  function update() {
    for (const [person, tile] of tiles) {
      const canManage = lesson.me.role === "tutor" && !person.self;
      $(".name", tile).textContent = person.self ? "You" : person.name;
      $(".state", tile).textContent = person.waiting ? "(waiting)" : person.audioMuted ? "(muted)" : "";
      $(".admit", tile).hidden = !canManage || !person.waiting;
      $(".mute", tile).hidden = !canManage || person.waiting;
      $(".mute", tile).textContent = person.mayPublish.includes("microphone") ? "Mute" : "Allow to speak";
    }
  }

  $("#tiles").replaceChildren();
  add(lesson.me);
  lesson.on("joined", add);
  lesson.on("changed", update);
  lesson.on("left", (person) => {
    tiles.get(person)?.remove();
    tiles.delete(person);
  });
}

/** @param {Lesson} lesson */
function showChat(lesson) {
  const input = /** @type {HTMLInputElement} */ ($("#chat input"));
  /** @type {(name: string, text: string) => HTMLElement} */
  const show = (name, text) => $("#chat ol").appendChild(element("li", element("bdi", name), ": ", text));

  // The relay vouches for `from`. All else is whatever that member's client chose to send.
  lesson.on("message", ({ from, topic, data }) => {
    if (topic === "chat" && typeof data === "string") show(lesson.people.find(({ id }) => id === from)?.name ?? from, data);
  });

  $("#chat form").onsubmit = action(async () => {
    const text = input.value;
    input.value = "";
    if (!text.trim()) return;
    const note = show("You", text).appendChild(element("small", " (sending)"));
    await lesson.send(text, { topic: "chat" }).then(() => note.remove(), (error) => (note.textContent = ` (failed: ${error.message})`));
  });
}
