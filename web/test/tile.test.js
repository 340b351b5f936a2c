// What size a tile asks for, with the browser's layout played by the test.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Tile } from "../sdk/rendering/tile.js";

/** @type {((entries: object[]) => void)[]} */
const observers = [];
class Observer {
  /** @param {(entries: object[]) => void} callback */
  constructor(callback) {
    observers.push(callback);
  }

  observe() {}
}
const document = new EventTarget();
Object.assign(globalThis, { document, devicePixelRatio: 1, ResizeObserver: Observer, IntersectionObserver: Observer, requestAnimationFrame() {} });

test("a tile keeps its size between two pictures", () => {
  const element = Object.assign(new EventTarget(), { isConnected: true, ownerDocument: document, getAttribute: () => null });
  const tile = new Tile(/** @type {any} */ (element), () => {});
  tile.size();
  /** @type {(picture: number[], box: number[]) => unknown} */
  const layOut = ([videoWidth, videoHeight], [width, height]) => {
    Object.assign(element, { videoWidth, videoHeight });
    observers[0]([{ contentRect: { width, height } }]);
    return tile.size();
  };
  // This is `max-width: 100%` in a column of 380 pixels.
  const [large, none, small] = [[[640, 360], [380, 214]], [[0, 0], [300, 150]], [[320, 180], [320, 180]]];
  const sizes = [large, none, small, none, large].map(([picture, box]) => layOut(picture, box));
  assert.deepEqual(sizes, ["small", "small", "large", "large", "large"]);
});

test("a tile keeps its video through a glance at another tab, and only so long", (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const element = Object.assign(new EventTarget(), { isConnected: true, ownerDocument: document, getAttribute: () => null });
  const tile = new Tile(/** @type {any} */ (element), () => tile.size());
  /** @type {(hidden: boolean, ms: number) => unknown} */
  const after = (hidden, ms) => {
    Object.assign(document, { hidden }).dispatchEvent(new Event("visibilitychange"));
    now += ms;
    return tile.size();
  };
  assert.deepEqual([after(true, 1900), after(false, 10), after(true, 1900), after(true, 200), after(false, 0)], ["large", "large", "large", "off", "large"]);
});
