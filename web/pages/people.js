// Who is here and who waits, the tutor's controls over them, and the signs that everyone must see.

import { LessonError } from "../sdk/index.js";
import { SOURCES } from "../sdk/protocol.js";
import { showProblem } from "./controls.js";
import { element, find, setText } from "./dom.js";
import { callProblem } from "./messages.js";

/** @import { Lesson, Person } from "../sdk/index.js" */
/** @import { Hands } from "./hands.js" */

const LABELS = { microphone: "Microphone", camera: "Camera", screen: "Screen" };
const ENDS_SOON_MINUTES = 5;
/** Longer than a double click, and than it takes to see that a button has moved. */
const SETTLE_MS = 700;

export const nameOf = (/** @type {Person} */ person) => person.name || "Guest";

/**
 * Makes a tutor's call, and says so if it fails.
 * @param {Person} person
 * @param {Promise<void>} call
 */
async function report(person, call) {
  showProblem("call", "");
  await call.catch((error) => showProblem("call", callProblem(error instanceof LessonError ? error.code : "", nameOf(person))));
}

/**
 * Asks within the page, since the browser's `confirm` would stop the lesson's script, and with it any failover.
 * @param {Lesson} lesson
 * @param {Person} person
 */
function askToRemove(lesson, person) {
  const dialog = find("#removal", HTMLDialogElement);
  setText(find("bdi", HTMLElement, dialog), nameOf(person));
  find(".remove", HTMLElement, dialog).onclick = () => report(person, lesson.remove(person.id));
  dialog.showModal();
}

/** @param {Lesson} lesson */
function askToEnd(lesson) {
  const dialog = find("#end", HTMLDialogElement);
  find(".remove", HTMLElement, dialog).onclick = () => {
    find("#people", HTMLDialogElement).close();
    showProblem("call", "");
    lesson.end().catch((error) => showProblem("call", callProblem(error instanceof LessonError ? error.code : "", "the lesson")));
  };
  dialog.showModal();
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
  #lower = element("button", { type: "button", className: "lower" }, "Lower hand");
  #move = element("button", { type: "button", className: "move" });
  #admit = element("button", { className: "primary" }, "Let in");
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #settling;
  #calls = 0;
  #hands;
  #lesson;
  #person;

  /**
   * @param {Lesson} lesson
   * @param {Person} person
   * @param {Hands} hands
   */
  constructor(lesson, person, hands) {
    this.#hands = hands;
    this.#lesson = lesson;
    this.#person = person;
    for (const [i, box] of this.#boxes.entries()) this.#allowed.append(element("label", {}, box, LABELS[SOURCES[i]]));
    this.knock = element("p", {}, element("span", {}, this.#names[1], " is waiting."), this.#admit);
    this.root.append(element("span", { className: "who" }, this.#names[0], this.#note), this.#remove, this.#move, this.#lower, this.#allowed);
    this.root.dataset.member = this.knock.dataset.member = person.id;
    this.knock.hidden = !person.waiting;
    this.#admit.addEventListener("click", ({ isTrusted, detail }) => {
      const byKeyboard = isTrusted && detail === 0; // the focus moves with its button
      if (byKeyboard || !this.#admit.ariaDisabled) report(person, lesson.admit(person.id));
    });
    this.#lower.addEventListener("click", () => hands.lower(person.id));
    this.#move.addEventListener("click", ({ detail }) => detail > 1 || report(person, person.waiting ? lesson.admit(person.id) : lesson.sendBack(person.id)));
    this.#remove.addEventListener("click", () => askToRemove(lesson, person));
    this.#allowed.addEventListener("change", async ({ target }) => {
      this.#calls++;
      this.update();
      const only = SOURCES.find((_, i) => this.#boxes[i] === target); // the other boxes may be out of date
      await report(person, lesson.allow(person.id, SOURCES.filter((_, i) => this.#boxes[i].checked), { only }));
      this.#calls--;
      this.update();
    });
  }

  /** Ignores "Let in" for a moment, since it may have moved under a pointer that was aimed at someone else's. */
  settle() {
    this.#admit.ariaDisabled = "true";
    clearTimeout(this.#settling);
    this.#settling = setTimeout(() => (this.#admit.ariaDisabled = null), SETTLE_MS);
  }

  update() {
    const [{ role, waiting, mayPublish }, { me }] = [this.#person, this.#lesson];
    const moderates = me.role === "tutor" && !me.waiting;
    for (const name of this.#names) setText(name, nameOf(this.#person));
    setText(this.#note, this.#calls > 0 ? "changing…" : waiting ? "waiting" : role);
    this.knock.hidden = !waiting;
    this.#remove.hidden = this.#move.hidden = !moderates;
    setText(this.#move, waiting ? "Let in" : "Send to wait");
    this.#lower.hidden = !moderates || !this.#hands.raised.has(this.#person.id);
    this.#allowed.hidden = !moderates || role === "observer";
    this.#boxes.forEach((box, i) => (box.disabled = role === "assistant" && SOURCES[i] !== "microphone"));
    if (this.#calls === 0) this.#boxes.forEach((box, i) => (box.checked = mayPublish.includes(SOURCES[i])));
  }
}

/**
 * @param {Lesson} lesson
 * @param {Hands} hands
 */
function showSigns(lesson, hands) {
  const isolated = (/** @type {Person} */ person) => `\u2068${person.self ? "You" : nameOf(person)}\u2069`;
  const raised = hands.queue.flatMap((id) => [lesson.me, ...lesson.people].filter((person) => person.id === id)).map(isolated);
  const observers = lesson.people.filter(({ role, waiting }) => role === "observer" && !waiting).map(isolated);
  const minutes = lesson.closes ? Math.ceil((lesson.closes.getTime() - lesson.now.getTime()) / 60_000) : Infinity;
  const signs = {
    recording: lesson.recording && "This lesson is being recorded",
    observers: observers.length > 0 && `Watching: ${observers.join(", ")}`,
    observing: lesson.me.role === "observer" && !lesson.me.waiting && "You are watching. Nobody can see or hear you.",
    hands: raised.length > 0 && `Hand raised: ${raised.join(", ")}`,
    closing: minutes <= ENDS_SOON_MINUTES && `The lesson ends at ${lesson.closes?.toLocaleTimeString([], { timeStyle: "short" })}`,
  };
  for (const [id, text] of Object.entries(signs)) {
    const sign = find(`#${id}`, HTMLElement);
    sign.hidden = !text;
    setText(sign, text || "");
  }
}

/**
 * Settles each "Let in" that moves, and each that appears just after another has moved or gone.
 * @param {Map<Person, Row>} rows
 * @returns {() => void} to call after a change of the rows
 */
function guardKnocks(rows) {
  const messages = find("#messages", HTMLElement);
  /** @type {Map<Row, number>} */
  let tops = new Map();
  let movedAt = -Infinity;
  const noteMoves = () => {
    const [before, now] = [tops, performance.now()];
    tops = new Map([...rows.values()].filter(({ knock }) => !knock.hidden).map((row) => [row, messages.offsetTop + row.knock.offsetTop]));
    if ([...before].some(([row, top]) => tops.get(row) !== top)) movedAt = now;
    for (const [row, top] of tops) if (before.has(row) ? before.get(row) !== top : now - movedAt < SETTLE_MS) row.settle();
  };
  const sizes = new ResizeObserver(noteMoves);
  for (const selector of ["#signs", "#status", "#notice", "#knocks"]) sizes.observe(find(selector, HTMLElement));
  messages.addEventListener("click", noteMoves, { capture: true }); // a click can come before the frame that calls the observer
  return noteMoves;
}

/**
 * Ignores the pointer on the boxes and the other buttons for a moment after someone comes or goes, since that moves every row.
 * "Remove" needs no guard: its question names the person.
 * @param {Lesson} lesson
 */
function guardRows(lesson) {
  const dialog = find("#people", HTMLDialogElement);
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  let settling;
  const settle = () => {
    if (!dialog.open) return;
    dialog.classList.add("moved");
    clearTimeout(settling);
    settling = setTimeout(() => dialog.classList.remove("moved"), SETTLE_MS);
  };
  lesson.on("joined", settle);
  lesson.on("left", settle);
  dialog.addEventListener("click", (event) => {
    const byPointer = event.detail > 0;
    if (!byPointer || !(event.target instanceof Element) || !event.target.closest(".moved :is(.allowed, .lower, .move)")) return;
    event.preventDefault();
    event.stopPropagation();
  }, { capture: true });
}

/**
 * @param {Lesson} lesson
 * @param {Hands} hands
 */
export function setUpPeople(lesson, hands) {
  /** @type {Map<Person, Row>} */
  const rows = new Map();
  lesson.on("joined", (person) => {
    const row = new Row(lesson, person, hands);
    rows.set(person, row);
    find("#people ul", HTMLElement).append(row.root);
    find("#knocks", HTMLElement).append(row.knock);
  });
  lesson.on("left", (person) => {
    rows.get(person)?.root.remove();
    rows.get(person)?.knock.remove();
    rows.delete(person);
  });
  guardRows(lesson);
  const noteMoves = guardKnocks(rows);
  const end = find("#end-lesson", HTMLElement);
  end.addEventListener("click", () => askToEnd(lesson));
  const update = () => {
    end.hidden = lesson.me.role !== "tutor" || lesson.me.waiting;
    for (const row of rows.values()) row.update();
    showSigns(lesson, hands);
    noteMoves();
    const seesAll = lesson.state === "connected" && !lesson.me.waiting && !lesson.awaitsTutor;
    find("#people ul", HTMLElement).dataset.empty = seesAll ? "Nobody else is here." : "You can't see who is here yet.";
  };
  hands.addEventListener("change", update);
  for (const event of /** @type {const} */ (["joined", "left", "changed", "recording", "closes", "quality", "state", "awaitstutor"])) lesson.on(event, update);
  find("#open-people", HTMLElement).addEventListener("click", () => find("#people", HTMLDialogElement).showModal());
}
