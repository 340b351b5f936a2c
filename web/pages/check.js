// The classroom's check of devices and network.

import { Lesson } from "../sdk/index.js";
import { element, find, setText } from "./dom.js";

/**
 * @param {Lesson} lesson whose devices are checked as they are, if they are on
 * @param {Record<"microphone" | "camera", {id: string}>} choices
 * @param {() => Promise<{urls: string[], token: string}>} member
 */
export function setUpCheck(lesson, choices, member) {
  const dialog = find("#check", HTMLDialogElement);
  const [title, list] = [find("h1", HTMLElement, dialog), find("ul", HTMLElement, dialog)];
  const source = (/** @type {"microphone" | "camera"} */ device) => lesson.devices[device] ?? (choices[device].id || undefined);
  let running = false;

  async function run() {
    const { urls, token } = await member();
    const { ok, problems, opens } = await Lesson.check({ url: urls, token, microphone: source("microphone"), camera: source("camera") });
    setText(title, !ok ? "Something needs fixing" : problems.length > 0 ? "Your lesson should work" : "Everything works");
    list.append(...problems.map(({ message, blocking }) => element("li", { className: blocking ? "blocking" : "" }, message)));
    if (opens) list.append(element("li", {}, `You can join from ${opens.toLocaleString([], { dateStyle: "full", timeStyle: "short" })}.`));
  }

  find("#open-check", HTMLElement).addEventListener("click", async () => {
    dialog.showModal();
    if (running) return;
    running = true;
    setText(title, "Checking… Say something.");
    list.replaceChildren();
    await run().catch(() => setText(title, "The check couldn't run. Try to join."));
    running = false;
  });
}
