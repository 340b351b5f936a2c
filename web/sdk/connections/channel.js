// The page's end of the control channel, which travels beside the media.

import { Lane, LANE_BITS } from "./lane.js";

/** @import { Pace } from "../messages/pace.js" */

/** Signalling, and the application's messages. A loss or a backlog in one does not delay the other. */
export const [CONTROL, MESSAGES] = [0, 1];

/** SCTP's receipts, which a page does not see, follow the channel's frames for up to this long. */
const RECEIPTS_WITHIN_MS = 500;

export class ControlChannel {
  /** When a frame last came or left. */
  #usedAt = -Infinity;
  /** Frames since it was last idle, less the packets that have come. Each brings one packet at most: itself, or its receipt. */
  #frames = 0;
  #lanes = [new Lane(CONTROL), new Lane(MESSAGES)];
  #channel;
  #pace;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  /**
   * @param {RTCPeerConnection} peer
   * @param {(lane: number, value: Uint8Array) => void} deliver
   * @param {() => Pace | undefined} pace of the application's messages. A prepared connection has none until its join.
   */
  constructor(peer, deliver, pace = () => undefined) {
    this.#pace = pace;
    // The lanes repair losses, so the browser's SCTP and its slow timers need not.
    this.#channel = peer.createDataChannel("", { negotiated: true, id: 0, ordered: false, maxRetransmits: 0 });
    this.#channel.binaryType = "arraybuffer";
    this.#channel.onopen = () => this.flush();
    this.#channel.onmessage = ({ data }) => {
      this.#used(1);
      const frame = new Uint8Array(data);
      const id = frame[0] & LANE_BITS;
      // A listener that throws must not cost the next value, which is already confirmed.
      for (const value of this.#lanes[id]?.receive(frame) ?? []) queueMicrotask(() => deliver(id, value));
      queueMicrotask(() => this.flush());
    };
  }

  get idle() {
    return performance.now() - this.#usedAt > RECEIPTS_WITHIN_MS;
  }

  /**
   * Whether all of the packets that have come since the last call may be the channel's.
   * @param {number} packets
   */
  explains(packets) {
    const frames = this.#frames;
    this.#frames = Math.max(0, frames - packets);
    return !this.idle && packets <= frames;
  }

  /** @param {number} frames */
  #used(frames) {
    this.#frames = frames + (this.idle ? 0 : this.#frames);
    this.#usedAt = performance.now();
  }

  /** @param {boolean} overTcp whether the path is TURN over TCP */
  setOverTcp(overTcp) {
    for (const lane of this.#lanes) lane.overTcp = overTcp;
  }

  /**
   * Queues a value, which the relay gets once and in its lane's order. It throws a RangeError past a limit.
   * @param {number} lane
   * @param {Uint8Array} value
   * @param {string} [key] makes it state: the relay gets the key's latest value, and may never get those before it
   */
  send(lane, value, key) {
    this.#lanes[lane].send(value, key);
    queueMicrotask(() => this.flush()); // so that the values of one task share a frame
  }

  /** @param {number} lane */
  backlog(lane) {
    return this.#lanes[lane].backlog;
  }

  /** Sends what is due. */
  flush() {
    clearTimeout(this.#timer);
    if (this.#channel.readyState !== "open") return;
    const now = performance.now();
    const frames = [];
    const [control, messages] = this.#lanes;
    const pace = this.#pace();
    pace?.echoed(now, messages);
    const paceDue = () => pace?.due ?? 0;
    for (let frame; (frame = control.poll(now)); ) frames.push(frame);
    for (let frame; paceDue() <= now && (frame = messages.poll(now)); pace?.chargeFrame(now, frame.length, messages)) frames.push(frame);
    if (frames.length > 0) this.#used(frames.length);
    const due = Math.min(control.due, Math.max(messages.due, paceDue()));
    if (due < Infinity) this.#timer = setTimeout(() => this.flush(), Math.ceil(due - now));
    for (const frame of frames) this.#channel.send(frame); // last, so that one which throws is only a loss
  }
}
