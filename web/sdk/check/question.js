import { PROTOCOL } from "../protocol.js";

/** @typedef {{first_port: string[], last_port: string[], role?: string, denied?: string[], record?: boolean}} Targets */
/** @typedef {{url: string, check?: Targets, ice_servers?: RTCIceServer[], error?: {code: string, at?: string}}} Reply */

/** The check's WebSocket to one node, which a Dialler opens. */
export class Question {
  /** @type {Reply | undefined} */
  reply;
  /** It has its reply, or will get none. */
  ended = false;
  /** @type {WebSocket | undefined} */
  #socket;
  #token;

  /**
   * @param {string} url
   * @param {string} token
   * @param {AbortSignal} closed
   */
  constructor(url, token, closed) {
    this.url = url;
    this.#token = token;
    this.closed = closed;
    closed.addEventListener("abort", () => this.withdraw());
  }

  connect() {
    const socket = (this.#socket = new WebSocket(`${this.url}/v1/check?client=checking`, [PROTOCOL, `token.${this.#token}`]));
    socket.onclose = () => this.fail();
    socket.onmessage = ({ data }) => {
      this.ended = true;
      this.reply = { ...JSON.parse(data), url: this.url };
    };
  }

  get connecting() {
    return this.#socket?.readyState === WebSocket.CONNECTING;
  }

  withdraw() {
    if (this.#socket) Object.assign(this.#socket, { onclose: null }).close();
  }

  fail() {
    this.ended = true;
  }
}
