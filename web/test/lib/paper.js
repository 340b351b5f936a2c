// A paper under a second camera, and what another page sees of it.

import { until } from "./support.js";

/** @import { Tab } from "./tab.js" */

/** Runs before the classroom. A camera that faces away shows a pink sheet full of writing, on which a pen moves, of the size that is asked for. */
export function holdPaper() {
  const { mediaDevices } = navigator;
  const open = mediaDevices.getUserMedia.bind(mediaDevices);
  mediaDevices.getUserMedia = async (constraints) => {
    const video = /** @type {any} */ (constraints?.video);
    if (video?.facingMode !== "environment") return open(constraints);
    const canvas = Object.assign(document.createElement("canvas"), { width: video.width.ideal, height: video.height.ideal });
    const pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    setInterval(() => {
      Object.assign(pen, { fillStyle: "#f0f" }).fillRect(0, 0, canvas.width, canvas.height);
      Object.assign(pen, { fillStyle: "#000", font: "40px serif" }).fillText(`x = ${Date.now()}`, 100, 100);
      for (let row = 4; row < 21; row++) pen.fillText(`${row}. Solve ${row * 7}x + ${row * 13} = ${row * 31}y − 4, and show each step of your working on the lines below.`, 100 + row, 50 * row);
    }, 1000 / video.frameRate.ideal);
    return canvas.captureStream();
  };
}

/** Runs before the classroom. It notes when another's paper last showed a frame, and when frames came back after a pause. */
export function watchPaper() {
  const [seen, watched] = [Object.assign(window, { paper: { at: 0, since: 0, lines: 0, frozenMs: 0 } }).paper, new WeakSet()];
  setInterval(() => {
    const video = /** @type {HTMLVideoElement | null} */ (document.querySelector(".tile.document:not(.self) video"));
    if (!video || watched.has(video)) return;
    watched.add(video);
    video.requestVideoFrameCallback(function shown() {
      if (seen.at && Date.now() - seen.at > 220) seen.frozenMs += Date.now() - seen.at;
      if (Date.now() - seen.at > 600) seen.since = Date.now();
      Object.assign(seen, { at: Date.now(), lines: video.videoHeight });
      video.requestVideoFrameCallback(shown);
    });
  }, 50);
}

/** @type {(tab: Tab) => Promise<{at: number, since: number, lines: number, frozenMs: number}>} */
export const paperAt = (tab) => tab.page.evaluate(() => Reflect.get(window, "paper"));
/** @type {(tab: Tab, from?: number) => Promise<unknown>} */
export const sees = (tab, from = Date.now()) => until("a second of the paper", () => paperAt(tab), ({ at, since }) => at > Math.max(from, since) + 1000);
