// Opens a person's browser on the page, inside their namespace.

import { writeFileSync } from "node:fs";
import { createRequire } from "node:module";
import { join } from "node:path";
import { likeSafari } from "../../web/test/lib/like-safari.js";
import { RELAY_ADDRESS } from "./relay.js";

/**
 * @callback Open
 * @param {import("./stage.js").Stage} stage
 * @param {{namespace: string, origin: string, clips: string, clip: string, height: number, safari?: boolean}} options
 * @returns {Promise<(method: string, argument?: object) => Promise<any>>} calls a method of the page's `seat`
 */

/** The browser tests' copy. */
export const puppeteer = createRequire(join(import.meta.dirname, "../../web/"))("puppeteer-core");
export const WIDTH = 1280;
export const FIREFOX = {
  browser: "firefox", executablePath: process.env.FIREFOX ?? "/usr/bin/firefox-esr",
  extraPrefsFirefox: {
    "media.navigator.streams.fake": true, "media.navigator.permission.disabled": true, "media.autoplay.default": 0,
    "permissions.default.camera": 1, "permissions.default.microphone": 1, "network.proxy.type": 0, "privacy.reduceTimerPrecision": false,
  },
};

/** @type {(method: string, argument?: object) => string} */
const script = (method, argument) => `seat.${method}(${JSON.stringify(argument) ?? ""})`;

/** @type {Open} */
export async function openChromium(stage, { namespace, origin, clips, clip, height, safari }) {
  const executablePath = join(stage.scratch, `chromium-${namespace}`);
  writeFileSync(executablePath, `#!/bin/sh\nexec ip netns exec ${namespace} ${process.env.CHROMIUM ?? "chromium"} "$@"\n`, { mode: 0o755 });
  const browser = await puppeteer.launch({
    executablePath, pipe: true, handleSIGINT: false, handleSIGTERM: false,
    args: [
      "--no-sandbox", "--disable-gpu", "--disable-component-update", "--disable-quic", "--no-proxy-server",
      `--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE ${RELAY_ADDRESS}, EXCLUDE 127.0.0.1`,
      "--autoplay-policy=no-user-gesture-required", "--use-fake-ui-for-media-stream", "--use-fake-device-for-media-stream",
      `--use-file-for-fake-video-capture=${join(clips, `${clip}.y4m`)}`, `--use-file-for-fake-audio-capture=${join(clips, "speech.wav")}`,
    ],
  });
  stage.atEnd(() => browser.close());
  const page = await browser.newPage();
  page.on("pageerror", (/** @type {Error} */ error) => console.error(`${namespace}: ${error.message}`));
  await browser.defaultBrowserContext().overridePermissions(origin, ["camera", "microphone"]);
  await page.goto(origin);
  if (safari) await page.evaluate(likeSafari); // The page has taken what it measures with by now.
  await page.setViewport({ width: WIDTH, height });
  return (method, argument) => page.evaluate(script(method, argument));
}

/** @type {Open} */
export async function openFirefox(stage, { namespace, origin, height }) {
  const driver = stage.start(namespace, [process.execPath, join(import.meta.dirname, "firefox.js"), origin, String(height)]);
  stage.atEnd(() => driver.ask("close"));
  await driver.ask();
  return async (method, argument) => JSON.parse(await driver.ask(script(method, argument)));
}
