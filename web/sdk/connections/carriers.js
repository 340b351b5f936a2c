// A socket can have two carriers: its WebSocket, and the control channel of its connection. Each message goes on both, and the
// first copy counts. internal/control/protocol/carriers.go is this file's twin.

/** How long messages are kept for a carrier that has yet to join. A later WebSocket needs a new dial. */
export const BOND_WITHIN_MS = 6000;

/** Numbers one socket's messages, each way. */
export class Carriers {
  sent = 0;
  received = 0;
  /** @type {((text: string) => void) | undefined} */
  webSocket;
  /** @type {((number: number, text: string) => void) | undefined} */
  channel;
  /** @type {string[] | undefined} all that were sent, until `forget` */
  #kept = [];

  /** @param {string} text */
  send(text) {
    this.sent++;
    this.#kept?.push(text);
    this.channel?.(this.sent, text);
    this.webSocket?.(text);
  }

  /**
   * @param {(text: string) => void} send gets all messages so far, and each later one
   * @returns {boolean} false if they are forgotten
   */
  addWebSocket(send) {
    if (!this.#kept) return false;
    for (const text of this.#kept) send(text);
    this.webSocket = send;
    if (this.channel) this.forget();
    return true;
  }

  /**
   * @param {(number: number, text: string) => void} send
   * @param {number} peerHas how many messages it need not get
   */
  addChannel(send, peerHas) {
    this.#kept?.forEach((text, i) => i >= peerHas && send(i + 1, text));
    this.channel = send;
    if (this.webSocket) this.forget();
  }

  /** Stops keeping messages, once some carrier has had them. */
  forget() {
    if (this.webSocket || this.channel) this.#kept = undefined;
  }

  /**
   * Whether a message of that number is the next. If so, it is counted. One with no number always is.
   * @param {number} number
   */
  take(number) {
    if (number !== this.received + 1) return number === 0;
    this.received++;
    return true;
  }
}
