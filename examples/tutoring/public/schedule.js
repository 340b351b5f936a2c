import { $, action, element, post } from "./page.js";

const field = (/** @type {string} */ name) => /** @type {HTMLInputElement} */ ($(`[name=${name}]`));

// The field takes local time, in whole minutes.
field("starts").valueAsNumber = (Math.floor(Date.now() / 60_000) - new Date().getTimezoneOffset()) * 60_000;

$("#booking").onsubmit = action(async () => {
  /** @type {{room: string, people: {name: string, role: string, link: string}[]}} */
  const { room, people } = await post("/lessons", {
    subject: field("subject").value,
    starts: new Date(field("starts").value),
    minutes: field("minutes").valueAsNumber,
    tutor: field("tutor").value,
    students: field("students").value.split("\n").filter((name) => name.trim()),
  });
  const items = people.map(({ name, role, link }) => element("li", Object.assign(element("a", name), { href: link, target: "_blank" }), ` (${role})`));
  $("#room").textContent = room;
  $("#links").replaceChildren(...items);
  $("#scheduled").hidden = false;
});
