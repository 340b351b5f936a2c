// Turns a person's link samples into plain reasons for a bad picture. A relay cannot see whether it froze.

import { percent, rate } from "./dom.js";

/**
 * @typedef {{time: string, duration_ms: number, estimate_bps: number, uplink_estimate_bps: number, media_bps: number,
 *   resent_bps: number, loss: number, uplink_loss: number, rtt_ms: number, queue_delay_ms: number,
 *   pacer_delay_ms: number, token_bytes: number, resends: number, refusals: number, keyframe_requests: number,
 *   paused_streams: number, silent_ms: number, sends_video: boolean}} Sample
 */
/** @typedef {{id: string, name: string, role: string, may_publish?: string[], waiting?: boolean, connected: boolean, samples: Sample[] | null, moved?: Move}} PersonStats */
/** @typedef {{time: string, from: string, cause: string}} Move */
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

/** A longer sample has been merged from several, and has the worst of each level, which may have been minutes apart. */
const LONGEST_WHOLE_MS = 3500;

/** Why a room left its relay. @type {Record<string, string>} */
const MOVES = {
  dead: "had stopped answering", deaf: "could not be reached by most of its clients", complaint: "could not be reached by a member",
  storeless: "was cut off from the store", starved: "was overloaded", drain: "was being drained", uneven: "had more than its share of the load",
  far: "was far from a member with a lossy link",
};

/** @param {Sample} sample */
export const timeOf = (sample) => Date.parse(sample.time);

/**
 * A sample covers 2 s at first, and minutes once the relay has merged it with others.
 * @param {Sample} sample
 */
export const startOf = (sample) => timeOf(sample) - sample.duration_ms;

/**
 * @param {Sample} a
 * @param {Sample} b
 */
const overlap = (a, b) => startOf(a) <= timeOf(b) && startOf(b) <= timeOf(a);

/**
 * A connection outlasts its client by many seconds.
 * @param {PersonStats} person
 */
export function presence({ connected, samples }) {
  const last = samples?.at(-1);
  if (!connected) return "not connected";
  return last && last.silent_ms > 0.9 * last.duration_ms ? "not heard" : "connected";
}

/**
 * The person's incidents, the newest first.
 * @param {PersonStats} person
 * @param {PersonStats[]} everyone
 * @param {number} maxAgeMs the room's age limit
 */
export function diagnose(person, everyone, maxAgeMs) {
  /** @type {Incident[]} */
  const incidents = person.moved ? [move(person.moved)] : [];
  /** The loss in the sample that each incident's text is of. @type {Map<Incident, number>} */
  const worst = new Map();
  const others = everyone.filter((other) => other !== person);
  const joins = everyone.flatMap(({ samples }) => samples?.slice(0, 1) ?? []);
  const silences = (person.samples ?? []).filter(({ silent_ms }) => silent_ms > 0);
  let previous = Infinity;
  for (const sample of person.samples ?? []) {
    const [from, to] = [startOf(sample), timeOf(sample)];
    if (from - previous > NOTICEABLE_GAP_MS) {
      incidents.unshift({ cause: "away", from: previous, to: from, text: "Not connected." });
    }
    previous = to;
    // What waited for a link that was down looks like a queue, and lowers its estimates, also in the next sample.
    // So it does in the one before, since the relay counts a silence only once it has lasted a while.
    const upset = silences.some((one) => startOf(one) - to < NOTICEABLE_GAP_MS / 3 && from - timeOf(one) < NOTICEABLE_GAP_MS / 3);
    const own = upset ? [] : [receiving(sample, others, joins, maxAgeMs), sending(sample)];
    for (const found of [...silent(sample, others), ...own]) {
      if (!found) continue;
      const [cause, text] = found;
      const open = incidents.find((incident) => incident.cause === cause && from - incident.to <= NOTICEABLE_GAP_MS);
      const incident = open ?? { cause, from, to, text };
      if (!open) incidents.unshift(incident);
      incident.to = to;
      if (sample.loss <= (worst.get(incident) ?? -1)) continue;
      worst.set(incident, sample.loss);
      incident.text = text;
    }
  }
  return incidents;
}

/**
 * @param {Move} move
 * @returns {Incident}
 */
function move({ time, from, cause }) {
  const at = Date.parse(time);
  return { cause: "moved", from: at, to: at, text: `The lesson moved here from ${from}, which ${MOVES[cause] ?? "gave it up"}. What came before is not known here.` };
}

/**
 * Who was not heard during a sample.
 * @param {Sample} sample
 * @param {PersonStats[]} others
 * @returns {[string, string][]}
 */
function silent(sample, others) {
  if (sample.silent_ms > 0) return [["silent", "Nothing came from them: their link was down, or their device had stopped."]];
  const middle = timeOf(sample) - sample.duration_ms / 2;
  const during = (/** @type {Sample} */ theirs) => overlap(theirs, sample) && (sample.duration_ms > theirs.duration_ms * 1.5 || (startOf(theirs) <= middle && middle <= timeOf(theirs)));
  return others.filter(({ samples }) => samples?.some((theirs) => theirs.silent_ms > 0 && during(theirs)))
    .map(({ id, name }) => [`silent ${id}`, `Nothing came from ${name || id}, whose picture and sound stopped. It was not this link.`]);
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
  // Every join asks for keyframes, and a viewer may start on one that has waited already.
  const atJoin = joins.some((join) => overlap(join, sample));
  if (atJoin && sample.duration_ms <= LONGEST_WHOLE_MS) return undefined;
  const queue = sample.queue_delay_ms + sample.pacer_delay_ms;
  if (queue >= LONG_QUEUE_MS) return ["queue", `Their link was full: packets waited ${queue} ms.`];
  if (sample.keyframe_requests === 0 || atJoin) return undefined;

  const found = failedRepair(sample, others, maxAgeMs);
  if (!found || sample.duration_ms <= LONGEST_WHOLE_MS) return found;
  return ["merged", "A keyframe was needed, and there was loss. These figures are merged, so they cannot tell if one caused the other."];
}

/**
 * @param {Sample} sample in which a keyframe was asked for
 * @param {PersonStats[]} others
 * @param {number} maxAgeMs
 * @returns {[string, string] | undefined}
 */
function failedRepair(sample, others, maxAgeMs) {
  // The small encoding usually fills in until the keyframe comes, and then nothing freezes.
  const failed = "A keyframe was needed, so the picture may have blurred or paused:";
  if (sample.refusals > 0 && sample.token_bytes < EMPTY_BUCKET_BYTES) {
    return ["budget", `${failed} ${percent(sample.loss)} loss used up the repair budget. A higher ratio or burst would help.`];
  }
  if (sample.loss > 0 && sample.rtt_ms * 2 > maxAgeMs) {
    return ["far", `${failed} a round trip of ${sample.rtt_ms} ms leaves little time for repair within ${maxAgeMs} ms.`];
  }
  const lossy = others.find((other) =>
    other.samples?.some((theirs) => overlap(theirs, sample) && theirs.uplink_loss >= Math.max(HEAVY_LOSS, sample.loss * 2)),
  );
  if (lossy) return [`from ${lossy.id}`, `${failed} packets were lost on the way from ${lossy.name || lossy.id}, not on this link.`];
  if (sample.loss >= HEAVY_LOSS || sample.refusals > 0) {
    return ["loss", `${failed} their link lost ${percent(sample.loss)} of packets, and not all were repaired in time.`];
  }
  return undefined; // someone turned a camera on
}

/**
 * @param {Sample} sample
 * @returns {[string, string] | undefined}
 */
function sending(sample) {
  if (!sample.sends_video || sample.uplink_estimate_bps === 0 || sample.uplink_estimate_bps >= SLOW_UPLINK_BPS) return undefined;
  return ["uplink", `They could send only ${rate(sample.uplink_estimate_bps)}, so others saw them blurred or jerky.`];
}
