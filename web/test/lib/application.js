import assert from "node:assert/strict";
import { once } from "node:events";
import { cp, readFile, symlink, writeFile } from "node:fs/promises";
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
  for (const name of ["react", "react-dom", "@types", "@roamhq"]) await symlink(join(WEB, "node_modules", name), join(cwd, "node_modules", name));
  const strictly = ["--allowJs", "--checkJs", "--strict", "--noEmit", "--module", "nodenext", "--jsx", "react-jsx"];
  const check = (/** @type {string[]} */ ...args) => run(join(WEB, "node_modules/.bin/tsc"), [...strictly, ...args], { cwd }).catch(({ stdout }) => assert.fail(stdout));
  // React Native's projects have no types of the DOM, and skip those of libraries. Those of @roamhq/wrtc have errors.
  await Promise.all([check("app.js", "react.tsx", "native.ts"), check("--skipLibCheck", "node.ts"), check("--lib", "es2022", "--skipLibCheck", "native.ts")]);
  return cwd;
}

/** Packs the SDK's folder, and gives the archive's path. */
export async function pack() {
  const { stdout } = await run("npm", ["pack", "--silent", "--pack-destination", scratch], { cwd: join(WEB, "sdk") });
  return join(scratch, stdout.trim());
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
