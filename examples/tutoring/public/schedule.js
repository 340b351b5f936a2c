import { $, action, element, localTime, post } from "./page.js";

const field = (/** @type {string} */ name) => /** @type {HTMLInputElement} */ ($(`[name=${name}]`));

// The field takes local time, in whole minutes.
field("starts").valueAsNumber = (Math.floor(Date.now() / 60_000) - new Date().getTimezoneOffset()) * 60_000;

let latest = 0;

// Only the latest press shows links, so that nobody sends those of another booking.
for (const type of ["input", "invalid"]) $("#booking").addEventListener(type, () => ($("#scheduled").hidden = true), { capture: true });
$("#booking").onsubmit = action(async () => {
  const press = ++latest;
  $("#scheduled").hidden = true;
  /** @type {{room: string, subject: string, starts: string, ends: string, people: {name: string, role: string, link: string}[]}} */
  const { room, subject, starts, ends, people } = await post("/lessons", {
    subject: field("subject").value,
    starts: new Date(field("starts").value),
    minutes: field("minutes").valueAsNumber,
    tutor: field("tutor").value,
    students: field("students").value.split("\n").filter((name) => name.trim()),
  });
  if (press !== latest) return;
  $("#summary").replaceChildren(element("bdi", subject), `, ${localTime.formatRange(new Date(starts), new Date(ends))}`);
  const items = people.map(({ name, role, link }) => element("li", Object.assign(element("a", name), { href: link, target: "_blank" }), ` (${role})`));
  $("#error").textContent = ""; // of an earlier press
  $("#room").textContent = room;
  $("#links").replaceChildren(...items);
  $("#scheduled").hidden = false;
});
