// Who is here and who waits, the tutor's controls over them, and the signs that everyone must see.

import { LessonError } from "../sdk/index.js";
import { SOURCES } from "../sdk/protocol.js";
import { showProblem } from "./controls.js";
import { element, find, setText } from "./dom.js";
import { callProblem } from "./messages.js";

/** @import { Lesson, Person } from "../sdk/index.js" */

const LABELS = { microphone: "Microphone", camera: "Camera", screen: "Screen" };
const ENDS_SOON_MINUTES = 5;

const nameOf = (/** @type {Person} */ person) => person.name || "Guest";

/**
 * Makes a tutor's call, and says so if it fails.
 * @param {Person} person
 * @param {Promise<void>} call
 */
async function report(person, call) {
  showProblem("call", "");
  await call.catch((error) => showProblem("call", callProblem(error instanceof LessonError ? error.code : "", nameOf(person))));
}

/** One person's row in the list. It is changed in place, so that the focus stays. */
class Row {
  root = element("li", {});
  /** What a tutor sees over the lesson while this person waits. */
  knock;
  #names = [element("bdi", {}), element("bdi", {})];
  #note = element("small", {});
  #boxes = SOURCES.map((name) => element("input", { type: "checkbox", name }));
  #allowed = element("span", { className: "allowed" });
  #remove = element("button", { type: "button", className: "remove" }, "Remove");
  #calls = 0;
  #lesson;
  #person;

  /**
   * @param {Lesson} lesson
   * @param {Person} person
   */
  constructor(lesson, person) {
    this.#lesson = lesson;
    this.#person = person;
    for (const [i, box] of this.#boxes.entries()) this.#allowed.append(element("label", {}, box, LABELS[SOURCES[i]]));
    const admit = element("button", { className: "primary" }, "Let in");
    this.knock = element("p", {}, element("span", {}, this.#names[1], " is waiting."), admit);
    this.root.append(element("span", { className: "who" }, this.#names[0], this.#note), this.#remove, this.#allowed);
    this.root.dataset.member = this.knock.dataset.member = person.id;
    admit.addEventListener("click", () => report(person, lesson.admit(person.id)));
    this.#remove.addEventListener("click", () => {
      if (confirm(`Remove ${nameOf(person)}? Their link will stop working.`)) report(person, lesson.remove(person.id));
    });
    this.#allowed.addEventListener("change", async () => {
      this.#calls++;
      this.update();
      await report(person, lesson.allow(person.id, SOURCES.filter((_, i) => this.#boxes[i].checked)));
      this.#calls--;
      this.update();
    });
  }

  update() {
    const [{ role, waiting, mayPublish }, { me }] = [this.#person, this.#lesson];
    const moderates = me.role === "tutor" && !me.waiting;
    for (const name of this.#names) setText(name, nameOf(this.#person));
    setText(this.#note, this.#calls > 0 ? "changing…" : waiting ? "waiting" : role);
    this.knock.hidden = !waiting;
    this.#remove.hidden = !moderates;
    this.#allowed.hidden = !moderates || role === "observer";
    if (this.#calls === 0) this.#boxes.forEach((box, i) => (box.checked = mayPublish.includes(SOURCES[i])));
  }
}

/** @param {Lesson} lesson */
function showSigns(lesson) {
  const observers = lesson.people.filter(({ role, waiting }) => role === "observer" && !waiting).map((person) => `\u2068${nameOf(person)}\u2069`);
  const minutes = Math.ceil(((lesson.closes?.getTime() ?? Infinity) - Date.now()) / 60_000);
  const signs = {
    recording: lesson.recording && "This lesson is being recorded",
    observers: observers.length > 0 && `Watching: ${observers.join(", ")}`,
    observing: lesson.me.role === "observer" && "You are watching. Nobody can see or hear you.",
    closing: minutes <= ENDS_SOON_MINUTES && `The lesson ends at ${lesson.closes?.toLocaleTimeString([], { timeStyle: "short" })}`,
  };
  for (const [id, text] of Object.entries(signs)) {
    const sign = find(`#${id}`, HTMLElement);
    sign.hidden = !text;
    setText(sign, text || "");
  }
}

/** @param {Lesson} lesson */
export function setUpPeople(lesson) {
  /** @type {Map<Person, Row>} */
  const rows = new Map();
  lesson.on("joined", (person) => {
    const row = new Row(lesson, person);
    rows.set(person, row);
    find("#people ul", HTMLElement).append(row.root);
    find("#knocks", HTMLElement).append(row.knock);
  });
  lesson.on("left", (person) => {
    rows.get(person)?.root.remove();
    rows.get(person)?.knock.remove();
    rows.delete(person);
  });
  for (const event of /** @type {const} */ (["joined", "left", "changed", "recording", "closes", "quality"])) {
    lesson.on(event, () => {
      for (const row of rows.values()) row.update();
      showSigns(lesson);
    });
  }
  find("#open-people", HTMLElement).addEventListener("click", () => find("#people", HTMLDialogElement).showModal());
}
