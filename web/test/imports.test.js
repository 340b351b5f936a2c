// The shape of the SDK, by its imports, and the little that it brings along for React Native.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { constants, deflateRawSync } from "node:zlib";
import { buildSync } from "esbuild";
import { Linter } from "eslint";
import { inflate } from "../sdk/native/inflate.js";
import { WEB } from "./lib/support.js";

const SDK = join(WEB, "sdk");
/** What Node.js and React Native both have. */
const EVERYWHERE = "AbortController atob btoa clearInterval clearTimeout console fetch performance queueMicrotask setInterval setTimeout TextEncoder URL URLSearchParams WebSocket";
/** What else a module may name, since it does so only in a page. None of it is the DOM's. */
const IN_A_PAGE = {
  "connections/envelopes.js": "CompressionStream DecompressionStream ReadableStream Response",
  "connections/diagnosis.js": "navigator",
  "connections/ticker.js": "MessageChannel",
  "devices/devices.js": "navigator",
  "devices/sound-sender.js": "MessageChannel RTCRtpScriptTransform",
  "devices/still.js": "Event VideoFrame",
  "platform.js": "navigator RTCPeerConnection",
  "portable.js": "reportError TextDecoder",
  "rendering/redundancy.js": "MessageChannel RTCRtpScriptTransform",
  "worker.js": "Blob Worker",
};

/** @param {string[]} entryPoints */
function importsOf(...entryPoints) {
  const { metafile } = buildSync({ absWorkingDir: SDK, entryPoints, bundle: true, metafile: true, write: false, outdir: "out", packages: "external" });
  return new Map(Object.entries(metafile.inputs).map(([path, { imports }]) => [path, imports.flatMap(({ path, external }) => (external ? [] : path))]));
}

test("nothing that the native entry imports names the DOM, or what else an app lacks", () => {
  const paths = [...importsOf("native/index.js").keys()];
  assert.ok(paths.includes("people/people.js"));
  const named = paths.flatMap((path) => {
    const globals = Object.fromEntries(`${EVERYWHERE} ${Reflect.get(IN_A_PAGE, path) ?? ""}`.split(" ").map((name) => [name, true]));
    const problems = new Linter().verify(readFileSync(join(SDK, path), "utf8"), { languageOptions: { globals }, rules: { "no-undef": "error" } });
    return problems.map(({ message }) => `${path}: ${message}`);
  });
  assert.deepEqual(named, []);
});

test("the SDK's imports go in no circle", () => {
  const left = importsOf("index.js", "native/index.js", "react/index.js", "server/index.js", "worker/main.js");
  for (let size = 0; size !== left.size; ) {
    size = left.size;
    for (const [path, imports] of left) if (!imports.some((other) => left.has(other))) left.delete(path);
  }
  assert.deepEqual([...left.keys()], []);
});

test("a server can render the React entry", async () => {
  const [{ createElement }, { renderToString }, { useLesson, usePeople, Video }] = await Promise.all([import("react"), import("react-dom/server"), import("../sdk/react/index.js")]);
  function Page() {
    const { lesson, state, me } = useLesson({ url: "http://localhost", token: "token" });
    return createElement(Video, { track: me?.tracks.camera, title: `${state} ${usePeople(lesson).length}` });
  }
  assert.equal(renderToString(createElement(Page)), '<video title="idle 0"></video>');
});

test("inflate undoes each kind of block, and refuses what is cut short", () => {
  const inputs = [Buffer.alloc(0), Buffer.alloc(70_000, 7), randomBytes(70_000), readFileSync(join(SDK, "worker/script.js")), readFileSync(join(WEB, "package-lock.json"))];
  for (const input of inputs) {
    for (const options of [{ level: 0 }, { level: 1 }, { level: 9 }, { strategy: constants.Z_FIXED }]) {
      const deflated = deflateRawSync(input, options);
      assert.ok(input.equals(inflate(deflated)));
      assert.throws(() => inflate(deflated.subarray(0, -1)), RangeError);
    }
  }
});

test("with no TextDecoder, text is read as with one", async (t) => {
  const reference = new TextDecoder("utf-8", { ignoreBOM: true });
  const { TextDecoder: original } = globalThis;
  Object.assign(globalThis, { TextDecoder: undefined });
  t.after(() => Object.assign(globalThis, { TextDecoder: original }));
  const afresh = "../sdk/portable.js?without";
  const { toText } = await import(afresh);
  for (const bytes of [Buffer.from("\ufeff100% é数学😀\0\n"), Buffer.from([97, 0xff, 98, 0xe6, 0x95])]) assert.equal(toText(bytes), reference.decode(bytes));
});
