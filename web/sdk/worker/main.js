// The worker's entry. `npm run generate` bundles it into script.js, which is what browsers run.

import { cover } from "./cover.js";
import { restamp } from "./restamp.js";
import { forget, transformFrames } from "./transforms.js";

const onmessage = (/** @type {MessageEvent} */ { data }) => (typeof data === "number" ? forget(data) : "sound" in data ? restamp(data) : cover(data));
Object.assign(globalThis, { onrtctransform: transformFrames, onmessage });
postMessage("running");
