// The classroom's chat: messages with the topic "chat", whose data is the text.

import { LessonError } from "../sdk/index.js";
import { element, find, setText } from "./dom.js";
import { nameOf } from "./people.js";

/** @import { Lesson } from "../sdk/index.js" */

/** Another page may send more than this one's field takes, and faster than anyone reads. */
const [MAX_LETTERS, MAX_LINES] = [2000, 300];

/** @param {Lesson} lesson */
export function setUpChat(lesson) {
  const [panel, opener] = [find("#chat", HTMLElement), find("#open-chat", HTMLButtonElement)];
  const [list, form, input] = [find("ol", HTMLElement, panel), find("form", HTMLFormElement, panel), find("input", HTMLInputElement, panel)];
  /** @type {Map<string, string>} by id, of those who have left too */
  const names = new Map();
  const send = find("button", HTMLButtonElement, form);
  let unread = 0;

  /**
   * @param {string} from
   * @param {string} text
   */
  function addLine(from, text) {
    const name = element("bdi", {}, from === lesson.me.id ? "You" : (names.get(from) ?? "Guest"));
    const line = element("li", { className: from === lesson.me.id ? "own" : "" }, name, element("p", { dir: "auto" }, text));
    name.dataset.member = from;
    list.append(line);
    if (list.children.length > MAX_LINES) list.firstElementChild?.remove();
    return line;
  }

  function show() {
    const { id, role, waiting } = lesson.me;
    const apart = lesson.awaitsTutor && role === "student";
    opener.hidden = waiting || !id;
    panel.hidden ||= waiting;
    if (!panel.hidden) unread = 0;
    opener.ariaExpanded = String(opener.classList.toggle("is-on", !panel.hidden));
    setText(find(".count", HTMLElement, opener), unread > 99 ? "99+" : String(unread || ""));
    input.placeholder = apart ? "Wait for your tutor" : role === "observer" ? "Write to the tutors" : "Write to everyone";
    send.ariaDisabled = apart ? "true" : null; // a disabled control would lose the focus
  }

  function toggle() {
    panel.hidden = !panel.hidden;
    show();
    (panel.hidden ? opener : input).focus();
  }

  lesson.on("message", ({ from, topic, data }) => {
    if (topic !== "chat" || typeof data !== "string") return;
    const line = addLine(from, data.length > MAX_LETTERS ? `${data.slice(0, MAX_LETTERS)}…` : data);
    if (lesson.people.some(({ id, role }) => id === from && role === "observer")) line.append(element("small", {}, "Only tutors can see this."));
    unread++;
    show();
  });
  for (const event of /** @type {const} */ (["joined", "changed"])) {
    lesson.on(event, (person) => {
      show();
      if (person.self || names.get(person.id) === nameOf(person)) return;
      names.set(person.id, nameOf(person));
      for (const name of list.querySelectorAll("bdi")) if (name.dataset.member === person.id) setText(name, nameOf(person));
    });
  }
  lesson.on("awaitstutor", show);

  input.maxLength = MAX_LETTERS;
  opener.addEventListener("click", toggle);
  panel.addEventListener("keydown", ({ key, isComposing }) => key === "Escape" && !isComposing && toggle());
  form.addEventListener("submit", async (event) => {
    event.preventDefault();
    const text = input.value.trim();
    if (!text || send.ariaDisabled) return;
    input.value = "";
    const line = addLine(lesson.me.id, text);
    line.classList.add("sending");
    line.scrollIntoView({ block: "nearest" });
    const observes = lesson.me.role === "observer";
    const readers = lesson.people.filter(({ waiting, role }) => !waiting && (!observes || role === "tutor"));
    await lesson.send(text, { topic: "chat" }).then(() => {
      if (!readers.some((reader) => lesson.people.includes(reader) && !reader.waiting)) line.append(element("small", {}, `${observes ? "No tutor" : "Nobody else"} was here to read this.`));
    }, (error) => {
      const missed = error instanceof LessonError && error.members?.map((id) => `\u2068${names.get(id) ?? "a guest"}\u2069`).join(", ");
      line.append(element("small", {}, `This may not have reached ${missed || "everyone"}.`));
    });
    line.classList.remove("sending");
  });
  show();
}
