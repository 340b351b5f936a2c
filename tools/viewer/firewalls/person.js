// One person's browser, run inside their namespace. Each line of input is evaluated in the page, and answered with its result.
//
//   node person.js OPTIONS_AS_JSON

import { once } from "node:events";
import { createServer } from "node:http";
import { createInterface } from "node:readline";
import { FIREFOX, puppeteer } from "../browsers.js";

/** @type {{firefox?: boolean, proxy?: [string, number], publicPage?: string}} */
const { firefox, proxy, publicPage } = JSON.parse(process.argv[2]);
const HOST = "127.0.0.1:8000";
await once(createServer((_, response) => response.setHeader("Content-Type", "text/html").end("<body>")).listen(8000, "127.0.0.1"), "listening");

const firefoxProxy = proxy && { "network.proxy.type": 1, "network.proxy.ssl": proxy[0], "network.proxy.ssl_port": proxy[1] };
const browser = await puppeteer.launch({
  acceptInsecureCerts: true,
  ...(firefox ? { ...FIREFOX, extraPrefsFirefox: { ...FIREFOX.extraPrefsFirefox, ...firefoxProxy } } : {
    executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium",
    args: [
      "--no-sandbox", "--disable-gpu", "--disable-component-update", "--disable-quic", "--ignore-certificate-errors",
      "--autoplay-policy=no-user-gesture-required", "--use-fake-ui-for-media-stream", "--use-fake-device-for-media-stream",
      proxy ? `--proxy-server=${proxy.join(":")}` : "--no-proxy-server", ...(publicPage ? [`--ip-address-space-overrides=${HOST}=public`] : []),
    ],
  }),
});
const page = await browser.newPage();
page.on("pageerror", (/** @type {Error} */ error) => console.error(`page: ${error.message}`));
page.on("console", (/** @type {{text: () => string}} */ message) => console.error(message.text()));
const allowLocalNetwork = (/** @type {string} */ state) => browser.defaultBrowserContext().setPermission(`http://${HOST}`, { permission: { name: "local-network" }, state });
if (publicPage) await allowLocalNetwork("granted"); // until the SDK is loaded
await page.goto(`http://${HOST}`);
console.log("ready");
for await (const line of createInterface(process.stdin)) {
  if (line === "close") break;
  if (line === "deny") await allowLocalNetwork("denied");
  console.log(JSON.stringify(line === "deny" ? null : (await page.evaluate(JSON.parse(line))) ?? null));
}
await browser.close();
console.log("closed");
process.exit();
