import assert from "node:assert/strict";
import { test } from "node:test";
import { Seat } from "../sdk/people/seat.js";

test("a link is good only once its relay has had the time to measure it", (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const seat = new Seat(false, () => {}, () => {});
  /** @type {(ms: number, quality?: "poor" | "lost") => string} */
  function after(ms, quality) {
    now += ms;
    seat.identify({ member: "ann", role: "student", quality });
    return seat.person.quality;
  }
  assert.deepEqual([after(9000), after(4000), after(300)], ["unknown", "unknown", "good"]);
  assert.deepEqual([after(0, "lost"), after(100), after(2000, "poor")], ["lost", "unknown", "poor"]);
  seat.relinked();
  assert.deepEqual([after(1000), after(4000)], ["poor", "good"]);
});
