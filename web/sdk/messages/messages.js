// Joins the Endpoint to the connections, and paces what it sends.

import { Age } from "../connections/age.js";
import { MESSAGES } from "../connections/channel.js";
import { Endpoint } from "./endpoint.js";

/** @import { Connection } from "../connections/connection.js" */
/** @import { LessonMessage, MessageData, SendOptions, Uplink } from "./endpoint.js" */
/** @import { Socket } from "../connections/socket.js" */

/** Messages take one part in SHARE of the uplink, so that they build no queue in front of the sound. client/messages.go has the same limits. */
const [SHARE, LEAST_BPS, MOST_BPS, BURST] = [4, 32_000, 1_000_000, 1500];
/** Bounds how long a receipt waits behind the page's own messages. */
const LANE_BACKLOG = 16 * 1024;
/** What the layers below add to a frame, or to a socket's message. */
const OVERHEAD = 100;

/** A token bucket. It may be overdrawn by one send. */
export class Pace {
  #uplinkBps = MOST_BPS;
  /** When it next allows a send. */
  due = 0;

  /** @param {import("../protocol.js").LinkReport} report */
  follow(report) {
    this.#uplinkBps = report.uplink_estimate_bps || this.#uplinkBps;
  }

  /**
   * @param {number} now
   * @param {number} bytes
   */
  charge(now, bytes) {
    const msPerByte = 8000 / Math.min(Math.max(this.#uplinkBps / SHARE, LEAST_BPS), MOST_BPS);
    this.due = Math.max(this.due, now - BURST * msPerByte) + (bytes + OVERHEAD) * msPerByte;
  }
}

export class Messages {
  pace = new Pace();
  #endpoint;
  #epoch;
  /** @type {WeakMap<Connection | Socket, Uplink>} */
  #uplinks = new WeakMap();
  /** @type {WeakMap<Connection, Socket>} for those without a control channel, the socket on which their relay has last sent a value */
  #sockets = new WeakMap();
  /** @type {Connection | undefined} */
  #owner;
  #flushing = false;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #timer;

  /**
   * @param {(message: LessonMessage) => void} deliver
   * @param {() => number} epoch the highest in any route that the page has read
   */
  constructor(deliver, epoch) {
    this.#epoch = epoch;
    const age = new Age();
    this.#endpoint = new Endpoint(deliver, () => age.ms);
  }

  /**
   * @param {MessageData} data
   * @param {SendOptions} [options]
   */
  send(data, options) {
    this.#flushSoon();
    return this.#endpoint.send(data, options);
  }

  /** @param {Connection} [owner] call it on each change, and each tick */
  follow(owner) {
    this.#owner = owner;
    this.#flushSoon();
  }

  /**
   * @param {Uint8Array | string} value a socket brings it in base64
   * @param {Connection} connection
   * @param {Socket} [socket] if it came on one
   */
  receive(value, connection, socket) {
    if (socket) this.#sockets.set(connection, socket);
    const bytes = typeof value === "string" ? Uint8Array.from(atob(value), (letter) => letter.charCodeAt(0)) : value;
    this.#endpoint.receive(this.#uplinkOf(connection), this.#epoch(), bytes);
    this.#flushSoon();
  }

  close() {
    this.#owner = undefined;
    this.#endpoint.close();
  }

  #flushSoon() {
    if (this.#flushing) return;
    this.#flushing = true;
    queueMicrotask(() => {
      this.#flushing = false;
      this.#endpoint.flush(this.#owner && this.#uplinkOf(this.#owner));
    });
  }

  /** @param {Connection} connection */
  #uplinkOf(connection) {
    const socket = this.#sockets.get(connection);
    const uplink = this.#uplinks.get(socket ?? connection) ?? { send: (value) => (socket ? this.#sendOnSocket(socket, value) : sendOnChannel(connection, value)) };
    this.#uplinks.set(socket ?? connection, uplink);
    return uplink;
  }

  /**
   * @param {Socket} socket
   * @param {Uint8Array} value
   */
  #sendOnSocket(socket, value) {
    const now = performance.now();
    if (now < this.pace.due) {
      clearTimeout(this.#timer);
      this.#timer = setTimeout(() => this.#flushSoon(), Math.ceil(this.pace.due - now));
      return false;
    }
    const text = btoa(Array.from(value, (byte) => String.fromCharCode(byte)).join(""));
    this.pace.charge(now, text.length);
    socket.send({ type: "value", value: text });
    return true;
  }
}

/**
 * The channel paces its frames, since one value may fill a thin link for a second.
 * @param {Connection} connection
 * @param {Uint8Array} value
 */
function sendOnChannel(connection, value) {
  if (connection.backlog(MESSAGES) >= LANE_BACKLOG) return false;
  connection.sendValue(MESSAGES, value);
  return true;
}
