import { existsSync, writeFileSync } from "node:fs";
import { delimiter, join } from "node:path";
import puppeteer from "puppeteer-core";
import { scratch, tether } from "./support.js";

/** @param {import("puppeteer-core").LaunchOptions} options */
async function launch(options) {
  const browser = await puppeteer.launch(options);
  tether(/** @type {import("node:child_process").ChildProcess} */ (browser.process()));
  return browser;
}

/**
 * @param {string} variable
 * @param {string[]} names
 */
function locate(variable, names) {
  const onPath = (process.env.PATH ?? "").split(delimiter).flatMap((directory) => names.map((name) => join(directory, name)));
  const found = process.env[variable] ?? onPath.find(existsSync);
  if (!found) throw new Error(`install ${names[0]}, or set ${variable} to its path`);
  return found;
}

/**
 * Writes two seconds of a panning texture with sensor noise. Chromium's own test
 * pattern is so still that it would never need 1.5 Mbit/s.
 * @param {number} width
 */
function busyVideo(width) {
  const path = join(scratch, `busy${width}.y4m`);
  if (existsSync(path)) return path;
  const height = (width * 9) / 16;
  const frames = 60;
  const parts = [Buffer.from(`YUV4MPEG2 W${width} H${height} F30:1 Ip A1:1 C420jpeg\n`)];
  for (let frame = 0; frame < frames; frame++) {
    const pixels = Buffer.alloc(width * height * 1.5, 120);
    const pan = (2 * Math.PI * frame) / frames;
    for (let i = 0; i < width * height; i++) {
      const [x, y] = [(i % width) + 30 * Math.sin(pan), Math.floor(i / width) + 20 * Math.cos(pan)];
      pixels[i] = 128 + 50 * Math.sin(x / 23) * Math.cos(y / 17) + 25 * Math.sin((x * y) / 900) + (Math.random() * 5000) / width;
    }
    parts.push(Buffer.from("FRAME\n"), pixels);
  }
  writeFileSync(path, Buffer.concat(parts));
  return path;
}

/**
 * @param {{busyWidth?: number, allowDevices?: boolean, sharesTab?: string, args?: string[]}} [options]
 *   without busyWidth there are three cameras with a still pattern, which is cheap to encode. sharesTab is the title of the one that the picker chooses.
 */
export function chromium({ busyWidth, allowDevices = true, sharesTab, args = [] } = {}) {
  return launch({
    executablePath: locate("CHROMIUM", ["chromium", "chromium-browser", "google-chrome"]),
    defaultViewport: { width: 390, height: 640 }, // a phone, and cheap to draw
    // Hidden tabs slow their timers, as they do for a student.
    ignoreDefaultArgs: ["--disable-background-timer-throttling", "--disable-backgrounding-occluded-windows", "--disable-renderer-backgrounding", ...(sharesTab ? ["--mute-audio"] : [])],
    args: [
      ...(process.getuid?.() === 0 ? ["--no-sandbox"] : []),
      "--disable-gpu",
      "--disable-component-update",
      "--disable-features=WebUIOmniboxPopup,WebUIOmniboxAimPopup", // each window would spend over a second of CPU on its address bar
      "--allow-loopback-in-peer-connection",
      "--autoplay-policy=no-user-gesture-required",
      sharesTab ? `--auto-select-tab-capture-source-by-title=${sharesTab}` : "",
      allowDevices ? (sharesTab ? "--auto-accept-camera-and-microphone-capture" : "--use-fake-ui-for-media-stream") : "--deny-permission-prompts",
      busyWidth ? `--use-file-for-fake-video-capture=${busyVideo(busyWidth)}` : "",
      `--use-fake-device-for-media-stream${busyWidth ? "" : "=device-count=3,fps=5"}`,
      ...args,
    ].filter(Boolean),
  });
}

/** @param {Record<string, unknown>} [preferences] */
export function firefox(preferences) {
  return launch({
    browser: "firefox",
    executablePath: locate("FIREFOX", ["firefox-esr", "firefox"]),
    extraPrefsFirefox: {
      "media.navigator.streams.fake": true,
      "media.navigator.permission.disabled": true,
      "media.peerconnection.ice.loopback": true,
      "permissions.default.camera": 1, // loopback candidates also need a granted permission
      "permissions.default.microphone": 1,
      "media.autoplay.default": 0,
      ...preferences,
    },
  });
}
