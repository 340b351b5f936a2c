// Times joins through the SDK. A tutor stays in each room, and one student after another joins it. See ../README.md.

import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { LINKS } from "../cells.js";
import { Stage } from "../stage.js";
import { BALANCER_URL, startWorld } from "./world.js";

const [GIVE_UP_MS, SLOW_MS, TUTOR_SETTLES_MS] = [25_000, 3000, 4000];
const COLUMNS = /** @type {const} */ (["sound", "picture", "heard", "seen"]);

const { values: options } = parseArgs({ options: {
  link: { type: "string", default: "mobile15" }, joins: { type: "string", default: "40" }, rooms: { type: "string", default: "1" },
  browser: { type: "string", default: "chromium" }, seed: { type: "string", default: "1" }, checkout: { type: "string", default: join(import.meta.dirname, "../../..") },
  prepare: { type: "boolean", default: false }, "no-udp": { type: "boolean", default: false }, elsewhere: { type: "boolean", default: false },
  balancer: { type: "boolean", default: false },
} });
if (!LINKS[options.link]) throw new Error(`--link must be one of ${Object.keys(LINKS).join(", ")}`);

/** @type {Record<typeof COLUMNS[number], number>[]} */
const rows = [];
let begun = 0;

/**
 * @param {Awaited<ReturnType<typeof startWorld>>} world
 * @param {number} i
 */
async function runRoom(world, i) {
  const [tutor, student] = [world.seat(2 * i), world.seat(2 * i + 1)];
  await tutor.refresh();
  await tutor.call("waitInLobby", world.invite(`room${i}`, "tutor"));
  await tutor.call("join");
  await sleep(TUTOR_SETTLES_MS);
  while (begun < Number(options.joins)) {
    const member = `student${begun++}`;
    const { url, token } = world.invite(`room${i}`, member);
    await student.refresh();
    const urls = options.elsewhere ? url.filter((each) => each !== BALANCER_URL).toReversed() : url;
    await student.call("waitInLobby", { url: options.balancer ? [BALANCER_URL] : urls, token, prepares: options.prepare });
    const at = await student.call("join");
    const until = at + GIVE_UP_MS;
    const [own, other] = await Promise.all([student.call("meet", { member: "tutor", until }), tutor.call("meet", { member, until })]);
    const [sound, picture, heard, seen] = [own.sound, own.picture, other.sound, other.picture].map((time) => (time ?? until) - at);
    rows.push({ sound, picture, heard, seen });
    console.log(JSON.stringify({ ...own, ...rows.at(-1) }));
    await student.call("leave");
  }
}

const stage = new Stage(join(tmpdir(), `joins-${process.pid}.log`));
for (const signal of ["SIGINT", "SIGTERM"]) process.once(signal, () => stage.clear().then(() => process.exit(1)));
try {
  const link = { ...LINKS[options.link], noUDP: options["no-udp"] };
  const world = await startWorld(stage, { ...options, link, seats: 2 * Number(options.rooms), checkout: resolve(options.checkout) });
  await Promise.all(Array.from({ length: Number(options.rooms) }, (_, i) => runRoom(world, i)));
} finally {
  await stage.clear();
}

console.log(`${rows.length} joins. Milliseconds from join(): median, p90, worst, and how many took over ${SLOW_MS}. A failure counts as ${GIVE_UP_MS}.`);
for (const column of COLUMNS) {
  const sorted = rows.map((row) => row[column]).sort((a, b) => a - b);
  console.log(column, ...[0.5, 0.9, 1].map((share) => sorted[Math.ceil(share * sorted.length) - 1]), sorted.filter((ms) => ms > SLOW_MS).length);
}
