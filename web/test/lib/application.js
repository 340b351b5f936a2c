import { once } from "node:events";
import { cp, readFile, writeFile } from "node:fs/promises";
import { createServer } from "node:http";
import { join } from "node:path";
import { run, scratch, WEB } from "./support.js";

/**
 * Installs the SDK into a small application, and checks its types.
 * @param {string} source what `npm install` is given
 * @returns {Promise<string>} the application's directory
 */
export async function installApplication(source) {
  const cwd = join(scratch, "app");
  await cp(join(WEB, "test/app"), cwd, { recursive: true });
  await writeFile(join(cwd, "package.json"), '{"type": "module"}');
  await run("npm", ["install", "--prefer-offline", "--no-audit", source], { cwd });
  const strictly = ["--allowJs", "--checkJs", "--strict", "--noEmit", "--module", "nodenext"];
  await run(join(WEB, "node_modules/.bin/tsc"), [...strictly, "app.js"], { cwd });
  return cwd;
}

/**
 * Serves a directory on an origin of its own.
 * @param {import("node:test").TestContext} t
 * @param {string} directory
 */
export async function serve(t, directory) {
  const server = createServer(async (request, response) => {
    const path = new URL(request.url ?? "", "http://localhost").pathname;
    response.setHeader("Access-Control-Allow-Origin", "*");
    response.setHeader("Content-Type", path.endsWith(".js") ? "text/javascript" : "text/html");
    response.end(await readFile(join(directory, path)).catch(() => ""));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close());
  return `http://localhost:${/** @type {import("node:net").AddressInfo} */ (server.address()).port}`;
}
