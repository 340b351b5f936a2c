import { LessonError } from "../sdk/index.js";
import { element, find, percent, rate } from "./dom.js";
import { deviceProblem } from "./messages.js";

/** @import { Lesson, Quality } from "../sdk/index.js" */

const notice = find("#notice", HTMLElement);

/** @param {unknown} error */
export function showDeviceProblem(error) {
  if (!(error instanceof LessonError)) throw error;
  if (error.code === "screen_denied") return; // they closed the picker
  find("span", HTMLElement, notice).textContent = deviceProblem(error.code);
  notice.hidden = false;
}

/**
 * Wires the buttons, the settings and the overlay.
 * @param {Lesson} lesson
 * @param {boolean} overlay whether the overlay starts open
 */
export function setUpControls(lesson, overlay) {
  find("button", HTMLElement, notice).addEventListener("click", () => (notice.hidden = true));
  lesson.on("deviceerror", showDeviceProblem);

  toggle(lesson, "microphone", ["Mute", "Unmute"], (on) => lesson.setMicrophone(on));
  toggle(lesson, "camera", ["Stop video", "Start video"], (on) => lesson.setCamera(on));
  toggle(lesson, "screen", ["Stop sharing", "Share"], (on) => lesson.setScreen(on));
  find("#screen", HTMLElement).hidden = !navigator.mediaDevices?.getDisplayMedia;

  const cameras = find("#cameras", HTMLSelectElement);
  const microphones = find("#microphones", HTMLSelectElement);
  cameras.addEventListener("change", () => lesson.setCamera(cameras.value).catch(showDeviceProblem));
  microphones.addEventListener("change", () => lesson.setMicrophone(microphones.value).catch(showDeviceProblem));
  find("#open-settings", HTMLElement).addEventListener("click", async () => {
    const devices = (await navigator.mediaDevices?.enumerateDevices()) ?? [];
    list(cameras, devices.filter(({ kind }) => kind === "videoinput"), lesson.devices.camera);
    list(microphones, devices.filter(({ kind }) => kind === "audioinput"), lesson.devices.microphone);
    find("#settings", HTMLDialogElement).showModal();
  });

  const details = find("#overlay", HTMLElement);
  const wanted = find("#show-overlay", HTMLInputElement);
  wanted.checked = overlay;
  const showOverlay = () => (details.hidden = !wanted.checked || !details.hasChildNodes());
  wanted.addEventListener("change", showOverlay);
  lesson.on("quality", (quality) => {
    details.replaceChildren(...describe(quality, lesson.relay ?? ""));
    showOverlay();
  });
}

/**
 * @param {Lesson} lesson
 * @param {"microphone" | "camera" | "screen"} device
 * @param {[string, string]} labels while on, and while off
 * @param {(on: boolean) => Promise<void>} set
 */
function toggle(lesson, device, labels, set) {
  const button = find(`#${device}`, HTMLButtonElement);
  const show = () => {
    const on = Boolean(lesson.devices[device]);
    find("span", HTMLElement, button).textContent = labels[on ? 0 : 1];
    if (device === "screen") button.classList.toggle("is-on", on);
    else button.classList.toggle("is-off", !on);
  };
  button.addEventListener("click", () => {
    notice.hidden = true;
    set(!lesson.devices[device]).catch(showDeviceProblem).finally(show);
  });
  lesson.on("changed", show);
  show();
}

/**
 * @param {HTMLSelectElement} select
 * @param {MediaDeviceInfo[]} devices
 * @param {MediaStreamTrack | null} track
 */
function list(select, devices, track) {
  const named = devices.filter(({ deviceId }) => deviceId); // ids are hidden until the device is allowed
  select.replaceChildren(...named.map(({ deviceId, label }) => element("option", { value: deviceId }, label)));
  if (!track) select.prepend(element("option", { value: "", disabled: true }, "Off"));
  select.value = track?.getSettings().deviceId ?? "";
}

/**
 * @param {Quality} quality
 * @param {string} relay
 */
function describe(quality, relay) {
  return Object.entries({
    Connection: quality.level,
    "Loss to you": percent(quality.loss),
    "Loss from you": percent(quality.uplinkLoss),
    "Packets repaired": quality.resends.toLocaleString(),
    "Repairs refused": quality.refusals.toLocaleString(),
    "Estimate to you": rate(quality.estimateBps),
    "Estimate from you": rate(quality.uplinkEstimateBps),
    "Round trip": `${Math.round(quality.rttMs)} ms`,
    Relay: relay,
  }).flatMap(([name, value]) => [element("dt", {}, name), element("dd", {}, value)]);
}
