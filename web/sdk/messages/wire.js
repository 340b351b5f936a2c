// The values that carry lessons' messages, as docs/protocol.md defines them. internal/control/message/wire.go is this file's twin.

import { toText } from "../portable.js";

export const [POST, RECEIPT, DELIVERY, OUTCOME, REPOST, AUDIENCE, RESUME, AGES, OWN_AGE] = [1, 2, 3, 4, 5, 6, 7, 8, 9];

const encoder = new TextEncoder();

/** @param {string} text */
export const toBytes = (text) => encoder.encode(text);

/** @typedef {number | string | Uint8Array | readonly string[]} Field */

/**
 * Writes numbers as varints, and puts their lengths before strings, bytes and lists.
 * @param {Field[]} fields
 */
export function write(...fields) {
  const parts = fields.flatMap(partsOf);
  const value = new Uint8Array(parts.reduce((sum, { length }) => sum + length, 0));
  let at = 0;
  for (const part of parts) {
    value.set(part, at);
    at += part.length;
  }
  return value;
}

/**
 * @param {Field} field
 * @returns {ArrayLike<number>[]}
 */
function partsOf(field) {
  if (typeof field === "number") return [varint(field)];
  if (typeof field === "string") return partsOf(toBytes(field));
  return [varint(field.length), ...(field instanceof Uint8Array ? [field] : field.flatMap(partsOf))];
}

/**
 * @param {number} number
 * @returns {number[]}
 */
function varint(number) {
  return number < 128 ? [number] : [128 + (number % 128), ...varint(Math.floor(number / 128))];
}

/** Undoes `write`. It gives zeros once a value has proved too short. */
export class Reader {
  short = false;
  #value;
  #at = 0;

  /** @param {Uint8Array} value */
  constructor(value) {
    this.#value = value;
  }

  get hasMore() {
    return this.#at < this.#value.length;
  }

  number() {
    for (let number = 0, scale = 1; this.#at < this.#value.length; scale *= 128) {
      const byte = this.#value[this.#at++];
      number += (byte % 128) * scale;
      if (byte < 128) return number;
    }
    this.short = true;
    return 0;
  }

  /** A copy, with a buffer of its own. */
  bytes() {
    const length = this.number();
    this.short ||= this.#at + length > this.#value.length;
    return this.#value.slice(this.#at, (this.#at += length));
  }

  text() {
    return toText(this.bytes());
  }

  list() {
    return Array.from({ length: this.number() }, () => this.text());
  }
}
