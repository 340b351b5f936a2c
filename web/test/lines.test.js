// The SDK's own offers, against the relay's. internal/control/negotiate writes the vectors.

import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { nextOffer } from "../sdk/connections/lines.js";

test("from a first offer and lines, the SDK writes the relay's later offers byte for byte", () => {
  const vectors = readFileSync(join(import.meta.dirname, "../../internal/control/negotiate/testdata/lines.jsonl"), "utf8").trim().split("\n");
  let [offer, compared] = [nextOffer({}, []), 0];
  for (const step of vectors.map((line) => JSON.parse(line))) {
    offer = step.offer ?? nextOffer(offer, step.lines);
    if (step.offer) continue;
    assert.equal(createHash("sha256").update(offer.sdp ?? "").digest("hex"), step.sha256, offer.sdp);
    assert.deepEqual(new Set(offer.tracks), new Set(step.tracks?.map((/** @type {any} */ { member, id, encodings }) => ({ member, id, encodings }))));
    compared++;
  }
  assert.equal(compared, 12);
});
