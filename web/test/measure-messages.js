// Times messages between two browsers that are both on one kind of link, and counts the sound that is concealed meanwhile.
//
//   node test/measure-messages.js [--link mobile15] [--up KBPS] [--down KBPS] [--loads 0x0,60x60] [--seconds 30] [--seed 0] [--firefox] [--width 640]
//
// A width of 0 leaves the cameras off.

import { parseArgs } from "node:util";
import { chromium, firefox } from "./lib/browser.js";
import { Cluster } from "./lib/cluster.js";
import { Messenger } from "./lib/messenger.js";
import { sleep } from "./lib/support.js";

const text = (/** @type {string} */ value) => /** @type {const} */ ({ type: "string", default: value });
const { values } = parseArgs({
  options: {
    link: text("mobile15"), up: text("0"), down: text("0"), loads: text("0x0,60x60,4x60,1x16384"), // messages a second, and their bytes
    seconds: text("30"), seed: text("0"), width: text("640"), firefox: { type: "boolean" },
  },
});
const seconds = Number(values.seconds);
const loads = values.loads.split(",").map((load) => load.split("x").map(Number)).map(([perSecond, bytes]) => ({ perSecond, bytes }));

/** @param {number[]} times */
function summary(times) {
  times.sort((a, b) => a - b);
  return [0.5, 0.9, 0.99, 1].map((share) => times[Math.ceil(share * times.length) - 1]).join(" ");
}

const cluster = await Cluster.start({ seed: Number(values.seed) });
const browsers = await Promise.all([chromium({ busyWidth: Number(values.width) }), ...(values.firefox ? [firefox()] : [])]);
try {
  const link = { name: values.link, downBps: 1000 * Number(values.down), upBps: 1000 * Number(values.up) };
  const { members } = await cluster.room({ link }, { link });
  const both = await Promise.all(members.map((member, i) => Messenger.join(browsers[i] ?? browsers[0], cluster, member, { camera: values.width !== "0" })));
  const sound = async () => {
    const stats = (await Promise.all(both.map(({ tab }) => tab.stats("inbound-rtp", "audio")))).flat();
    return ["concealedSamples", "totalSamplesReceived", "jitterBufferDelay", "jitterBufferEmittedCount"].map((name) => stats.reduce((sum, one) => sum + one[name], 0));
  };
  await sleep(10_000);
  const rows = [];
  for (const load of loads) {
    const [before, first] = [await sound(), both[0].sent];
    const [, ...resolved] = await Promise.all([sleep(seconds * 1000), ...both.map((one) => one.send({ ...load, count: Math.ceil(load.perSecond * seconds) }))]);
    const [concealed, samples, delay, emitted] = (await sound()).map((value, i) => value - before[i]);
    const arrived = [await both[0].hasAllOf(both[1]), await both[1].hasAllOf(both[0])].flatMap((times) => times.slice(first));
    rows.push({
      ...load, messages: arrived.length, "arrived, ms: p50 p90 p99 worst": summary(arrived), resolved: summary(resolved.flat()),
      "concealed, %": Number(((100 * concealed) / samples).toFixed(2)), "sound's buffer, ms": Math.round((1000 * delay) / emitted),
    });
  }
  console.table(rows);
} finally {
  await Promise.all([cluster.stop(), ...browsers.map((browser) => browser.close())]);
}
