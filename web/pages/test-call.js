// The page /check. It imports the SDK late, so that a browser which cannot run that still gives a result.

import { element, find, setText } from "./dom.js";

/** @import { Problem } from "../sdk/check/check.js" */

const ANSWER_WITHIN_MS = 10_000;

const [start, copy] = [find("#start", HTMLButtonElement), find("#copy", HTMLButtonElement)];
const [verdict, list, video] = [find("#verdict", HTMLElement), find("#problems", HTMLElement), find("video", HTMLVideoElement)];
const result = find("#result", HTMLTextAreaElement);

/** @returns {Promise<{problems: Problem[], facts: Record<string, string>}>} */
async function run() {
  try {
    const response = await fetch("check", { method: "POST", signal: AbortSignal.timeout(ANSWER_WITHIN_MS) });
    if (!response.ok) return { problems: [{ code: "not_run", message: await response.text(), blocking: true }], facts: {} };
    const { callSelf } = await import("./self-call.js");
    return await callSelf(await response.json(), video);
  } catch (error) {
    return { problems: [{ code: "not_run", message: "Check your internet connection, and that your browser is up to date.", blocking: true }], facts: { Error: String(error) } };
  }
}

/** @param {Problem[]} problems */
function verdictOf(problems) {
  if (problems.some(({ code }) => code === "not_run")) return "The test couldn't run";
  if (problems.some(({ blocking }) => blocking)) return "Something needs fixing";
  return problems.length > 0 ? "Lessons should work" : "Everything works";
}

/** @param {boolean} running */
function show(running) {
  start.hidden = copy.hidden = /** @type {HTMLElement} */ (result.parentElement).hidden = running;
  video.hidden = !running;
}

start.addEventListener("click", async () => {
  show(true);
  setText(verdict, "Testing… Say something.");
  list.replaceChildren();
  const { problems, facts } = await run();
  setText(verdict, verdictOf(problems));
  list.append(...problems.map(({ message, blocking }) => element("li", { className: blocking ? "blocking" : "" }, message)));
  const lines = {
    "Brightrelay test call": verdictOf(problems), Problems: problems.map(({ code }) => code).join(", ") || "none",
    Time: new Date().toISOString(), Site: location.host, Browser: navigator.userAgent,
    // An iPad calls itself a Mac, but has touch.
    Device: `${navigator.hardwareConcurrency} cores, ${screen.width}x${screen.height}, ${navigator.maxTouchPoints} touch points`,
    ...facts,
  };
  result.value = Object.entries(lines).map(([name, value]) => `${name}: ${value}`).join("\n");
  setText(start, "Test again");
  setText(copy, "Copy the result");
  show(false);
});

copy.addEventListener("click", async () => {
  result.select();
  await navigator.clipboard?.writeText(result.value).then(() => setText(copy, "Copied"), () => {}); // it stays selected
});
