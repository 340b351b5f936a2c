import { PROTOCOL } from "./protocol.js";

/** @import { Message } from "./protocol.js" */

/** The WebSocket to one node. It reports nothing once it is closed. */
export class Socket {
  /** @type {string | undefined} known once the relay has said welcome */
  relay;
  #socket;
  /** @type {Map<string, string>} by type */
  #told = new Map();
  #closing = new AbortController();

  /**
   * @param {string} url
   * @param {{token: string, query: URLSearchParams}} credentials
   * @param {{message: (message: Message) => void, lost: (cause: unknown) => void}} hooks
   */
  constructor(url, { token, query }, { message, lost }) {
    this.url = url;
    this.#socket = new WebSocket(`${url}/v1/signal?${query}`, [PROTOCOL, `token.${token}`]);
    const { signal } = this.#closing;
    this.#socket.addEventListener("close", () => lost(`no connection to ${url}`), { signal });
    this.#socket.addEventListener("message", ({ data }) => {
      try {
        message(JSON.parse(data));
      } catch (error) {
        if (!signal.aborted) lost(error);
      }
    }, { signal });
  }

  /** @param {object} message */
  send(message) {
    if (this.#socket.readyState === WebSocket.OPEN) this.#socket.send(JSON.stringify(message));
  }

  /**
   * Sends a message that stands until the next of its type, unless it is what stands already.
   * @param {{type: string} & Record<string, unknown>} message
   */
  tell(message) {
    const text = JSON.stringify(message);
    if (text !== this.#told.get(message.type)) this.send(message);
    this.#told.set(message.type, text);
  }

  close() {
    this.#closing.abort();
    this.#socket.close();
  }
}
