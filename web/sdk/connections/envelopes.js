// The values of the control channel's first lane. internal/control/protocol/envelope.go is this file's twin, and explains the fields.

import { platform } from "../platform.js";
import { reportUncaught, toText } from "../portable.js";

export const [OPEN, MESSAGE, CLOSE, PING, LINES, APPLIED] = [1, 2, 3, 4, 5, 6];
const [HEADER, DEFLATED] = [9, 0x80];
/** A browser compresses only asynchronously, so a body that fits a datagram leaves as it is. */
const DEFLATE_FROM = 900;

/** @typedef {{kind: number, socket: number, number: number, body: string}} Envelope */

/** Turns envelopes into values and back, and keeps their order while some wait for the compressor. */
export class Envelopes {
  #out;
  #in;

  /**
   * @param {(value: Uint8Array) => void} send
   * @param {(envelope: Envelope) => void} deliver
   */
  constructor(send, deliver) {
    this.#out = inOrder(send);
    this.#in = inOrder(deliver);
  }

  /** @param {Envelope} envelope */
  send({ kind, socket, number, body }) {
    const pack = (/** @type {number} */ head, /** @type {Uint8Array} */ bytes) => {
      const value = new Uint8Array(HEADER + bytes.length);
      const view = new DataView(value.buffer);
      view.setUint8(0, head);
      view.setUint32(1, socket);
      view.setUint32(5, number);
      value.set(bytes, HEADER);
      return value;
    };
    const bytes = new TextEncoder().encode(body);
    this.#out(bytes.length < DEFLATE_FROM || platform.native ? pack(kind, bytes) : through(new CompressionStream("deflate-raw"), bytes).then((less) => pack(kind | DEFLATED, less)));
  }

  /** @param {Uint8Array} value */
  receive(value) {
    if (value.length < HEADER) return;
    const view = new DataView(value.buffer, value.byteOffset);
    const unpack = (/** @type {Uint8Array} */ bytes) =>
      ({ kind: value[0] & ~DEFLATED, socket: view.getUint32(1), number: view.getUint32(5), body: toText(bytes) });
    const bytes = value.slice(HEADER);
    if (!(value[0] & DEFLATED)) return this.#in(unpack(bytes));
    this.#in(platform.native ? unpack(platform.native.inflate(bytes)) : through(new DecompressionStream("deflate-raw"), bytes).then(unpack));
  }
}

/**
 * Returns a function that passes items on in the order of its calls, and at once if none is pending.
 * @template T
 * @param {(item: T) => void} take
 */
function inOrder(take) {
  let [last, pending] = [Promise.resolve(), 0];
  return (/** @type {T | Promise<T>} */ item) => {
    if (!pending && !(item instanceof Promise)) return take(item);
    pending++;
    last = last.then(() => item).then(take).catch(reportUncaught).finally(() => pending--);
  };
}

/**
 * @param {CompressionStream | DecompressionStream} stream
 * @param {Uint8Array<ArrayBuffer>} bytes
 */
async function through(stream, bytes) {
  const source = new ReadableStream({ start: (out) => (out.enqueue(bytes), out.close()) });
  return new Uint8Array(await new Response(source.pipeThrough(stream)).arrayBuffer());
}
