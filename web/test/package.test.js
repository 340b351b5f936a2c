// The SDK as an application gets it: from a git URL, through a bundler, and inside a framework.

import assert from "node:assert/strict";
import { cp, readFile, writeFile } from "node:fs/promises";
import { basename, join } from "node:path";
import { test } from "node:test";
import { build } from "esbuild";
import { installApplication, serve } from "./lib/application.js";
import { chromium } from "./lib/browser.js";
import { browserFor, closeWithoutErrors, clusterFor } from "./lib/fixtures.js";
import { run, scratch, until, WEB } from "./lib/support.js";
import { Tab } from "./lib/tab.js";

/** @import { Member } from "./lib/cluster.js" */

/** The page keeps its Lesson as a Vue component does. */
const MAIN = `
  import { ref } from "@vue/reactivity";
  import { Lesson } from "@brightbay/brightrelay";

  const lesson = ref(new Lesson());
  window.enter = async (options, camera) => {
    lesson.value.on("joined", ({ video }) => document.body.append(video));
    await Promise.all([lesson.value.setCamera(camera), lesson.value.setMicrophone(true)]);
    await lesson.value.join(options);
  };`;

/** Commits the package's files as they are now to a new repository, and gives its URL. */
async function repository() {
  const cwd = join(scratch, "repository");
  for (const path of ["package.json", ".gitignore", "web"]) {
    await cp(join(WEB, "..", path), join(cwd, path), { recursive: true, filter: (source) => !["node_modules", "types"].includes(basename(source)) });
  }
  for (const args of ["init", "add .", "-c user.name=test -c user.email=test@example.com commit -m test"]) await run("git", args.split(" "), { cwd });
  return `git+file://${cwd}`;
}

/** Runs before the page. Its worker can make no frame. */
function breakWorker() {
  window.Blob = class extends Blob {
    /** @param {ConstructorParameters<typeof Blob>} args */
    constructor(...[parts = [], options]) {
      super(['self.VideoFrame = function () { throw new Error("no frames today"); };', ...parts], options);
    }
  };
}

/**
 * Whether the picture moves, and on which kind of track.
 * @param {Tab} tab
 */
const picture = (tab) => tab.page.evaluate(() => new Promise((resolve) => {
  const video = document.querySelector("video");
  const [track] = /** @type {MediaStream | null | undefined} */ (video?.srcObject)?.getTracks() ?? [];
  video?.requestVideoFrameCallback(() => video.requestVideoFrameCallback(() => resolve(track && "writable" in track ? "covered" : "plain")));
  setTimeout(resolve, 700, "still");
}));

test("the repository and the SDK's folder are the same package", async () => {
  const [root, folder] = await Promise.all(["../package.json", "sdk/package.json"].map(async (path) => JSON.parse(await readFile(join(WEB, path), "utf8"))));
  const exports = JSON.parse(JSON.stringify(root.exports).replaceAll("./web/sdk/", "./"));
  assert.deepEqual([root.name, root.version, exports], [folder.name, folder.version, folder.exports]);
});

test("the SDK from a git URL, with its syntax lowered, in Vue's ref", async (t) => {
  const [directory, cluster, browser] = await Promise.all([repository().then(installApplication), clusterFor(t), browserFor(t, chromium())]);
  await build({
    stdin: { contents: MAIN, resolveDir: directory }, nodePaths: [join(WEB, "node_modules")], outfile: join(directory, "bundle.js"),
    bundle: true, minify: true, keepNames: true, target: "es2016",
  });
  const policy = "default-src 'self'; worker-src blob:; connect-src ws: http:";
  await writeFile(join(directory, "index.html"), `<!doctype html><meta http-equiv="Content-Security-Policy" content="${policy}"><script src="bundle.js"></script>`);
  const origin = await serve(t, directory);
  /** @type {(member: Member, camera: boolean, scripts?: (() => void)[]) => Promise<Tab>} */
  async function enter({ urls, token }, camera, scripts) {
    const tab = await Tab.open(browser, `${origin}/index.html`, undefined, scripts);
    await tab.page.evaluate((...args) => Reflect.get(window, "enter")(...args), { url: urls, token }, camera);
    return tab;
  }
  const { members } = await cluster.room({ link: { name: "wifi8" } }, {});
  const tutor = await enter(members[0], true);

  await t.test("its entry for servers calls the API", async () => {
    const script = `import { API } from "@brightbay/brightrelay/server";
      console.log((await new API({ urls: ["${cluster.info.api}"], key: "${cluster.info.api_key}" }).relays()).length);`;
    assert.equal((await run(process.execPath, ["--input-type=module", "-e", script], { cwd: directory })).stdout, "3\n");
  });

  await t.test("its worker covers a lossy picture", async () => {
    const student = await enter(members[1], false);
    await until("a covered picture", () => picture(student), (seen) => seen === "covered");
    await closeWithoutErrors([student]);
  });

  await t.test("an error in its worker reaches the page, and the picture goes on", async () => {
    const student = await enter(members[1], false, [breakWorker]);
    await student.page.evaluate(() => addEventListener("error", ({ message }) => document.body.append(message)));
    await student.shows("no frames today");
    await until("the plain picture", () => picture(student), (seen) => seen === "plain");
    await student.close();
  });
  await closeWithoutErrors([tutor]);
});
