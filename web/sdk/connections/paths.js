import { SOUNDS } from "../devices/copies.js";
import { platform } from "../platform.js";

/** @import { LinkReport } from "../protocol.js" */

/** Repair alone hides less loss than LOSSY. The gap down to CLEAN keeps a path from flapping. */
const [LOSSY, CLEAN] = [0.04, 0.015];
/** From this loss on either link, three copies of the sound are too few, and repair needs more of the link. */
const HEAVY = 0.1;
/** A lossy path is judged by half a minute of reports. A short spell, as when a call starts too fast for its link, is over once twice as long has been clean. */
const [REPORTS_KEPT, CLEAN_FOR_EACH_LOSSY] = [15, 2];
/** So many of the last reports make a path lossy. One burst does not. */
const [BAD_REPORTS, OF_REPORTS] = [2, 3];
/** Beyond `nearMs` of round trip, resends come too late for the sound. So a far link's loss counts for more, up to `most` times. */
const DISTANCE = { nearMs: 80, most: 3 };
/** A far link's resends need longer, so its loss also counts for more in how long a viewer waits. */
const WAIT_FOR_DISTANCE = { nearMs: 110, most: 1.4 };
/** A link has room for full copies if it carries them for each voice beside a modest picture. */
const [VOICE_BPS, PICTURE_BPS] = [150_000, 525_000];
/** One that has lacked that room needs so much more. Its estimate wavers, and each return to full copies would overfill it. */
const REGAIN_BPS = 125_000;
/**
 * On a slower link, plain sound leaves too little to drain a queue. Such a link mostly dips again, so that is kept in mind for some reports.
 * An uplink's estimate is lower for the same link, and dips for a policer too.
 */
const THIN = { downBps: 330_000, upBps: 200_000, reports: 10 };

const lossToSound = (loss = 0, rttMs = 0) => loss * Math.min(DISTANCE.most, Math.max(1, (rttMs / DISTANCE.nearMs) ** 2));
const lossToWait = (loss = 0, rttMs = 0) => loss * Math.min(WAIT_FOR_DISTANCE.most, Math.max(1, rttMs / WAIT_FOR_DISTANCE.nearMs));

/** The way from one member's page, through the relay, to another's. */
class Path {
  /** @type {number[]} */
  #losses = [];
  /** Its recent loss while it is lossy, and else zero. */
  loss = 0;

  update(up = 0, down = 0) {
    // Two legs of 8% need less waiting than one of 16%.
    this.#losses = [...this.#losses, Math.hypot(up, down)].slice(this.loss ? -REPORTS_KEPT : -OF_REPORTS);
    if (!this.loss) {
      const bad = this.#losses.filter((loss) => loss > LOSSY);
      if (bad.length < BAD_REPORTS) return;
      this.#losses = bad;
    }
    const mean = this.#losses.reduce((sum, loss) => sum + loss) / this.#losses.length;
    const spell = this.#losses.findLastIndex((loss) => loss > CLEAN) + 1;
    this.loss = mean > CLEAN && this.#losses.length - spell < CLEAN_FOR_EACH_LOSSY * spell ? mean : 0;
  }
}

/** What the relays have measured on the ways to and from each other member. It outlasts a failover, as the links do. */
export class Paths {
  /**
   * By member: the way to them as it bears on the sound, the worse of its two links, the way from them, and that way's typical link.
   * The way to them counts as thin for `thinFor` more reports.
   * @type {Map<string, Record<"to" | "worseLink" | "from" | "voice", Path> & {thinFor: number}>}
   */
  #members = new Map();
  #short = false;
  /** The members whose sound comes through TURN, at either end. @type {string[]} */
  #tunnelled = [];
  /** What our own uplink carries. */
  uplinkBps = Infinity;

  /** @param {LinkReport} report */
  update({ recent = {}, others = {}, uplink_estimate_bps: up, rtt_ms, turn }) {
    const sent = this.sound;
    this.#tunnelled = Object.keys(others).filter((member) => turn || others[member].turn);
    for (const member of Object.keys(others)) {
      if (!this.#members.has(member)) this.#members.set(member, { to: new Path(), worseLink: new Path(), from: new Path(), voice: new Path(), thinFor: 0 });
    }
    for (const [member, ways] of this.#members) {
      const [{ to, worseLink, from, voice }, theirs] = [ways, Object.hasOwn(others, member) ? others[member] : undefined];
      const thin = (up || Infinity) < THIN.upBps || (theirs?.limit_bps || Infinity) < THIN.downBps;
      ways.thinFor = thin ? THIN.reports : ways.thinFor - 1;
      worseLink.update(theirs && Math.max(recent.up ?? 0, theirs.recent?.down ?? 0));
      to.update(theirs && lossToSound(recent.up, rtt_ms), lossToSound(theirs?.recent?.down, theirs?.rtt_ms));
      const [first, second] = [lossToWait(theirs?.recent?.up, theirs?.rtt_ms), theirs ? lossToWait(recent.down, rtt_ms) : 0];
      from.update(first, second);
      voice.update((first ** 2 + second ** 2) / (first + second) || 0);
      if (!theirs && !to.loss && !from.loss) this.#members.delete(member);
    }
    this.uplinkBps = up || Infinity;
    const links = Object.values(others);
    const besideBps = PICTURE_BPS + (sent === SOUNDS.lean || sent === SOUNDS.sparse ? REGAIN_BPS : 0);
    const lacks = (/** @type {number | undefined} */ bps, /** @type {number} */ voices) => (bps || Infinity) < besideBps + voices * VOICE_BPS;
    this.#short = lacks(up, 1) || links.some(({ limit_bps }) => lacks(limit_bps, links.length));
  }

  /** How to send the microphone. Copies must not add to a loss that comes from a full link. */
  get sound() {
    const members = [...this.#members.values()];
    const lossy = members.some(({ to }) => to.loss);
    if (!platform.native && members.some(({ thinFor }) => thinFor > 0)) return lossy ? SOUNDS.sparse : SOUNDS.thin;
    if (!lossy) return SOUNDS.plain;
    // libwebrtc's own RED has every recent frame, so only the least rate fits, and no short link.
    if (platform.native) return this.#short ? SOUNDS.plain : SOUNDS.dense;
    if (this.#short) return SOUNDS.lean;
    return this.heavyLoss ? SOUNDS.dense : SOUNDS.full;
  }

  /** Whether our own link loses heavily, or that of someone whom we send to. */
  get heavyLoss() {
    return [...this.#members.values()].some(({ worseLink }) => worseLink.loss > HEAVY);
  }

  /**
   * The loss on the way from a member, weighed by distance, if it calls for protection, and else zero.
   * @param {string} member
   */
  lossFrom(member) {
    return this.#members.get(member)?.from.loss ?? 0;
  }

  /** @param {string} member */
  tunnelledFrom(member) {
    return this.#tunnelled.includes(member);
  }

  /**
   * The same as `lossFrom`, for their voice. Its copies cross both links without a resend, so two lossy links need no longer a wait than one.
   * @param {string} member
   */
  voiceLossFrom(member) {
    const { from, voice } = this.#members.get(member) ?? {};
    return Math.min(from?.loss ?? 0, voice?.loss || Infinity);
  }
}
