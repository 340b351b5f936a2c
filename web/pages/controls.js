import { LessonError } from "../sdk/index.js";
import { Choice } from "./choice.js";
import { element, find, percent, rate } from "./dom.js";
import { deviceProblem } from "./messages.js";

/** @import { Lesson, Quality } from "../sdk/index.js" */

/** Two reports are overdue by then. */
const QUALITY_LASTS_MS = 5000;
/** The devices wait this long to learn that they are not needed. */
const ROLE_WITHIN_MS = 2000;

const notice = find("#notice", HTMLElement);
/** @type {Map<string, string>} what the notice says, by device */
const problems = new Map();

function showProblems() {
  find("span", HTMLElement, notice).textContent = [...problems.values()].join(" ");
  notice.hidden = problems.size === 0;
}

/**
 * @param {string} about a device, or what else the problem is with
 * @param {string} text empty if it is over
 */
export function showProblem(about, text) {
  if (text) problems.set(about, text);
  else problems.delete(about);
  showProblems();
}

const mayUseAgain = (/** @type {string} */ device) => `You may use your ${device} again. It stays off until you press its button.`;

/** @param {unknown} error */
function showDeviceProblem(error) {
  if (!(error instanceof LessonError)) throw error;
  if (error.code === "ended") return;
  const [device, problem] = error.code.split(/_(?=[^_]*$)/);
  // The browser's refusal, the system's and a closed picker have one name. Only Chromium's words tell them apart.
  const refused = problem === "denied" && /system/i.test(String(error.cause));
  if (error.code === "screen_denied" && !refused && navigator.userAgent.includes("Chrome/")) return;
  showProblem(device, deviceProblem(refused ? `${device}_refused` : error.code));
}

/**
 * A device that failed stays off through a reload, so nothing else would say why.
 * @param {"microphone" | "camera"} device
 */
async function showIfBlocked(device) {
  const permission = await navigator.permissions?.query({ name: device }).catch(() => undefined); // not every browser knows these names
  if (permission?.state === "denied") showDeviceProblem(new LessonError(`${device}_denied`, "the browser's settings block it"));
}

/**
 * Wires the buttons, the settings and the overlay, and starts the devices.
 * @param {Lesson} lesson
 * @param {boolean} overlay whether the overlay starts open
 * @param {Promise<boolean>} unneeded whether no device is needed, as this member only watches or the link is dead
 * @param {string} whose the member and the room
 */
export function setUpControls(lesson, overlay, unneeded, whose) {
  find("button", HTMLElement, notice).addEventListener("click", () => {
    problems.clear();
    showProblems();
  });
  lesson.on("deviceerror", (error) => {
    const lifted = lesson.me.mayPublish.find((device) => error.code === `${device}_forbidden`);
    if (lifted) showProblem(lifted, mayUseAgain(lifted));
    else if (lesson.me.role !== "observer") showDeviceProblem(error);
  });

  const microphone = toggle(lesson, "microphone", ["Mute", "Unmute"]);
  const camera = toggle(lesson, "camera", ["Stop video", "Start video"]);
  toggle(lesson, "screen", ["Stop sharing", "Share"]);

  const lists = [list(lesson, "camera", camera), list(lesson, "microphone", microphone)];
  find("#open-settings", HTMLElement).addEventListener("click", async () => {
    const devices = (await navigator.mediaDevices?.enumerateDevices()) ?? [];
    for (const fill of lists) fill(devices);
    find("#settings", HTMLDialogElement).showModal();
  });
  setUpOverlay(lesson, overlay);
  const choices = { microphone, camera };
  for (const device of /** @type {const} */ (["microphone", "camera"])) {
    const known = unneeded.then((off) => {
      if (!off) return void showIfBlocked(device);
      choices[device].switch(false);
      showProblem(device, "");
    });
    choices[device].resume(whose, Promise.race([known, new Promise((resolve) => setTimeout(resolve, ROLE_WITHIN_MS))]));
  }
  return choices;
}

/**
 * @param {Lesson} lesson
 * @param {boolean} open
 */
function setUpOverlay(lesson, open) {
  const details = find("#overlay", HTMLElement);
  const wanted = find("#show-overlay", HTMLInputElement);
  wanted.checked = open;
  const showOverlay = () => (details.hidden = !wanted.checked || !details.hasChildNodes());
  /** @param {Record<string, string>} rows */
  function show(rows) {
    details.replaceChildren(...Object.entries(rows).flatMap(([name, value]) => [element("dt", {}, name), element("dd", {}, value)]));
    showOverlay();
  }
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  let lapse;
  wanted.addEventListener("change", showOverlay);
  lesson.on("quality", (quality) => {
    if (lesson.state !== "connected") return;
    show(describe(quality, lesson.relay ?? ""));
    clearTimeout(lapse);
    lapse = setTimeout(() => lesson.state === "connected" && show({ Connection: "not measured" }), QUALITY_LASTS_MS);
  });
  lesson.on("state", (state) => show({ Connection: state === "connected" ? "not measured" : state }));
}

/**
 * @param {Lesson} lesson
 * @param {"microphone" | "camera" | "screen"} device
 * @param {[string, string]} labels while on, and while off
 */
function toggle(lesson, device, labels) {
  const button = find(`#${device}`, HTMLButtonElement);
  const choice = new Choice(lesson, device, showDeviceProblem);
  let [wasLive, wasAllowed] = [false, true];
  const show = () => {
    // It would fill everyone's page at the admission.
    const waits = device === "screen" && lesson.me.waiting;
    if (waits && choice.on) return choice.switch(false);
    if (lesson.devices[device] && !wasLive) showProblem(device, ""); // it may come back by itself
    if (device === "screen" && !choice.on) showProblem("screen_audio", "");
    wasLive = Boolean(lesson.devices[device]);
    const [allowed, observes] = [lesson.me.mayPublish.includes(device), lesson.me.role === "observer"];
    if (observes) showProblem(device, "");
    else if (allowed && !wasAllowed) showProblem(device, mayUseAgain(device));
    else if (!allowed && wasAllowed) showProblem(device, device === "screen" && !choice.on ? "" : deviceProblem(`${device}_forbidden`));
    wasAllowed = allowed;
    button.disabled = !allowed || waits;
    button.hidden = observes || (device === "screen" && !navigator.mediaDevices?.getDisplayMedia);
    find("span", HTMLElement, button).textContent = allowed ? labels[choice.on ? 0 : 1] : "Locked";
    find("small", HTMLElement, button).hidden = !choice.starting;
    if (device === "screen") button.classList.toggle("is-on", choice.on);
    else button.classList.toggle("is-off", !choice.on);
  };
  button.addEventListener("click", () => {
    showProblem(device, "");
    choice.switch(!choice.on);
  });
  choice.addEventListener("change", show);
  show();
  return choice;
}

/**
 * Wires a list of devices. It shows the one in use, or while none is, the one that was picked.
 * @param {Lesson} lesson
 * @param {"microphone" | "camera"} device
 * @param {Choice} choice
 * @returns {(devices: MediaDeviceInfo[]) => void} fills it
 */
function list(lesson, device, choice) {
  const select = find(`#${device}s`, HTMLSelectElement);
  const show = () => {
    /** @type {HTMLElement} */ (select.parentElement).hidden = lesson.me.role === "observer";
    select.value = lesson.devices[device]?.getSettings().deviceId ?? choice.id;
    if (select.selectedIndex < 0) select.value = "";
  };
  select.addEventListener("change", () => choice.pick(select.value));
  choice.addEventListener("change", show);
  return (devices) => {
    // Ids are hidden until the device is allowed.
    const named = devices.filter(({ kind, deviceId }) => deviceId && kind === (device === "camera" ? "videoinput" : "audioinput"));
    select.replaceChildren(...named.map(({ deviceId, label }) => element("option", { value: deviceId }, label)));
    select.append(element("option", { value: "", hidden: true }, "The default"));
    show();
  };
}

/**
 * @param {Quality} quality
 * @param {string} relay
 */
function describe(quality, relay) {
  return {
    Connection: quality.level,
    "Loss to you": quality.level === "unknown" ? "unknown" : percent(quality.loss),
    "Loss from you": percent(quality.uplinkLoss),
    "Packets repaired": quality.resends.toLocaleString(),
    "Repairs refused": quality.refusals.toLocaleString(),
    "Estimate to you": rate(quality.estimateBps),
    "Estimate from you": rate(quality.uplinkEstimateBps),
    "Round trip": `${Math.round(quality.rttMs)} ms`,
    Relay: relay,
  };
}
