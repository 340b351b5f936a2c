import assert from "node:assert/strict";
import { test } from "node:test";
import { PaperLines } from "../sdk/devices/paper.js";

test("a document grows past 720 lines once, on a quick encoder and an easy path", () => {
  /** @type {(frameS: number, hardAt?: number) => number[]} at each 30 frames, on a connection that has encoded before */
  function linesFor(frameS, hardAt) {
    const paper = new PaperLines();
    return [0, 30, 60, 90, 120].map((frames) => {
      paper.observe({ framesEncoded: 500 + frames, totalEncodeTime: 50 + frames * frameS }, frames === hardAt);
      return paper.lines;
    });
  }
  assert.deepEqual(linesFor(0.01), [720, 720, Infinity, Infinity, Infinity]);
  assert.deepEqual(linesFor(0.05), [720, 720, 720, 720, 720]);
  assert.deepEqual(linesFor(0.01, 90), [720, 720, Infinity, 720, 720]);
});
