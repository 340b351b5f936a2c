// A device that was off stays off through a reload.

import { showError } from "./page.js";

/** @param {string} source */
function wasOn(source) {
  try {
    return sessionStorage.getItem(source) !== "off";
  } catch {
    return false; // the browser forbids that storage, so nobody knows
  }
}

/**
 * Someone without a camera or a microphone can still take part.
 * @param {import("@brightbay/brightrelay").Lesson} lesson
 */
export async function startDevices(lesson) {
  let before = lesson.devices;
  lesson.on("changed", () => {
    if (lesson.state === "ended") return; // that releases the devices, and is no choice
    const changed = /** @type {const} */ (["camera", "microphone"]).filter((source) => lesson.devices[source] !== before[source]);
    before = lesson.devices;
    for (const source of changed) sessionStorage.setItem(source, before[source] ? "on" : "off");
  });
  await Promise.all([lesson.setCamera(wasOn("camera")).catch(showError), lesson.setMicrophone(wasOn("microphone")).catch(showError)]);
}
