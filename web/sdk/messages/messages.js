// Joins the Endpoint to the connections, and paces what it sends.

import { Age } from "../connections/age.js";
import { MESSAGES } from "../connections/channel.js";
import { Endpoint } from "./endpoint.js";
import { Pace } from "./pace.js";

/** @import { Connection } from "../connections/connection.js" */
/** @import { LessonMessage, MessageData, SendOptions, Uplink } from "./endpoint.js" */
/** @import { Socket } from "../connections/socket.js" */

/** Bounds how long a receipt waits behind the page's own messages. */
const LANE_BACKLOG = 16 * 1024;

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
