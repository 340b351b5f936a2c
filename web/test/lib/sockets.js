/** @import { Tab } from "./tab.js" */
/** @typedef {"deaf" | "dumb" | "lying"} Fault it receives nothing; it sends nothing; each `state` says that all is off */

/** Runs in a page, before it joins. It then asks for no control channel, which would bring true copies of the messages that a test alters. */
export function withoutChannel() {
  const { fetch } = window;
  window.fetch = (url, options) => (String(url).includes("&socket=") ? Promise.reject(new TypeError("no ticket either")) : fetch(url, options));
  window.WebSocket = class extends WebSocket {
    /** @param {ConstructorParameters<typeof WebSocket>} args */
    constructor(...[url, protocols]) {
      super(String(url).replace(/&socket=\d+/, ""), protocols);
    }
  };
}

/** Runs in a page, before it joins. Its WebSockets can then be given a fault, while its media flows. */
export function meddleWithSockets() {
  /** @type {Map<WebSocket, Fault | undefined>} */
  const faults = new Map();
  Object.assign(window, { faults });
  window.WebSocket = class extends WebSocket {
    /** @param {ConstructorParameters<typeof WebSocket>} args */
    constructor(...args) {
      super(...args);
      faults.set(this, undefined);
      this.addEventListener("message", (event) => faults.get(this) === "deaf" && event.stopImmediatePropagation());
    }

    /** @param {string} data */
    send(data) {
      const lies = faults.get(this) === "lying" && JSON.parse(data).type === "state";
      if (faults.get(this) !== "dumb") super.send(lies ? JSON.stringify({ type: "state", state: { audio_muted: true, video_muted: true } }) : data);
    }
  };
}

/**
 * Gives a fault to the sockets that a tab has now. Later ones are sound.
 * @param {Tab} tab
 * @param {Fault} fault
 */
export function breakSockets(tab, fault) {
  return tab.page.evaluate((fault) => {
    const faults = Reflect.get(window, "faults");
    for (const socket of faults.keys()) faults.set(socket, fault);
  }, fault);
}
