// React Native has no DecompressionStream, and a relay compresses what it sends on the control channel. This is RFC 1951.

const CODE_LENGTH_ORDER = [16, 17, 18, 0, 8, 7, 9, 6, 10, 5, 11, 4, 12, 3, 13, 2, 14, 1, 15];
const [END_OF_BLOCK, LONGEST_CODE] = [256, 15];
const [STORED, FIXED, DYNAMIC] = [0, 1, 2];

/** @typedef {number[][]} Code a canonical Huffman code: its symbols in order, by their lengths */

/** @param {number[]} lengths by symbol */
function codeOf(lengths) {
  /** @type {Code} */
  const code = Array.from({ length: LONGEST_CODE + 1 }, () => []);
  lengths.forEach((length, symbol) => code[length].push(symbol));
  return code;
}

const FIXED_CODES = [
  codeOf(Array.from({ length: 288 }, (_, symbol) => (symbol < 144 ? 8 : symbol < 256 ? 9 : symbol < 280 ? 7 : 8))),
  codeOf(Array(30).fill(5)),
];

class Bits {
  #at = 0;
  #bytes;

  /** @param {Uint8Array} bytes */
  constructor(bytes) {
    this.#bytes = bytes;
  }

  /** @param {number} count */
  take(count) {
    if (this.#at + count > 8 * this.#bytes.length) throw new RangeError("compressed data ends early");
    let value = 0;
    for (let i = 0; i < count; i++, this.#at++) value |= ((this.#bytes[this.#at >> 3] >> (this.#at & 7)) & 1) << i;
    return value;
  }

  align() {
    this.take(-this.#at & 7);
  }

  /** @param {Code} code */
  symbol(code) {
    for (let length = 1, place = 0; length <= LONGEST_CODE; length++) {
      place = 2 * place + this.take(1);
      if (place < code[length].length) return code[length][place];
      place -= code[length].length;
    }
    throw new RangeError("compressed data has an unknown code");
  }

  /**
   * A length or a distance, less the least. Each further `perWidth` symbols take one more bit.
   * @param {number} symbol
   * @param {number} perWidth
   */
  ranged(symbol, perWidth) {
    const width = Math.floor(symbol / perWidth) - 1;
    return width < 1 ? symbol : ((perWidth + (symbol % perWidth)) << width) + this.take(width);
  }
}

/** @param {Bits} bits */
function dynamicCodes(bits) {
  const [literals, distances, listed] = [257 + bits.take(5), 1 + bits.take(5), 4 + bits.take(4)];
  const ofLengths = CODE_LENGTH_ORDER.map(() => 0);
  for (const symbol of CODE_LENGTH_ORDER.slice(0, listed)) ofLengths[symbol] = bits.take(3);
  const code = codeOf(ofLengths);
  /** @type {number[]} */
  const lengths = [];
  while (lengths.length < literals + distances) {
    const symbol = bits.symbol(code);
    if (symbol < 16) lengths.push(symbol);
    else if (symbol === 16) lengths.push(...Array(3 + bits.take(2)).fill(lengths[lengths.length - 1]));
    else lengths.push(...Array(symbol === 17 ? 3 + bits.take(3) : 11 + bits.take(7)).fill(0));
  }
  return [codeOf(lengths.slice(0, literals)), codeOf(lengths.slice(literals))];
}

/** @param {Uint8Array} bytes */
export function inflate(bytes) {
  const bits = new Bits(bytes);
  /** @type {number[]} */
  const out = [];
  for (let last = 0; !last; ) {
    last = bits.take(1);
    const kind = bits.take(2);
    if (kind > DYNAMIC) throw new RangeError("compressed data has an unknown block");
    if (kind === STORED) {
      bits.align();
      const [length] = [bits.take(16), bits.take(16)];
      for (let i = 0; i < length; i++) out.push(bits.take(8));
      continue;
    }
    const [literals, distances] = kind === FIXED ? FIXED_CODES : dynamicCodes(bits);
    for (let symbol; (symbol = bits.symbol(literals)) !== END_OF_BLOCK; ) {
      if (symbol < END_OF_BLOCK) {
        out.push(symbol);
        continue;
      }
      const length = symbol === 285 ? 258 : 3 + bits.ranged(symbol - 257, 4);
      const distance = 1 + bits.ranged(bits.symbol(distances), 2);
      for (let i = 0; i < length; i++) out.push(out[out.length - distance]);
    }
  }
  return Uint8Array.from(out);
}
