// Drives one person's browser from inside their namespace, and serves their page there. Each line of input is evaluated
// in the page and answered with its result. "fresh" opens the page anew, with no connection or TLS session left over.
//
//   node driver.js BROWSER SDK_FOLDER KEY_HASH

import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join, normalize } from "node:path";
import { createInterface } from "node:readline";
import { FIREFOX, puppeteer } from "../browsers.js";

const [name, sdk, keyHash] = process.argv.slice(2);
const ORIGIN = "http://127.0.0.1:8000";
const CHROMIUM = {
  executablePath: process.env.CHROMIUM ?? "/usr/bin/chromium", pipe: true,
  args: [
    "--no-sandbox", "--disable-gpu", "--disable-component-update", "--no-proxy-server", `--ignore-certificate-errors-spki-list=${keyHash}`,
    "--autoplay-policy=no-user-gesture-required", "--use-fake-ui-for-media-stream", "--use-fake-device-for-media-stream",
  ],
};

createServer(async ({ url = "" }, response) => {
  if (url === "/") return void response.writeHead(200, { "Content-Type": "text/html" }).end("<!doctype html><body>");
  const path = url.startsWith("/sdk/") ? join(sdk, normalize(url.slice("/sdk".length))) : join(import.meta.dirname, "page.js");
  response.writeHead(200, { "Content-Type": "text/javascript" }).end(await readFile(path));
}).listen(Number(new URL(ORIGIN).port), "127.0.0.1").unref();

const browser = await puppeteer.launch(name === "firefox" ? { ...FIREFOX, acceptInsecureCerts: true } : CHROMIUM);
let context, page;
for await (const line of createInterface(process.stdin)) {
  if (line === "close") break;
  if (line === "fresh") {
    await context?.close();
    context = await browser.createBrowserContext();
    page = await context.newPage();
    page.on("pageerror", (/** @type {Error} */ error) => console.error(`${name}: ${error.message}`));
    await page.goto(ORIGIN);
    await page.evaluate('import("/page.js").then(() => {})');
  }
  console.log(JSON.stringify((line !== "fresh" && (await page.evaluate(line))) ?? null));
}
await browser.close();
console.log("closed");
