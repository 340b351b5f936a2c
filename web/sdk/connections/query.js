// What a dial says of its client.

import { features } from "../abilities.js";
import { layout } from "../devices/publisher.js";
import { randomWords } from "../portable.js";
import { worker } from "../worker.js";

export const newClientID = () => randomWords(3).join("-").padEnd(8, "-");

/** @param {Record<string, string | undefined>} fields beside those that every dial has. Empty ones are left out. */
export function queryOf(fields) {
  return new URLSearchParams(Object.entries({ ...fields, tracks: layout(), features: features(Boolean(worker)), standbys: "1", hello: "1" }).filter(([, value]) => value));
}
