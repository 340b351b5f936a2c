import { platform } from "../platform.js";

/** Chromium on Linux fires `devicechange` for some devices only when it is asked for the list. */
const LOOK_EVERY_MS = 500;
/** After this long the person has seen that the device is off, and may rely on that. */
const WAITS_MS = 60_000;

/**
 * Waits until a device that was unplugged can be replaced: a microphone by any, and a camera only by itself, as another may show anything.
 * A device that ended and never left the list was stopped by its user or their system, and stays off.
 * @param {"microphone" | "camera"} kind
 * @param {MediaTrackSettings} lost
 * @param {() => boolean} wanted
 */
export async function comesBack(kind, lost, wanted) {
  const [until, listed] = [Date.now() + WAITS_MS, kind === "camera" ? "videoinput" : "audioinput"];
  for (let gone = false; lost.deviceId && wanted() && Date.now() < until; await new Promise((later) => setTimeout(later, LOOK_EVERY_MS))) {
    const all = (await platform.mediaDevices()?.enumerateDevices().catch(() => [])) ?? [];
    const usable = all.filter((device) => device.kind === listed && device.deviceId); // ids are hidden once the permission is gone
    const same = usable.some(({ deviceId, groupId }) => deviceId === lost.deviceId && (deviceId !== "default" || groupId === lost.groupId));
    gone ||= !same;
    if (gone && (kind === "camera" ? same : usable.length > 0)) return wanted() && Date.now() < until;
  }
  return false;
}
