// Turns a person's link samples into plain reasons for a freeze.

import { percent, rate } from "./dom.js";

/**
 * @typedef {{time: string, duration_ms: number, estimate_bps: number, uplink_estimate_bps: number, media_bps: number,
 *   resent_bps: number, loss: number, uplink_loss: number, rtt_ms: number, queue_delay_ms: number,
 *   pacer_delay_ms: number, token_bytes: number, resends: number, refusals: number, keyframe_requests: number,
 *   paused_streams: number}} Sample
 */
/** @typedef {{id: string, name: string, role: string, connected: boolean, samples: Sample[] | null}} PersonStats */
/** @typedef {{cause: string, from: number, to: number, text: string}} Incident */

/** Less than two full packets: the bucket cannot pay for a burst. */
const EMPTY_BUCKET_BYTES = 2400;
/** With this much queueing, repairs start to miss their deadline. */
const LONG_QUEUE_MS = 150;
/** Below this, repair all but never fails. */
const HEAVY_LOSS = 0.05;
/** Half of a camera's full rate. */
const SLOW_UPLINK_BPS = 750_000;
/** More than the 2 s that go unsampled when a connection ends, and than one healthy sample within an incident. */
const NOTICEABLE_GAP_MS = 3000;

/** @param {Sample} sample */
export const timeOf = (sample) => Date.parse(sample.time);

/**
 * A sample covers 2 s at first, and minutes once the relay has merged it with others.
 * @param {Sample} sample
 */
const startOf = (sample) => timeOf(sample) - sample.duration_ms;

/**
 * @param {Sample} a
 * @param {Sample} b
 */
const overlap = (a, b) => startOf(a) <= timeOf(b) && startOf(b) <= timeOf(a);

/**
 * The person's incidents, the newest first.
 * @param {PersonStats} person
 * @param {PersonStats[]} everyone
 * @param {number} maxAgeMs the room's age limit
 */
export function diagnose(person, everyone, maxAgeMs) {
  /** @type {Incident[]} */
  const incidents = [];
  const others = everyone.filter((other) => other !== person);
  const joins = everyone.flatMap(({ samples }) => samples?.slice(0, 1) ?? []);
  let previous = Infinity;
  for (const sample of person.samples ?? []) {
    const [from, to] = [startOf(sample), timeOf(sample)];
    if (from - previous > NOTICEABLE_GAP_MS) {
      incidents.unshift({ cause: "away", from: previous, to: from, text: "Not connected." });
    }
    previous = to;
    for (const found of [receiving(sample, others, joins, maxAgeMs), sending(sample)]) {
      if (!found) continue;
      const [cause, text] = found;
      const open = incidents.find((incident) => incident.cause === cause && from - incident.to <= NOTICEABLE_GAP_MS);
      if (open) open.to = to;
      else incidents.unshift({ cause, from, to, text });
    }
  }
  return incidents;
}

/**
 * @param {Sample} sample
 * @param {PersonStats[]} others
 * @param {Sample[]} joins each person's first sample
 * @param {number} maxAgeMs
 * @returns {[string, string] | undefined}
 */
function receiving(sample, others, joins, maxAgeMs) {
  if (sample.paused_streams > 0) {
    return ["paused", `Their link carried only ${rate(sample.estimate_bps)}, so video was paused to keep the sound.`];
  }
  const queue = sample.queue_delay_ms + sample.pacer_delay_ms;
  if (queue >= LONG_QUEUE_MS) return ["queue", `Their link was full: packets waited ${queue} ms.`];
  if (sample.keyframe_requests === 0 || joins.some((join) => overlap(join, sample))) {
    return undefined; // every join asks for keyframes
  }

  const froze = "The picture froze until a keyframe:";
  if (sample.refusals > 0 && sample.token_bytes < EMPTY_BUCKET_BYTES) {
    return ["budget", `${froze} ${percent(sample.loss)} loss used up the repair budget. A higher ratio or burst would help.`];
  }
  if (sample.loss > 0 && sample.rtt_ms * 2 > maxAgeMs) {
    return ["far", `${froze} a round trip of ${sample.rtt_ms} ms leaves little time for repair within ${maxAgeMs} ms.`];
  }
  const lossy = others.find((other) =>
    other.samples?.some((theirs) => overlap(theirs, sample) && theirs.uplink_loss >= Math.max(HEAVY_LOSS, sample.loss * 2)),
  );
  if (lossy) return [`from ${lossy.id}`, `${froze} packets were lost on the way from ${lossy.name || lossy.id}, not on this link.`];
  if (sample.loss >= HEAVY_LOSS || sample.refusals > 0) {
    return ["loss", `${froze} their link lost ${percent(sample.loss)} of packets, and not all were repaired in time.`];
  }
  return undefined; // someone turned a camera on
}

/**
 * @param {Sample} sample
 * @returns {[string, string] | undefined}
 */
function sending(sample) {
  if (sample.uplink_estimate_bps === 0 || sample.uplink_estimate_bps >= SLOW_UPLINK_BPS) return undefined;
  return ["uplink", `They could send only ${rate(sample.uplink_estimate_bps)}, so others saw them blurred or jerky.`];
}
